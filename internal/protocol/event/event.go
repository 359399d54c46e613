// Package event is what a party puts on its audit record besides signing.
package event

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
)

// Kind says what happened.
type Kind string

// The kinds.
const (
	Create   Kind = "create"
	Import   Kind = "import"
	Export   Kind = "export"
	Freeze   Kind = "freeze"
	Thaw     Kind = "thaw"
	Policy   Kind = "policy"
	Handover Kind = "handover"
	Rollback Kind = "rollback"
)

// Limits of one event, as it is stored.
const (
	maxKeys = 100
	maxText = 16 << 10
)

// Event is one thing that happened. Parties that record the same thing give it the same fields.
type Event struct {
	Kind   Kind
	ID     ident.Digest // of the transcript, order, freeze or policy
	Client ident.Client // who asked, or whom a policy's change concerns; may be zero
	Group  string
	Keys   []Key
	Text   string
}

// Loss is what a [Rollback] says: a run of a party began without claims that an earlier one had shown.
type Loss struct {
	Party            ident.Party
	Length           uint64        // that was shown
	Age              time.Duration // of the earlier run, since it was met
	returner, shower runPrefix
}

type runPrefix [8]byte

// The ID of a Rollback is: party (1) | age in milliseconds (7) | the start of each run's incarnation | length (8).
const returnerAt, showerAt, lengthAt = 8, 16, 24

// RollbackOf records a [Loss].
func RollbackOf(peer ident.Peer, shower ident.Incarnation, length uint64, age time.Duration) Event {
	e := Event{Kind: Rollback, Text: fmt.Sprintf("party %d came back with a shorter journal", peer.Party)}
	binary.BigEndian.PutUint64(e.ID[:], uint64(age.Milliseconds()))
	e.ID[0] = byte(peer.Party)
	copy(e.ID[returnerAt:showerAt], peer.Incarnation[:])
	copy(e.ID[showerAt:lengthAt], shower[:])
	binary.BigEndian.PutUint64(e.ID[lengthAt:], length)
	return e
}

// LossIn reads the ID of a [Rollback].
func LossIn(id ident.Digest) Loss {
	age := time.Duration(binary.BigEndian.Uint64(id[:])<<8>>8) * time.Millisecond
	return Loss{ident.Party(id[0]), binary.BigEndian.Uint64(id[lengthAt:]), age, runPrefix(id[returnerAt:]), runPrefix(id[showerAt:])}
}

// Of reports whether this is the run that began without the claims.
func (l Loss) Of(run ident.Incarnation) bool { return l.returner == runPrefix(run[:]) }

// ShownBy reports whether this is the run that had shown them.
func (l Loss) ShownBy(run ident.Incarnation) bool { return l.shower == runPrefix(run[:]) }

// CommonID leaves out what differs among the parties that record one event.
func (e *Event) CommonID() ident.Digest {
	id := e.ID
	if e.Kind == Rollback {
		clear(id[showerAt:])
	}
	return id
}

// Key is a key that an event concerns, or with a path its child.
type Key struct {
	ID          ident.Key
	Label, Path string
}

// Fields codes an event that [Event.Split] returned.
func (e *Event) Fields(c *codec.Codec) {
	c.String((*string)(&e.Kind), ident.MaxName)
	c.Fixed(e.ID[:])
	c.Fixed(e.Client[:])
	c.String(&e.Group, ident.MaxName)
	codec.List(c, &e.Keys, maxKeys, func(k *Key, c *codec.Codec) {
		c.Fixed(k.ID[:])
		c.String(&k.Label, ident.MaxName)
		c.String(&k.Path, ident.MaxName)
	})
	c.String(&e.Text, maxText)
}

// Split returns the event as some that are within the limits. Their text is valid UTF-8,
// since an export in JSON could not otherwise give back the bytes that were hashed.
func (e Event) Split() []Event {
	e.Group = fit(e.Group, ident.MaxName)
	e.Text = fit(e.Text, maxText)
	if len(e.Keys) == 0 {
		return []Event{e}
	}
	var parts []Event
	for keys := range slices.Chunk(e.Keys, maxKeys) {
		part := e
		part.Keys = make([]Key, len(keys))
		for i, k := range keys {
			part.Keys[i] = Key{ID: k.ID, Label: fit(k.Label, ident.MaxName), Path: fit(k.Path, ident.MaxName)}
		}
		parts = append(parts, part)
	}
	return parts
}

func fit(text string, limit int) string { return strings.ToValidUTF8(text[:min(len(text), limit)], "") }

// Size is more than the event takes on disk, and about what it takes in memory.
func (e *Event) Size() int {
	const perEvent, perKey = 128, 64
	size := perEvent + len(e.Group) + len(e.Text)
	for i := range e.Keys {
		size += perKey + len(e.Keys[i].Label) + len(e.Keys[i].Path)
	}
	return size
}
