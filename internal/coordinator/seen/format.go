package seen

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/protocol/wire"
)

var format = textfile.Format{
	Name: "keys note", Version: 2, MaxBytes: 16 << 20,
	Comment: "The most keys and freezes that this coordinator has seen. Delete it only to give up lost keys (docs/runbook.md#keys-lost).",
}

type body struct {
	textfile.Header
	Epochs []epochText `toml:"epoch"`
}

type epochText struct {
	ID        textfile.Hex `toml:"id"`
	Succeeded bool         `toml:"succeeded,omitempty"`
	Keys      []tallyText  `toml:"keys"`
	Freezes   []tallyText  `toml:"freezes"`
	Cells     []cellText   `toml:"cell,omitempty"` // in version 1, in the place of those two
}

type tallyText struct {
	Cell      ident.Cell   `toml:"cell"`
	Party     ident.Party  `toml:"party"`
	Count     uint64       `toml:"count"`
	Keys      uint64       `toml:"keys,omitempty"`
	Last      textfile.Hex `toml:"last,omitempty"`
	Signature textfile.Hex `toml:"signature,omitempty"`
	Unsure    bool         `toml:"unsure,omitempty"`
}

// cellText has party p at index p-1.
type cellText struct {
	Number  ident.Cell `toml:"number"`
	Runs    []uint64   `toml:"transcripts"`
	Freezes []uint64   `toml:"freezes"`
	Last    []struct {
		Party ident.Party  `toml:"party"`
		Runs  uint64       `toml:"of"`
		ID    textfile.Hex `toml:"transcript"`
	} `toml:"last"`
}

func encode(memo *facts.Memo) []byte {
	var b body
	for _, e := range memo.Tallied() {
		var lists [wire.TallyKinds][]tallyText
		for _, t := range e.Tallies {
			lists[t.Of] = append(lists[t.Of], tallyText{t.Cell, t.Party, t.Count, t.Keys, unlessZero(t.Last[:]), unlessZero(t.Signature[:]), t.Unsure})
		}
		b.Epochs = append(b.Epochs, epochText{ID: textfile.ToHex(e.Epoch[:]), Succeeded: e.Succeeded, Keys: lists[wire.OfKeys], Freezes: lists[wire.OfFreezes]})
	}
	return format.Encode(&b)
}

func unlessZero(b []byte) (text textfile.Hex) {
	if slices.Max(b) != 0 {
		text = textfile.ToHex(b)
	}
	return text
}

func recall(memo *facts.Memo, text []byte) error {
	var b body
	err := format.Decode(text, &b)
	if first := format; errors.Is(err, textfile.ErrVersion) {
		if first.Version = 1; first.Decode(text, &b) == nil {
			err = nil
		}
	}
	for i := 0; i < len(b.Epochs) && err == nil; i++ {
		var e facts.Tallied
		if e, err = b.Epochs[i].tallied(); err == nil {
			memo.RecallTallies(e)
		}
	}
	return err
}

func (x epochText) tallied() (e facts.Tallied, _ error) {
	x.convert()
	e.Succeeded = x.Succeeded
	err := x.ID.Into(e.Epoch[:], "id")
	for of, list := range [][]tallyText{wire.OfKeys: x.Keys, wire.OfFreezes: x.Freezes} {
		for _, text := range list {
			t := wire.Tally{Of: wire.TallyOf(of), Cell: text.Cell, Party: text.Party, Count: text.Count, Keys: text.Keys, Unsure: text.Unsure}
			if t.Party > ident.MaxParties {
				return e, fmt.Errorf("there is no party %d", t.Party)
			}
			if text.Last != "" {
				err = cmp.Or(err, text.Last.Into(t.Last[:], "last"))
			}
			if text.Signature != "" {
				err = cmp.Or(err, text.Signature.Into(t.Signature[:], "signature"))
			}
			e.Tallies = append(e.Tallies, t)
		}
	}
	return e, err
}

// convert takes, from the cells of version 1, each operator's highest counts and its latest run.
func (x *epochText) convert() {
	if len(x.Cells) == 0 {
		return
	}
	var keys, freezes [ident.MaxParties]tallyText
	var lastAt [ident.MaxParties]uint64
	raise := func(all []tallyText, cell ident.Cell, counts []uint64) {
		for i, count := range counts[:min(len(counts), len(all))] {
			if count > all[i].Count {
				all[i].Cell, all[i].Party, all[i].Count = cell, ident.Party(i+1), count
			}
		}
	}
	for _, c := range x.Cells {
		raise(keys[:], c.Number, c.Runs)
		raise(freezes[:], c.Number, c.Freezes)
		for _, l := range c.Last {
			if i := int(l.Party) - 1; i >= 0 && i < len(keys) && l.Runs > lastAt[i] {
				keys[i].Last, lastAt[i] = l.ID, l.Runs
			}
		}
	}
	x.Keys, x.Freezes = keys[:], freezes[:]
}
