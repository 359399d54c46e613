package desk

import (
	"cmp"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestAKeyIsReadableOrSignableOnlyOnTheWordOfFour(t *testing.T) {
	d := &Desk{cluster: ident.Cluster{Threshold: 4, Parties: 7}}
	verdicts := map[rune]wire.KeyVerdict{
		'y': wire.KeyDone, 'f': wire.KeyFrozen, '?': wire.KeyUnchecked, 'n': wire.KeyDenied, 'd': wire.KeyDisabled, '-': wire.KeyLater,
	}
	undecided := &service.Refusal{Code: service.Retry}
	for words, want := range map[string]struct{ read, sign *service.Refusal }{
		"yyyy":    {},
		"nnnyyyy": {},
		"fffyyyy": {},
		"ffff":    {nil, errFrozen},
		"yyyffff": {nil, errFrozen},
		"nnffyy":  {nil, errFrozen},
		"yyyf":    {nil, errUnchecked},
		"yyy?fff": {nil, errUnchecked},
		"yyy----": {undecided, undecided},
		"yyynnn":  {undecided, undecided},
		"yyynndd": {errForbidden, errForbidden},
		"dddd":    {errDisabled, errDisabled},
	} {
		var answers []*wire.KeyAnswer
		for _, word := range words {
			a := &wire.KeyAnswer{Keys: []wire.KeyEntry{{}}, Each: []wire.KeyVerdict{verdicts[word]}}
			if word == 'y' || word == 'f' || word == '?' {
				a.Keys[0].ID = ident.Key{1}
			}
			answers = append(answers, a)
		}
		got := cmp.Or(d.tally(answers, service.FindKeys{Readable: []service.GetKey{{}}}, 0), service.Finding{Refusal: undecided})
		if got.Refusal != want.read || got.ToSign() != want.sign {
			t.Errorf("%s gives %v for reading, and %v for signing", words, got.Refusal, got.ToSign())
		}
	}
}
