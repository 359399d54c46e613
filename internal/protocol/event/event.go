// Package event is what a party puts on its audit record besides signing.
package event

import (
	"fmt"
	"slices"
	"strings"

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

// RollbackOf says that a run of a party began with a shorter journal than the party had shown.
func RollbackOf(peer ident.Peer) Event {
	e := Event{Kind: Rollback, ID: ident.Digest{byte(peer.Party)}, Text: fmt.Sprintf("party %d came back with a shorter journal", peer.Party)}
	copy(e.ID[1:], peer.Incarnation[:])
	return e
}

// RolledBack is the run that a [Rollback] names.
func (e *Event) RolledBack() (peer ident.Peer, is bool) {
	peer.Party = ident.Party(e.ID[0])
	copy(peer.Incarnation[:], e.ID[1:])
	return peer, e.Kind == Rollback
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
