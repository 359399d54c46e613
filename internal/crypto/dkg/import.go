package dkg

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

// An import is a handover whose dealers are outsiders (rule 35). No roster lists them, so each
// signs its dealing with the weighted shares themselves. Those add up to the keys, so only
// a threshold of a key's holders can give it a group and a label.

// MaxHolders is the most outsiders that deal one key.
const MaxHolders = ident.MaxParties

// ErrLot refuses a lot of the wrong shape. With one holder, its share would be the whole key.
var ErrLot = errors.New("a lot has 1 to 1000 different keys, a label for each, and a dealing from each of 2 to 9 holders")

// HolderError names the outsider whose dealing is bad.
type HolderError struct {
	Holder string
	Err    error
}

func (e *HolderError) Error() string { return fmt.Sprintf("dealing of holder %s: %v", e.Holder, e.Err) }

// Unwrap returns the fault.
func (e *HolderError) Unwrap() error { return e.Err }

// Lot is the keys of an import that go in one run.
type Lot struct {
	Group   string
	Labels  []string
	Keys    []ident.Key
	Holders []string // the names of those who deal, in the order of their dealings
}

// Check returns ErrLot unless the lot has a sound shape.
func (l *Lot) Check() error {
	distinct := make(map[ident.Key]bool, len(l.Keys))
	for _, key := range l.Keys {
		distinct[key] = true
	}
	if len(l.Keys) == 0 || len(l.Keys) > MaxKeys || len(distinct) != len(l.Keys) || len(l.Labels) != len(l.Keys) {
		return ErrLot
	}
	if len(l.Holders) < 2 || len(l.Holders) > MaxHolders {
		return ErrLot
	}
	return nil
}

// Digest covers the group, the labels and the keys. It leaves out the holders, so that
// others can deal in their place under the same import's ID.
func (l *Lot) Digest() ident.Digest {
	return new(Roster).hash("lot", codec.Append(nil, func(c *codec.Codec) {
		c.String(&l.Group, ident.MaxName)
		codec.List(c, &l.Labels, MaxKeys, nameFields)
		KeyFields(c, &l.Keys)
	}))
}

func nameFields(s *string, c *codec.Codec) { c.String(s, ident.MaxName) }

// KeyFields codes the keys of a lot.
func KeyFields(c *codec.Codec, keys *[]ident.Key) {
	codec.List(c, keys, MaxKeys, func(key *ident.Key, c *codec.Codec) { c.Fixed(key[:]) })
}

// ImportID is what operators allow: the epoch, and the digests of all an import's lots.
func (r *Roster) ImportID(lots []ident.Digest) ident.Digest {
	var all []byte
	for i := range lots {
		all = append(all, lots[i][:]...)
	}
	return r.hash("import", all)
}

// source says how a run's imported keys were dealt.
type source struct {
	dealt     ident.Digest // the lot and its holders
	holders   int
	positions []int        // of the run's keys in the lot, whose other keys were held already
	tokens    ident.Digest // of what the parties gave in place of dealings
}

func (r *Run) importFields(c *codec.Codec) {
	KeyFields(c, &r.Imported)
	c.Fixed(r.source.dealt[:])
	codec.Uint(c, &r.source.holders)
	PositionFields(c, &r.source.positions, MaxKeys)
	c.Fixed(r.source.tokens[:])
	c.Require(len(r.Imported) == len(r.Labels) && len(r.source.positions) == len(r.Labels) && r.source.holders <= MaxHolders)
}

// Imports reports whether outsiders dealt the run's keys.
func (r *Run) Imports() bool { return len(r.Imported) > 0 }

// run is what the lot's dealings are bound to.
func (l *Lot) run() *Run {
	digest := l.Digest()
	holders := codec.Append(nil, func(c *codec.Codec) { codec.List(c, &l.Holders, MaxHolders, nameFields) })
	return &Run{
		Group: l.Group, Labels: l.Labels, Imported: l.Keys,
		source: source{dealt: new(Roster).hash("dealt", digest[:], holders), holders: len(l.Holders), positions: span(0, len(l.Keys))},
	}
}

// Holder is an outsider with its Lagrange-weighted shares of one lot's keys.
type Holder struct {
	member Member
	run    *Run
	shares []ec.Scalar
}

// Holder returns the lot's holder i, who deals to r's parties. The caller erases the shares afterwards.
func (r *Roster) Holder(l *Lot, i int, weighted []curve.Scalar) *Holder {
	h := &Holder{member: Member{Roster: r, party: ident.Party(i + 1)}, run: l.run(), shares: ec.FromEdwards(weighted)}
	// An outsider has no secret but its shares. With them in every derivation, bad random bytes give nothing away (rule 4).
	secret := sha256.New()
	for i := range weighted {
		secret.Write(weighted[i].Bytes())
	}
	secret.Sum(h.member.prf[:0])
	return h
}

// Format keeps the secrets out of logs.
func (h *Holder) Format(f fmt.State, _ rune) { _, _ = fmt.Fprint(f, "a holder") }

// Deal makes the holder's dealing, for [Holder.Publish].
func (h *Holder) Deal(fresh [32]byte) (*Dealing, error) {
	return h.member.deal(h.member.Roster, h.run, h.shares, fresh)
}

// Publish encodes a dealing, and signs all of it with each share. The signatures take the place of proofs of possession.
func (h *Holder) Publish(d *Dealing) []byte {
	m := &h.member
	digest := m.unsignedDigest(h.run, m.party, d)
	nonces := expand(m.Curve, m.prf.Derive("import signatures", digest[:]), len(h.shares))
	defer clear(nonces)
	d.Proofs = prove(m.Curve, digest[:], m.party, h.shares, d.Commitments[0], nonces)
	return codec.Append(make([]byte, 0, m.size(len(h.shares))), d.fields)
}

// unsignedDigest is what a holder signs.
func (r *Roster) unsignedDigest(run *Run, holder ident.Party, d *Dealing) ident.Digest {
	bare := Dealing{Sharing: d.Sharing, Ephemeral: d.Ephemeral}
	return r.dealingDigest(r.context(run), holder, codec.Append(make([]byte, 0, r.size(len(run.Labels))), bare.fields))
}

func (r *Roster) checkSigned(run *Run, holder ident.Party, d *Dealing, seed [32]byte) error {
	if r.Curve != ec.Ed25519 {
		return ErrCurve
	}
	digest := r.unsignedDigest(run, holder, d)
	err := verifyProofs(r.Curve, digest[:], holder, d.Commitments[0], d.Proofs, seed)
	if errors.Is(err, ErrProof) {
		return ErrSignature
	}
	return err
}

// VetLot checks all of a lot's dealings that takes no party's secret. The holders must have been unable
// to predict seed. It returns each holder's constant terms, with [ErrKey] too. A fault in one dealing is a [*HolderError].
func (r *Roster) VetLot(l *Lot, published [][]byte, seed [32]byte) ([][]curve.Eighth, error) {
	if l.Check() != nil || len(published) != len(l.Holders) {
		return nil, ErrLot
	}
	run := l.run()
	var constants [][]curve.Eighth
	for i, body := range published {
		d, err := r.readDealing(len(l.Keys), body)
		if err == nil {
			err = r.checkSigned(run, ident.Party(i+1), d, seed)
		}
		if err != nil {
			return nil, &HolderError{Holder: l.Holders[i], Err: err}
		}
		constants = append(constants, d.Commitments[0])
	}
	sums := make([]curve.Eighth, len(l.Keys))
	if err := curve.Sum(sums, constants); err != nil {
		return nil, err
	}
	return constants, l.checkKeys(sums)
}

// checkKeys compares encodings, and so also refuses a key that is not canonical or has a part of small order (rule 18).
func (l *Lot) checkKeys(sums []curve.Eighth) error {
	encoded := make([]curve.Encoded, len(sums))
	if err := curve.Encode(encoded, sums); err != nil {
		return err
	}
	for i, key := range l.Keys {
		if ident.Key(encoded[i]) != key {
			return fmt.Errorf("%w labelled %q", ErrKey, l.Labels[i])
		}
	}
	return nil
}

// CheckLot is [Member.Check] for a run that imports some of a lot's keys, in the lot's order. The transcript
// covers a token from each party, so that all can tell that the run began after they gave up its rivals.
func (m *Member) CheckLot(run *Run, l *Lot, published, tokens [][]byte) (*Transcript, []Key, error) {
	if l.Check() != nil || len(tokens) != m.Cluster.Parties {
		return nil, nil, ErrLot
	}
	dealt := l.run()
	digests := make([]ident.Digest, len(published))
	for i, body := range published {
		digests[i] = m.dealingDigest(m.context(dealt), ident.Party(i+1), body)
	}
	whole, keys, err := m.merge(dealt, published, digests, func(holder ident.Party, d *Dealing, digest ident.Digest) error {
		return m.checkSigned(dealt, holder, d, m.prf.Derive("dkg proof weights", digest[:]))
	})
	defer clear(keys)
	if bad, ok := errors.AsType[*DealerError](err); ok {
		return nil, nil, &HolderError{Holder: l.Holders[bad.Dealer-1], Err: bad.Err}
	}
	if err == nil {
		err = l.checkKeys(whole.Commitments[0])
	}
	if err != nil {
		return nil, nil, err
	}

	t := &Transcript{Run: *run, dealers: whole.dealers}
	t.source = dealt.source
	t.source.positions = l.positions(run)
	t.source.tokens = m.hash("tokens", codec.Append(nil, func(c *codec.Codec) { DealingsFields(c, &tokens) }))
	if !run.Imports() || len(t.source.positions) != len(run.Labels) || run.Group != l.Group {
		return nil, nil, ErrLot
	}
	for _, row := range whole.Commitments {
		t.Commitments = append(t.Commitments, pick(row, t.source.positions))
	}
	for _, row := range whole.Shares {
		t.Shares = append(t.Shares, pick(row, t.source.positions))
	}
	m.encode(t)
	return t, pick(keys, t.source.positions), nil
}

// DealingsFields codes the published dealings of one run.
func DealingsFields(c *codec.Codec, dealings *[][]byte) {
	codec.List(c, dealings, ident.MaxParties, func(d *[]byte, c *codec.Codec) { c.Bytes(d, MaxTranscript) })
}

// positions finds a run's keys in the lot.
func (l *Lot) positions(run *Run) (found []int) {
	for i, key := range l.Keys {
		next := len(found)
		if next < len(run.Imported) && run.Imported[next] == key && run.Labels[next] == l.Labels[i] {
			found = append(found, i)
		}
	}
	return found
}

func pick[T any](row []T, positions []int) []T {
	picked := make([]T, len(positions))
	for i, position := range positions {
		picked[i] = row[position]
	}
	return picked
}
