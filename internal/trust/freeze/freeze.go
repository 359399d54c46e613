// Package freeze is how a group's owner stops its keys signing, and lets them sign again (rule 36).
//
// The owner approves a [Change], and t parties certify it, each by its own policy. That makes
// a [Record], which anyone may pass on, whoever owns the group later. A [Table] merges
// records, and ends the same in whatever order they come.
package freeze

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Limits on one change.
const (
	MaxItems = 1000
	MaxBytes = 192 << 10 // as a record
)

// Mark names one freeze of a target. It is a count, in four big-endian bytes, and then eight
// bytes of the owner's choice. Zero is that of a target that was never frozen.
type Mark [12]byte

// Nonce is random bytes of the owner's, so that nobody can get it to thaw a freeze that is yet to come.
type Nonce [6]byte

// NewNonce draws one.
func NewNonce() (n Nonce) {
	rand.Read(n[:])
	return n
}

// A count may leap as far as lastLeap, and then goes up by one, or a thief could use them all up.
// Owners count the seconds since countFrom, which are past firstTime, and last until 2088.
const (
	firstTime, lastLeap = 1 << 24, 1 << 31
	countFrom           = 1577836800 // the start of 2020, in Unix time
)

func (m Mark) count() uint64 { return uint64(binary.BigEndian.Uint32(m[:])) }

// rank grows with each freeze. A count that is a time has its 256ths in the next byte, so that repeats do not outrun the clock.
func (m Mark) rank() uint64 {
	if m.count() < firstTime {
		return m.count()
	}
	return m.count()<<8 | uint64(m[4])
}

// Follows reports whether m may be the next mark after another.
func (m Mark) Follows(earlier Mark) bool {
	return m.rank() > earlier.rank() && m.count() <= max(lastLeap, earlier.count()+1)
}

// next counts by the owner's clock where that is ahead. After a restore, the parties may
// have forgotten higher marks than m, whose thaws an old disk or backup could bring back.
func (m Mark) next(nonce Nonce, at time.Time) (next Mark) {
	ticks := m.rank() + 1
	if m.count() < firstTime {
		ticks <<= 8
	}
	var clock uint64
	if seconds := at.Unix() - countFrom; seconds >= firstTime && seconds <= lastLeap {
		clock = uint64(seconds)<<8 | uint64(at.Nanosecond()/(1e9/256))
	}
	ticks = max(ticks, clock)
	binary.BigEndian.PutUint64(next[:], ticks<<24)
	// While m is ahead of the clock, all tries get one count. The later must still win, so this says how near the clock is, in 16ths of a second.
	next[5] = 255 - byte(min((ticks-clock)/16, 255))
	copy(next[6:], nonce[:])
	return next
}

// After reports whether m wins over another mark of its target.
func (m Mark) After(other Mark) bool { return bytes.Compare(m[:], other[:]) > 0 }

// State is a target's latest freeze, and whether a thaw has ended it.
type State struct {
	Mark   Mark
	Thawed bool
}

// Fields codes the state.
func (s *State) Fields(c *codec.Codec) {
	c.Fixed(s.Mark[:])
	c.Bool(&s.Thawed)
}

// Frozen reports whether the freeze holds.
func (s State) Frozen() bool { return s.Mark != Mark{} && !s.Thawed }

// Admits reports whether a freeze under a mark would be the next one, or repeat the one that holds.
func (s State) Admits(m Mark) bool { return m.Follows(s.Mark) || s.Frozen() && m == s.Mark }

func (s State) beats(other State) bool {
	if s.Mark != other.Mark {
		return s.Mark.After(other.Mark)
	}
	return s.Thawed && other.Frozen()
}

// States are those of a query's targets, in order.
type States []State

// Fields codes the states.
func (all *States) Fields(c *codec.Codec) {
	codec.List(c, (*[]State)(all), MaxItems, (*State).Fields)
}

// Digest is what a party signs when it shows the states.
func (all *States) Digest(cluster ident.ClusterID, q *Query) ident.Digest {
	return approval.Other(cluster, "states of freezes", codec.Append(codec.Append(nil, q.Fields), all.Fields))
}

// Target is a key with all its children or, with a path, one child.
type Target struct {
	Key  ident.Key
	Path string
}

// Query names some targets of one group.
type Query struct {
	Group   string
	Targets []Target
}

// Fields codes the query.
func (q *Query) Fields(c *codec.Codec) {
	c.String(&q.Group, ident.MaxName)
	codec.List(c, &q.Targets, MaxItems, func(t *Target, c *codec.Codec) {
		c.Fixed(t.Key[:])
		c.String(&t.Path, frost.MaxPath)
	})
}

// Digest is what a client tags to be told the targets' states.
func (q Query) Digest(cluster ident.ClusterID) ident.Digest {
	return approval.Other(cluster, "get freezes", codec.Append(nil, q.Fields))
}

// Change freezes or thaws its targets.
type Change struct {
	Query
	Thaw  bool
	Marks []Mark // for each target: of its new freeze, or of the one that ends
	// Reason is the owner's own words for a freeze, and may be empty.
	Reason string
}

// The kinds of change. One with no reason has the bytes that it had before there were any.
const (
	plainFreeze uint8 = iota
	plainThaw
	freezeWithReason
)

// ReasonFields codes a reason, or none.
func ReasonFields(reason *string, c *codec.Codec) {
	c.String(reason, ident.MaxName)
	c.Require(*reason == "" || ident.CheckName(*reason) == nil)
}

// Fields codes the change.
func (ch *Change) Fields(c *codec.Codec) {
	ch.Query.Fields(c)
	kind := plainFreeze
	if ch.Thaw {
		kind = plainThaw
	} else if ch.Reason != "" {
		kind = freezeWithReason
	}
	codec.Uint(c, &kind)
	if kind == freezeWithReason {
		ReasonFields(&ch.Reason, c)
	}
	if c.Reading() {
		ch.Thaw = kind == plainThaw
		c.Require(kind <= freezeWithReason && (kind == freezeWithReason) == (ch.Reason != ""))
	}
	codec.List(c, &ch.Marks, MaxItems, func(m *Mark, c *codec.Codec) { c.Fixed(m[:]) })
	c.Require(len(ch.Marks) == len(ch.Targets))
}

// Digest is what the owner tags.
func (ch Change) Digest(cluster ident.ClusterID) ident.Digest {
	return approval.Other(cluster, "change freezes", codec.Append(nil, ch.Fields))
}

// State is what the change makes of its ith target.
func (ch *Change) State(i int) State { return State{Mark: ch.Marks[i], Thawed: ch.Thaw} }

// Freezing gives even a frozen target a new mark, so that no thaw that is being held back can end the freeze.
func (q Query) Freezing(now States, nonce Nonce, at time.Time) Change {
	ch := Change{Query: q}
	for _, s := range now {
		ch.Marks = append(ch.Marks, s.Mark.next(nonce, at))
	}
	return ch
}

// Thawing ends the freezes that the states name, and no later one. It repeats the thaws among them, which some cell may lack.
func (q Query) Thawing(seen States) Change {
	ch := Change{Query: q, Thaw: true}
	for _, s := range seen {
		ch.Marks = append(ch.Marks, s.Mark)
	}
	return ch
}

// Statement is what a party says by signing a digest.
type Statement string

// The statements.
const (
	Certified Statement = "certified" // of a change that the group's owner approved
	Synced    Statement = "synced"    // of a change that its disk has, and that it obeys
	Holds     Statement = "holds"     // of the table that its disk has
	Shown     Statement = "shown"     // of some targets' states in that table
	Timed     Statement = "timed"     // of its clock, on a challenge
)

// Clock is a party's time. It is signed if an owner has given a challenge.
type Clock struct {
	Party     ident.Party
	UnixMilli int64
	Signature Signature
}

// Digest is what the party signs.
func (c Clock) Digest(cluster ident.ClusterID, challenge Mark) ident.Digest {
	return approval.Other(cluster, "clock", binary.BigEndian.AppendUint64(challenge[:], uint64(c.UnixMilli)))
}

// Skew is the least by which the clock is ahead of the asker's own, which read asked and answered.
func (c Clock) Skew(asked, answered time.Time) time.Duration {
	at := time.UnixMilli(c.UnixMilli)
	return max(at.Sub(answered), min(at.Add(time.Millisecond).Sub(asked), 0))
}

// Signature is a party's on a statement.
type Signature [ed25519.SignatureSize]byte

// Signatures has each party's, or zero, at its number less one.
type Signatures [ident.MaxParties]Signature

func (s Statement) text(d ident.Digest) []byte {
	return append([]byte("oncesig freezes v1 "+s+"\x00"), d[:]...)
}

// Sign makes the statement with a party's identity key.
func (s Statement) Sign(identity ed25519.PrivateKey, d ident.Digest) Signature {
	return Signature(ed25519.Sign(identity, s.text(d)))
}

// By reports whether a party of the epoch made the statement.
func (s Statement) By(epoch *manifest.Manifest, p ident.Party, d ident.Digest, signature Signature) bool {
	card := epoch.Party(p)
	return card != nil && signature != Signature{} && ed25519.Verify(card.Identity, s.text(d), signature[:])
}

// Signers counts the parties of the epoch that made the statement.
func (s Statement) Signers(epoch *manifest.Manifest, d ident.Digest, all *Signatures) (count int) {
	for i := range all {
		if s.By(epoch, ident.Party(i+1), d, all[i]) {
			count++
		}
	}
	return count
}

// Present is the parties that have a signature, good or not.
func (all *Signatures) Present() (parties ident.PartySet) {
	for i := range all {
		if all[i] != (Signature{}) {
			parties = parties.With(ident.Party(i + 1))
		}
	}
	return parties
}

// Record is a change with its certificate.
type Record struct {
	Change
	Epoch       ident.ClusterID
	Certificate Signatures
}

const recordFormat = 1

// Fields codes the record.
func (r *Record) Fields(c *codec.Codec) {
	format := recordFormat
	codec.Uint(c, &format)
	c.Require(format == recordFormat)
	c.Fixed(r.Epoch[:])
	r.Change.Fields(c)
	possible := ident.Cluster{Parties: ident.MaxParties}.Everyone()
	signers := r.Certificate.Present()
	codec.Uint(c, &signers)
	c.Require(possible.Covers(signers))
	for p := range (signers & possible).All() {
		c.Fixed(r.Certificate[p-1][:])
	}
}

// ID is the digest that statements about the record are on.
func (r *Record) ID() ident.Digest { return r.Digest(r.Epoch) }

// Valid reports whether t parties certified the record, of the latest epoch or of any before it.
func (r *Record) Valid(latest *manifest.Manifest) bool {
	epoch := latest.Find(r.Epoch)
	return epoch != nil && Certified.Signers(epoch, r.ID(), &r.Certificate) >= epoch.Threshold
}

// Above lists, once each, the other targets whose freezes stop some of these.
func Above(b frost.Binding, targets ...Target) (above []Target) {
	seen := map[Target]bool{}
	for _, t := range targets {
		for path := range b.Above(t.Path) {
			if other := (Target{t.Key, path}); other != t && !seen[other] {
				seen[other] = true
				above = append(above, other)
			}
		}
	}
	return above
}
