package dkg

import (
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
)

// An export is a handover to outsiders (rule 35). They get no old transcript, since that
// has other keys in it too. Each dealer signs the keys' old commitments instead, and all
// must agree. There are t dealers, so one of them is honest.

// ErrDisagree means that the dealers of an export do not hold one sharing of its keys, or that some lie.
var ErrDisagree = errors.New("the dealers disagree about the keys' old commitments")

// Held is a party's share of one key, with the t commitments of that sharing.
type Held struct {
	Share       frost.KeyShare
	Commitments []curve.Eighth
}

// Export names up to [MaxKeys] keys on their way out.
type Export struct {
	From, To *Roster
	Dealers  ident.PartySet
	Keys     []ident.Key
}

// Exported is one dealer's part in an [Export].
type Exported struct {
	before    Sharing // only its commitments
	published []byte
}

// Fields codes the dealing.
func (e *Exported) Fields(c *codec.Codec) {
	e.before.fields(c)
	c.Bytes(&e.published, MaxTranscript)
}

// run has the old commitments as its source. So the dealer's signature covers them, and its secrets depend on them.
func (x *Export) run(before *Sharing) *Run {
	source := x.To.hash("export", codec.Append(nil, before.fields))
	return &Run{Labels: make([]string, len(x.Keys)), Handover: Handover{Dealers: x.Dealers, Sources: []ident.Digest{source}}}
}

// Export deals what the member holds of each key.
func (m *Member) Export(x *Export, held []Held, fresh [32]byte) (Exported, error) {
	if m.Curve != ec.Ed25519 {
		return Exported{}, ErrCurve
	}
	before := Sharing{Commitments: make([][]curve.Eighth, m.Cluster.Threshold)}
	shares := make([]frost.KeyShare, len(held))
	defer clear(shares)
	for i := range held {
		shares[i] = held[i].Share
		for k, point := range held[i].Commitments {
			before.Commitments[k] = append(before.Commitments[k], point)
		}
	}
	run := x.run(&before)
	d, err := m.Bequeath(x.To, run, shares, fresh)
	if err != nil {
		return Exported{}, err
	}
	return Exported{before: before, published: m.PublishTo(x.To, run, d)}, nil
}

// Receive checks each dealer's part, in their order, and returns the new sharing and
// the member's shares in it. A fault in one part is a [*DealerError].
func (m *Member) Receive(x *Export, parts []Exported) (*Transcript, []Key, error) {
	if len(parts) != x.Dealers.Len() || len(parts) != x.From.Cluster.Threshold {
		return nil, nil, ErrSources
	}
	before := &parts[0].before
	run := x.run(before)
	var published [][]byte
	var others ident.PartySet
	for i, dealer := range m.dealersOf(run) {
		own := x.run(&parts[i].before)
		if err := x.checkSource(own, dealer, &parts[i]); err != nil {
			return nil, nil, &DealerError{Dealer: dealer, Err: err}
		}
		if own.Sources[0] != run.Sources[0] {
			others = others.With(dealer)
		}
		published = append(published, parts[i].published)
	}
	if others != 0 {
		return nil, nil, fmt.Errorf("%w: parties %v against %v", ErrDisagree, x.Dealers&^others, others)
	}
	return m.combine(x.From, run, published, func(dealer ident.Party, d *Dealing, digest ident.Digest) error {
		return checkConstants(m.Curve, d, before.Commitments, x.Dealers, dealer, m.prf.Derive("dkg constant weights", digest[:]))
	})
}

// checkSource demands that the dealer signed old commitments, and that they are of the export's keys.
func (x *Export) checkSource(run *Run, dealer ident.Party, part *Exported) error {
	_, signature := x.To.splitDealing(x.To.context(run), dealer, part.published)
	if x.From.forged([]signed{signature}) != 0 {
		return ErrSignature
	}
	rows := part.before.Commitments
	if len(rows) != x.From.Cluster.Threshold || slices.ContainsFunc(rows, func(row []curve.Eighth) bool { return len(row) != len(x.Keys) }) {
		return ErrShape
	}
	keys := make([]curve.Encoded, len(x.Keys))
	if curve.Encode(keys, rows[0]) != nil || !slices.EqualFunc(x.Keys, keys, func(k ident.Key, e curve.Encoded) bool { return k == ident.Key(e) }) {
		return ErrKey
	}
	return nil
}
