package export

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Dealer is a party, as its operator's command sees it.
type Dealer struct {
	Manifest *manifest.Manifest
	Secret   *secret.Party
	// Transcripts yields each that the party has, or why it cannot be read.
	Transcripts iter.Seq2[Stored, error]
	// Announce returns once the party has raised its alarm and synced its audit record.
	Announce func(own *Consent) error
}

// Stored is a transcript, with what the party's disk says of its run.
type Stored struct {
	*dkg.Record
	store.Kept
}

const dealingMagic = "oncesig export dealing v1\n"

// A dealing is binary, so its format serves only to read and write it.
var dealingFormat = textfile.Format{Name: "dealing", Public: true, MaxBytes: MaxKeys << 10}

// parts is one dealer's dealing, with a part for each batch.
type parts []dkg.Exported

func (p *parts) fields(c *codec.Codec) {
	codec.List(c, (*[]dkg.Exported)(p), MaxKeys/dkg.MaxKeys, (*dkg.Exported).Fields)
}

func parseDealing(file []byte, batches int) (p parts, _ error) {
	body, ours := bytes.CutPrefix(file, []byte(dealingMagic))
	if !ours || codec.Decode(body, p.fields) != nil || len(p) != batches {
		return nil, errors.New("it is damaged, or is not a dealing for this order")
	}
	return p, nil
}

// Deal adds a party's dealing.
func (f *Folder) Deal(d Dealer) error {
	if err := cmp.Or(d.Secret.Check(d.Manifest), f.Fits(d.Manifest), f.Signed()); err != nil {
		return err
	}
	self, err := find(f.dealers(), d.Secret)
	if err != nil {
		return err
	}
	own, err := f.consent(self)
	if err != nil {
		return err
	}
	member := store.NewMember(d.Manifest, d.Secret)
	held := make([]dkg.Held, len(f.Keys))
	defer clear(held)
	if err := f.gather(held, member, d.Transcripts); err != nil {
		return err
	}
	if err := d.Announce(own); err != nil {
		return fmt.Errorf("nothing is dealt until the party has put the export on its audit record: %w", err)
	}
	var all parts
	for i, x := range f.batches() {
		var fresh [32]byte
		rand.Read(fresh[:])
		part, err := member.Export(x, held[i*dkg.MaxKeys:][:len(x.Keys)], fresh)
		if err != nil {
			return err
		}
		all = append(all, part)
	}
	return dealingFormat.Create(f.path(self, dealing), codec.Append([]byte(dealingMagic), all.fields))
}

// search finds a party's shares of an order's keys.
type search struct {
	*Order
	member   *dkg.Member
	position map[ident.Key]int
	held     []dkg.Held
	chosen   []choice
	holders  map[store.Name]holder // of the order's labels
}

// holder is the confirmed key that a label names, if any.
type holder struct {
	key  ident.Key
	rank store.Rank
}

// choice is the sharing of a key that the party uses, among those read so far.
type choice struct {
	store.Sharing
	store.Name
	imported bool
}

func (o *Order) gather(held []dkg.Held, member *dkg.Member, transcripts iter.Seq2[Stored, error]) error {
	s := search{Order: o, member: member, position: map[ident.Key]int{}, held: held, chosen: make([]choice, len(held))}
	s.holders = map[store.Name]holder{}
	for i, k := range o.Keys {
		s.position[k.ID] = i
		s.holders[store.Name{Group: k.Group, Label: k.Label}] = holder{}
	}
	var damage error // which matters only if it hides a key
	for rec, err := range transcripts {
		var t *dkg.Transcript
		if err == nil {
			t, err = member.Parse(rec.Transcript)
		}
		if err != nil {
			damage = err
			continue
		}
		if err := s.take(t, rec); err != nil {
			return err
		}
	}
	for i, k := range o.Keys {
		switch c := s.chosen[i]; {
		case damage != nil && !c.Labelled: // it may hide a sharing with a label, and another group
			return fmt.Errorf("key %v has a label in no transcript that can be read: %w", k.ID, damage)
		case held[i].Commitments == nil:
			return fmt.Errorf("the party has no key %v; if that is a derived key, it can leave only with its parent", k.ID)
		case k.Group != c.Group || c.keepsLabel() && k.Label != c.Label:
			return fmt.Errorf("the order calls key %v %q of group %q, but it is %q of group %q; tell the other operators",
				k.ID, k.Label, k.Group, c.Label, c.Group)
		case s.holders[store.Name{Group: k.Group, Label: k.Label}].passes(k, c):
			return fmt.Errorf("the order calls key %v %q, but that label of group %q names another key; tell the other operators", k.ID, k.Label, k.Group)
		case c.imported && c.Standing != store.Confirmed:
			return fmt.Errorf("the party has confirmed no import of key %v that it can read, so the key may have another group; let it catch up with its peers", k.ID)
		}
	}
	return nil
}

// keepsLabel is false for a key that may have lost its label, and so may leave under any that is free.
func (c choice) keepsLabel() bool { return c.Labelled && c.Standing == store.Confirmed && c.Rank == 0 }

// passes reports whether the holder is another key, with a better right to the label.
func (h holder) passes(k Key, c choice) bool {
	return h.key != ident.Key{} && h.key != k.ID && (c.Label != k.Label || c.Standing != store.Confirmed || h.rank < c.Rank)
}

// take keeps the wanted shares of one transcript. Of two sharings of a key, it takes the one that the running party does.
func (s *search) take(t *dkg.Transcript, rec Stored) error {
	if t.Closes() {
		return nil
	}
	ids, err := t.Keys()
	if err != nil {
		return err
	}
	labels := t.FinalLabels()
	sharing := store.Sharing{Standing: store.Unconfirmed, Rank: rec.Rank, Revision: t.Revision, Run: t.ID}
	if rec.Confirmed {
		sharing.Standing = store.Confirmed
	}
	var columns []int
	for column, id := range ids {
		name := store.Name{Group: t.Group, Label: labels[column]}
		if h, wanted := s.holders[name]; wanted && name.Label != "" && rec.Confirmed && (h == holder{} || rec.Rank < h.rank) {
			s.holders[name] = holder{ident.Key(id), rec.Rank}
		}
		i, wanted := s.position[ident.Key(id)]
		sharing.Labelled = labels[column] != ""
		if !wanted || s.held[i].Commitments != nil && s.chosen[i].Compare(sharing) < 0 {
			continue
		}
		s.chosen[i] = choice{sharing, name, t.Imports()}
		columns = append(columns, column)
	}
	if len(columns) == 0 {
		return nil
	}
	keys, err := s.member.Open(t)
	defer clear(keys)
	if err := cmp.Or(err, s.member.Unanimous(dkg.Stored, t.ID, rec.Endorsements)); err != nil {
		return fmt.Errorf("transcript %s: %w", store.Short(t.ID), err)
	}
	for _, column := range columns {
		i := s.position[keys[column].ID]
		s.held[i] = dkg.Held{Share: keys[column].Secret}
		for _, row := range t.Commitments {
			s.held[i].Commitments = append(s.held[i].Commitments, row[column])
		}
	}
	return nil
}
