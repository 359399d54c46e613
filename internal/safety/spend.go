package safety

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Key is a party's part in one key, or zero if it has none. Secret signs only if
// Bond shows that it was checked against the verification shares that Public covers.
type Key struct {
	Secret *frost.KeyShare
	Point  *curve.Eighth // the group key
	Public *ident.Digest // covers all verification shares
	Bond   *frost.Bond
}

// Spend is a batch whose serials this member's seat has granted (rule 8). It goes
// from Claim through Examine, Admit and Prepare to Release.
type Spend struct {
	_           noCopy
	in          *Incarnation
	lane        *Seat
	block       *Block
	batch       wire.Spend // its items are the caller's, and are let go once examined
	key         func(item int) Key
	coordinator ident.Incarnation
	inputs      []input

	examined sync.Once
	digest   ident.Digest  // zero until then
	children []frost.Child // by item, if any has a path
	admitted []int         // items, in order; nil before Admit
	round    *frost.Round  // covers them,
	first    int           // from this position
	released bool
}

// input is all that a share reads of an item, out of the caller's reach, so that
// what is hashed and what is signed cannot differ.
type input struct {
	key         Key
	share       frost.Bonded
	id          ident.Key
	path        string
	message     []byte
	messageHash ident.Digest
	fingerprint frost.Fingerprint // the coordinator's, which enters no share
}

// Spans returns every member's serials in a batch, or nil if it does not fit the lane.
func (in *Incarnation) Spans(lane *Seat, m *wire.Spend) []ident.Span {
	n, members := len(m.Items), len(lane.panel.Seats)
	if n == 0 || len(m.Fingerprints) != n || len(m.Commitments) != n*in.binding.Width(members) || len(m.Blocks) != members || uint64(m.Offset)+uint64(n) > ident.MaxBlockSize {
		return nil
	}
	spans := make([]ident.Span, members)
	for i, block := range m.Blocks {
		if block.Party != lane.panel.Seats[i].Party {
			return nil
		}
		spans[i] = ident.Span{Block: block, Offset: m.Offset, Count: uint32(n)}
	}
	return spans
}

// Burn has the lane's seat grant the serials of all the members' nonces in a
// batch, and reports whether it could. Either way they are gone for good (rule 9).
func (in *Incarnation) Burn(lane *Seat, block *Block, m *wire.Spend) bool {
	if !in.sitsIn(lane) || block.lane != lane.id {
		return false
	}
	spans := in.Spans(lane, m)
	return spans != nil && m.Blocks[lane.panel.Index(in.self)] == block.id && int(m.Offset)+len(m.Items) <= block.size &&
		lane.grant(spans...)
}

// Claim is Burn for a batch that is to be signed. It returns nil unless the seat
// grants it. Examine reads the items, and calls key.
func (in *Incarnation) Claim(lane *Seat, block *Block, coordinator ident.Peer, m *wire.Spend, key func(item int) Key) *Spend {
	if !in.Burn(lane, block, m) {
		return nil
	}
	batch := wire.Spend{Ticket: m.Ticket, Blocks: slices.Clone(m.Blocks), Offset: m.Offset, Items: m.Items, Commitments: m.Commitments, Fingerprints: m.Fingerprints}
	return &Spend{in: in, lane: lane, block: block, batch: batch, key: key, coordinator: coordinator.Incarnation}
}

func (s *Spend) copyInputs() {
	items, size := s.batch.Items, 0
	for i := range items {
		size += len(items[i].Message)
	}
	s.inputs, s.batch.Commitments = make([]input, len(items)), slices.Clone(s.batch.Commitments)
	messages := make([]byte, 0, size)
	for i := range s.inputs {
		in, start := &s.inputs[i], len(messages)
		messages = append(messages, items[i].Message...)
		in.id, in.path, in.message = items[i].Key, items[i].Path, messages[start:]
		in.fingerprint = s.batch.Fingerprints[i]
		if in.key = s.key(i); in.key.Secret != nil {
			in.share = frost.Bonded{Secret: *in.key.Secret, Public: *in.key.Public, Bond: *in.key.Bond}
		}
	}
}

// scratch is room for a job.
type scratch struct {
	digester curve.Digester
	text     []byte
	requests []frost.Request
	pairs    []frost.Nonce // wiped between uses, as is the next
	again    []Signed
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func borrow() *scratch {
	work, _ := scratches.Get().(*scratch)
	return work
}

// Examine copies the inputs, hashes the messages, works out any derived keys (rule 25), and then makes
// the claim's digest, once. It suits a job, during which the spend is left alone.
func (s *Spend) Examine() (err error) {
	s.examined.Do(func() {
		work := borrow()
		defer scratches.Put(work)
		s.copyInputs()
		for i := range s.inputs {
			work.digester.Add((*[sha256.Size]byte)(&s.inputs[i].messageHash), s.inputs[i].message)
		}
		work.digester.Flush()
		if err = s.derive(); err == nil {
			work.text = s.appendClaim(work.text[:0])
			s.digest = sha256.Sum256(work.text)
		}
		s.batch.Items, s.batch.Fingerprints = nil, nil
	})
	return err
}

// appendClaim covers every input of every share, and a hash of what must be computed from them. The lane's ID covers the signers.
func (s *Spend) appendClaim(text []byte) []byte {
	m := &s.batch
	text = append(append(text, "oncesig spend v4"...), s.in.cluster.ID[:]...)
	text = append(append(text, byte(s.in.binding)), s.lane.id[:]...)
	text = append(text, s.coordinator[:]...)
	for _, block := range m.Blocks {
		text = block.Append(text)
	}
	text = binary.BigEndian.AppendUint32(text, m.Offset)
	for i := range m.Items {
		it, in := &m.Items[i], &s.inputs[i]
		if i > 0 && it.Client == m.Items[i-1].Client && it.Stamp == m.Items[i-1].Stamp {
			text = append(text, 0)
		} else {
			text = append(append(append(text, 1), it.Client[:]...), it.Stamp[:]...)
		}
		text = appendText(appendText(text, it.Name), in.path)
		text = append(append(text, in.id[:]...), in.share.Public[:]...)
		if in.path != "" {
			child := s.Signer(i)
			text = append(text, child.Key[:]...)
		}
		text = append(text, s.inputs[i].messageHash[:]...)
		text = append(text, in.fingerprint[:]...)
		text = binary.AppendUvarint(text, uint64(it.Turn.Round))
		text = binary.AppendUvarint(text, it.Turn.Serial)
		text = binary.AppendUvarint(text, uint64(it.Turn.Seats))
		commitments := s.commitments(i)
		for k := range commitments {
			text = append(append(text, commitments[k].D[:]...), commitments[k].E[:]...)
		}
	}
	return text
}

func appendText(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

func (s *Spend) commitments(item int) []frost.Commitment {
	width := len(s.batch.Commitments) / len(s.inputs)
	return s.batch.Commitments[item*width:][:width]
}

// Digest is the claim's.
func (s *Spend) Digest() ident.Digest { return s.digest }

// MessageHash is the SHA-256 of an item's message.
func (s *Spend) MessageHash(item int) ident.Digest { return s.inputs[item].messageHash }

func (s *Spend) derive() error {
	var from []frost.Lineage
	var items []int
	for i := range s.inputs {
		if in := &s.inputs[i]; in.path != "" && in.key.Secret != nil {
			from, items = append(from, frost.Lineage{Parent: curve.Encoded(in.id), Point: *in.key.Point, Path: in.path}), append(items, i)
		}
	}
	if from == nil {
		return nil
	}
	children, err := s.in.binding.Derive(from)
	s.children = make([]frost.Child, len(s.inputs))
	for j := range children {
		s.children[items[j]] = children[j]
	}
	return err
}

// Signer is the key that an item's signature verifies under. It is zero for a
// child whose parent is unknown.
func (s *Spend) Signer(item int) frost.Child {
	switch in := &s.inputs[item]; {
	case in.path == "":
		return frost.Child{Key: curve.Encoded(in.id)}
	case s.children == nil:
		return frost.Child{}
	}
	return s.children[item]
}

// Admit says, once, which items this member is willing to sign (rules 11 and 16).
// It reports false, and admits none, before Examine or if it lacks the key for one.
func (s *Spend) Admit(items []int) bool {
	keyless := func(i int) bool { return s.inputs[i].key.Secret == nil || s.Signer(i).Key == curve.Encoded{} }
	if s.admitted != nil || s.digest == (ident.Digest{}) || slices.ContainsFunc(items, keyless) {
		return false
	}
	s.admitted = append(make([]int, 0, len(items)), items...)
	return true
}

// Receipts hands send this member's receipt for each other member, valid until
// send returns. The journal's length rides along, and bears on no nonce.
func (s *Spend) Receipts(journalLength uint64, send func(ident.Peer, *wire.Receipt)) {
	granted := wire.NewBits(len(s.inputs))
	for _, item := range s.admitted {
		granted.Set(item)
	}
	receipt := new(wire.Receipt)
	for i := range s.lane.panel.Seats {
		if member := s.lane.panel.Peer(i); member != s.in.self {
			*receipt = wire.Receipt{Ticket: s.batch.Ticket, Kind: wire.ClaimSpend, Panel: s.lane.id, Claim: s.digest, Granted: granted, JournalLength: journalLength}
			s.in.channels.Issue(s.in.self, member, receipt)
			send(member, receipt)
		}
	}
}
