// Package rows picks records out of the parties' journals, and joins what they say of one signature or one event into one row.
package rows

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/service"
)

// skew is how far outside a span of time a party's record may lie, and still add to a row that is inside.
const skew = 2 * time.Second

// Query says what to find. A row must match every field that is not zero.
type Query struct {
	Events bool // in place of signatures

	Key          *ident.Key // a key with all its children, or one child
	Path         string
	Client       *ident.Client
	MessageHash  *ident.Digest
	RequestID    *ident.RequestID
	Since, Until time.Time // Until is outside the span

	Limit int // of rows
}

func (q *Query) covers(at time.Time, slack time.Duration) bool {
	return !at.Before(q.Since.Add(-slack)) && (q.Until.IsZero() || at.Before(q.Until.Add(slack)))
}

func differs[T comparable](wanted *T, got T) bool { return wanted != nil && *wanted != got }

// mayWant reports whether a request matches in all but its key, which costs most to compare.
func (q *Query) mayWant(cell ident.Cell, it *journal.Item) bool {
	return !differs(q.Client, it.Client) && !differs(q.MessageHash, it.MessageHash) && !differs(q.RequestID, requestID(cell, it))
}

func requestID(cell ident.Cell, it *journal.Item) ident.RequestID {
	return ident.RequestID{Stamp: ident.Stamp{Cell: cell, Panel: it.Stamp}, Name: it.Name}
}

// signer is a key, or with a path its child.
type signer struct {
	key  ident.Key
	path string
}

// address is the public key that signatures verify under. It is zero if only a lying party could have named that signer.
func (s signer) address() ident.Key {
	if len(s.path) > frost.MaxPath {
		return ident.Key{}
	}
	address, _ := service.SigningKey(s.key, s.path)
	return address
}

// maxDerived bounds what a matcher remembers.
const maxDerived = 1 << 16

// matcher compares signers with a query. Journals name a child by parent and path, so it must derive each.
type matcher struct {
	*Query
	derived map[signer]bool
}

func (m *matcher) wants(s signer) bool {
	switch {
	case m.Path != "":
		return s.path == m.Path && !differs(m.Key, s.key)
	case !differs(m.Key, s.key):
		return true
	case s.path == "":
		return false
	}
	wanted, known := m.derived[s]
	if known {
		return wanted
	}
	if len(m.derived) == maxDerived {
		clear(m.derived)
	}
	wanted = s.address() == *m.Key
	m.derived[s] = wanted
	return wanted
}
