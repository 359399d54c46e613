package dkg

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
)

// The forms of a transcript, which are its first byte.
const (
	formMade = iota + 1
	formInherited
	formClosing
	formCut

	// extended is added to a form whose transcript ends with [Transcript.extension].
	extended = formCut

	// formImported always has the extension.
	formImported = formCut + extended + 1
)

// MaxTranscript bounds an encoded transcript, and an encoded dealing.
const MaxTranscript = 1 << 20

// Transcript is the outcome of a run: the sum of the dealings, which takes the
// room of one. It holds no secret in the clear.
type Transcript struct {
	ID    ident.Digest
	Bytes []byte // the encoding that ID is the hash of
	Run
	Sharing
	curve   ec.Curve
	dealers []dealer
	origin  origin
	// Taken is the positions of inherited keys whose labels already had other keys in this epoch.
	Taken []int

	// A closing has only these.
	Estate   Estate
	HeldBack []LabelHash
}

type dealer struct {
	digest    ident.Digest // of its dealing, so that parties who were shown different ones disagree
	ephemeral [32]byte
}

func (t *Transcript) fields(c *codec.Codec) {
	form := formMade
	switch {
	case t.Imports():
		form = formImported
	case t.Closes():
		form = formClosing
	case !t.Makes():
		form = formInherited
	case t.origin.keys > 0:
		form = formCut
	}
	if form != formImported && (t.Revision > 0 || len(t.Unlabelled)+len(t.Taken)+len(t.HeldBack) > 0) {
		form += extended
	}
	codec.Uint(c, &form)
	c.Require(form >= formMade && form <= formImported)
	if form == formImported {
		defer t.extension(c, form)
	} else if form > extended {
		form -= extended
		defer t.extension(c, form)
	}
	if form == formClosing {
		t.Estate.Fields(c)
		return
	}
	t.Run.fields(c)
	if form == formInherited {
		t.Handover.fields(c)
	}
	if form == formImported {
		t.importFields(c)
	}
	if form == formCut {
		t.origin.fields(c, len(t.Labels))
	}
	codec.List(c, &t.dealers, ident.MaxParties, func(d *dealer, c *codec.Codec) {
		c.Fixed(d.digest[:])
		c.Fixed(d.ephemeral[:])
	})
	t.Sharing.fields(c)
}

func (t *Transcript) extension(c *codec.Codec, form int) {
	switch form {
	case formClosing:
		HeldBackFields(c, &t.HeldBack, ident.MaxParties*MaxHeldBack)
	case formInherited:
		PositionFields(c, &t.Unlabelled, len(t.Labels))
		PositionFields(c, &t.Taken, len(t.Labels))
	default:
		codec.Uint(c, &t.Revision)
	}
}

// encode sets a transcript's Bytes and ID.
func (r *Roster) encode(t *Transcript) {
	t.Bytes = codec.Append(make([]byte, 0, r.size(len(t.Labels))), t.fields)
	t.ID, t.curve = r.Identify(t.Bytes), r.Curve
}

// Identify returns the ID of an encoded transcript.
func (r *Roster) Identify(transcript []byte) ident.Digest { return r.hash("transcript", transcript) }

// Parse decodes a transcript, which counts only once its endorsements are verified.
func (r *Roster) Parse(b []byte) (*Transcript, error) {
	t := &Transcript{ID: r.Identify(b), Bytes: b, curve: r.Curve}
	if err := codec.Decode(b, t.fields); err != nil {
		return nil, fmt.Errorf("transcript: %w", err)
	}
	if t.Closes() {
		return t, nil
	}
	if len(t.dealers) != len(r.dealersOf(&t.Run)) {
		return nil, ErrShape
	}
	if err := t.checkShape(r.Cluster, len(t.Labels)); err != nil {
		return nil, err
	}
	return t, nil
}

// Key is one party's part in one key.
type Key struct {
	Secret frost.KeyShare
	ID     ident.Key
	Point  curve.Eighth // the public key
	Public ident.Digest // hash of the commitments, which fix every verification share
	Bond   frost.Bond   // of Secret to Public
}

// positions says where each key lay in the dealings.
func (t *Transcript) positions() []int {
	if t.Imports() {
		return t.source.positions
	}
	return span(t.origin.first, len(t.Labels))
}

func span(first, count int) []int {
	positions := make([]int, count)
	for i := range positions {
		positions[i] = first + i
	}
	return positions
}

// Open decrypts the member's shares, one for each label, and checks them
// against the commitments.
func (m *Member) Open(t *Transcript) ([]Key, error) {
	if t.Closes() {
		return nil, nil
	}
	shares := make([]ec.Scalar, len(t.Labels))
	defer clear(shares)
	if err := addTo(m.Curve, shares, t.Shares[m.party-1]); err != nil {
		return nil, err
	}
	if err := m.unpadAll(shares, t); err != nil {
		return nil, err
	}
	if err := m.checkShares(shares, t.Commitments, t.ID); err != nil {
		return nil, err
	}
	encoded := make([][]curve.Encoded, len(t.Commitments))
	for k, row := range t.Commitments {
		encoded[k] = make([]curve.Encoded, len(row))
		if err := m.Curve.Encode(encoded[k], row); err != nil {
			return nil, err
		}
	}
	keys := make([]Key, len(shares))
	var all []byte
	for i := range keys {
		if m.Curve.Odd(&t.Commitments[0][i]) { // its ID would stand for its opposite
			clear(keys)
			return nil, ErrKey
		}
		all = append(all[:0], "oncesig commitments v1"...)
		for k := range encoded {
			all = m.Curve.AppendPoint(all, &t.Commitments[k][i], &encoded[k][i])
		}
		keys[i] = Key{
			Secret: frost.NewKeyShare(m.Curve.Bytes(&shares[i])), ID: ident.Key(encoded[0][i]),
			Point: t.Commitments[0][i], Public: sha256.Sum256(all),
		}
		keys[i].Bond = frost.NewBond(&keys[i].Secret, keys[i].Public)
	}
	return keys, nil
}

// Keys returns the ID of each key.
func (t *Transcript) Keys() ([]curve.Encoded, error) {
	if t.Closes() {
		return nil, nil
	}
	ids := make([]curve.Encoded, len(t.Labels))
	return ids, t.curve.Encode(ids, t.Commitments[0])
}

// VerificationShares returns the public side of every party's share of key i.
func (t *Transcript) VerificationShares(i int) ([]curve.Eighth, error) {
	column := make([][]curve.Eighth, len(t.Commitments))
	for k, row := range t.Commitments {
		column[k] = row[i : i+1]
	}
	out := make([]curve.Eighth, len(t.Shares))
	for p := range out {
		if err := t.curve.Evaluate(out[p:p+1], column, uint8(p+1)); err != nil {
			return nil, err
		}
	}
	return out, nil
}

// Statement is what a party says about a transcript by signing it.
type Statement string

// The statements.
const (
	// Checked means that the party's shares in the transcript are right.
	Checked Statement = "checked"
	// Stored means that the party has the transcript on disk, and will say so of
	// no other that makes a key for one of its labels.
	Stored Statement = "stored"
	// Left is said of a successor's closing by an old party that makes no more
	// keys, and holds just those of its estate.
	Left Statement = "left"
	// Leads is said of a run and a ballot, by a party that knows of no rival with a higher one.
	Leads Statement = "leads"
)

// Endorsement is a party's signature on a statement.
type Endorsement [ed25519.SignatureSize]byte

// Fields codes the endorsement.
func (e *Endorsement) Fields(c *codec.Codec) { c.Fixed(e[:]) }

// Endorse signs a statement about a transcript.
func (m *Member) Endorse(s Statement, id ident.Digest) Endorsement {
	digest := m.hash(string(s), id[:])
	return Endorsement(ed25519.Sign(m.identity, digest[:]))
}

// Endorsed reports whether e is party p's signature on a statement.
func (r *Roster) Endorsed(s Statement, id ident.Digest, p ident.Party, e Endorsement) bool {
	digest := r.hash(string(s), id[:])
	return r.Cluster.Everyone().Has(p) && ed25519.Verify(r.Identities[p-1], digest[:], e[:])
}

// Unanimous returns an ErrSignature unless all n parties, in order, endorsed a statement.
func (r *Roster) Unanimous(s Statement, id ident.Digest, all []Endorsement) error {
	if len(all) != r.Cluster.Parties {
		return fmt.Errorf("%d of %d parties: %w", len(all), r.Cluster.Parties, ErrSignature)
	}
	digest, signatures := r.hash(string(s), id[:]), make([]signed, len(all))
	for i := range all {
		signatures[i] = signed{ident.Party(i + 1), digest, all[i][:]}
	}
	if p := r.forged(signatures); p != 0 {
		return fmt.Errorf("party %d: %w", p, ErrSignature)
	}
	return nil
}

// Record is a transcript with every party's endorsement of one statement. With
// [Stored] endorsements it is the certificate of its keys.
type Record struct {
	Endorsements []Endorsement
	Transcript   []byte
}

// Fields codes the record.
func (rec *Record) Fields(c *codec.Codec) {
	codec.List(c, &rec.Endorsements, ident.MaxParties, (*Endorsement).Fields)
	c.Bytes(&rec.Transcript, MaxTranscript)
}

// Verify returns the record's transcript if all n parties made the statement.
func (r *Roster) Verify(s Statement, rec *Record) (*Transcript, error) {
	t, err := r.Parse(rec.Transcript)
	if err != nil {
		return nil, err
	}
	if err := r.Unanimous(s, t.ID, rec.Endorsements); err != nil {
		return nil, err
	}
	return t, nil
}
