package dkg

import (
	"errors"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
)

// exporting is a handover of two keys that goes without its transcript.
type exporting struct {
	*handover
	x *Export
}

func newExporting(tb testing.TB) exporting {
	h := newHandover(tb, 2)
	x := &Export{From: h.old[0].Roster, To: h.next[0].Roster, Dealers: h.run.Dealers}
	for _, key := range must(h.old[0].Open(must(h.old[0].Parse(h.source.Transcript)))) {
		x.Keys = append(x.Keys, key.ID)
	}
	return exporting{h, x}
}

func (e exporting) held(p ident.Party) (held []Held) {
	t := must(e.old[0].Parse(e.source.Transcript))
	for i, share := range e.shares(p) {
		held = append(held, Held{Share: share})
		for _, row := range t.Commitments {
			held[i].Commitments = append(held[i].Commitments, row[i])
		}
	}
	return held
}

func (e exporting) part(p ident.Party, held []Held) Exported {
	return must(e.old[p-1].Export(e.x, held, [32]byte{}))
}

// receive has part in place of party 3's.
func (e exporting) receive(part Exported) ([]Key, error) {
	_, keys, err := e.next[0].Receive(e.x, []Exported{e.part(2, e.held(2)), part, e.part(5, e.held(5))})
	return keys, err
}

func TestALyingExporterIsNamed(t *testing.T) {
	e := newExporting(t)
	if keys, err := e.receive(e.part(3, e.held(3))); err != nil || keys[1].ID != e.x.Keys[1] {
		t.Fatalf("with honest dealers: %v", err)
	}
	swapped := e.held(3)
	slices.Reverse(swapped)
	otherSet := *e.x
	otherSet.Dealers = 1<<1 | 1<<2 | 1<<3
	reframed := e.part(3, e.held(3))
	reframed.before.Commitments[1][0] = reframed.before.Commitments[1][1]
	short := e.held(3)
	short[1].Commitments = short[1].Commitments[:2]
	for name, c := range map[string]struct {
		part Exported
		want error
	}{
		"another party's share":            {e.part(3, e.held(4)), ErrConstant},
		"other keys":                       {e.part(3, swapped), ErrKey},
		"too few commitments":              {e.part(3, short), ErrShape},
		"another dealer's part":            {e.part(2, e.held(2)), ErrSignature},
		"a part for other dealers":         {must(e.old[2].Export(&otherSet, e.held(3), [32]byte{})), ErrSignature},
		"commitments changed on their way": {reframed, ErrSignature},
	} {
		_, err := e.receive(c.part)
		if bad, ok := errors.AsType[*DealerError](err); !ok || bad.Dealer != 3 || !errors.Is(err, c.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestExportersMustAgreeOnTheOldSharing(t *testing.T) {
	e := newExporting(t)
	held := e.held(3)
	held[0].Commitments[1] = held[1].Commitments[1]
	other := e.part(3, held)
	if _, err := e.receive(other); !errors.Is(err, ErrDisagree) {
		t.Errorf("got %v", err)
	}
	// A clone has the same random bytes.
	slope := func(part Exported) curve.Eighth {
		return must(e.x.To.readDealing(2, part.published[:len(part.published)-64])).Commitments[1][0]
	}
	if slope(other) == slope(e.part(3, e.held(3))) {
		t.Error("two sharings of a key were dealt with one polynomial")
	}
}

func FuzzExported(f *testing.F) {
	e := newExporting(f)
	f.Add(codec.Append(nil, new(e.part(3, e.held(3))).Fields))
	f.Fuzz(func(t *testing.T, b []byte) {
		var part Exported
		if codec.Decode(b, part.Fields) != nil {
			return
		}
		if keys, err := e.receive(part); err == nil && keys[0].ID != e.x.Keys[0] {
			t.Error("it gave another key")
		}
	})
}
