// Package rows picks records out of the parties' journals, and joins what they say of one signature or one event into one row.
package rows

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/journal"
)

// skew is how far outside a span of time a party's record may lie, and still add to a row that is inside.
const skew = 2 * time.Second

// Query says what to find. A row must match every field that is not zero.
type Query struct {
	Binding frost.Binding // the cluster's, which says how children are derived
	Events  bool          // in place of signatures
	// Ended is the cells that did nothing in the time asked for, but for what any exports of theirs cover.
	Ended []ident.Cell

	Key          *ident.Key // a key with all its children, or one child
	Path         string
	Address      *Address // of the key that signed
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

// mayWant reports whether a request matches in all but its key and path.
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

// addresses returns the public keys that the signers' signatures verify under. Journals name a child by parent and path.
func (q *Query) addresses(signers ...signer) []ident.Key {
	orders := make([]frost.Order, len(signers))
	for i, s := range signers {
		orders[i] = frost.Order{Key: curve.Encoded(s.key), Path: s.path}
	}
	keys := make([]ident.Key, len(signers))
	for i, child := range q.Binding.SignersOf(orders) {
		keys[i] = ident.Key(child.Key)
	}
	return keys
}

// matching returns the positions of the signers that the query's key, path and address match.
func (q *Query) matching(signers []signer) (positions []int) {
	var derived []ident.Key
	if q.Key != nil && q.Path == "" || q.Address != nil {
		derived = q.addresses(signers...)
	}
	for i, s := range signers {
		named := !differs(q.Key, s.key) && (q.Path == "" || q.Path == s.path)
		named = named || q.Key != nil && q.Path == "" && derived[i] == *q.Key
		if named && (q.Address == nil || q.Address.isOf(derived[i])) {
			positions = append(positions, i)
		}
	}
	return positions
}
