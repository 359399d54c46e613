package transport

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Class is what a connection carries. No class waits behind another.
type Class uint8

// The classes.
const (
	Urgent Class = iota
	Bulk
	// Results are a steady stream that must not hold up batches, and the large messages
	// of lookups the other way. Only coordinators' links have this class. A few results
	// hold nothing up, and go as Urgent.
	Results
	classes
)

// classesBetween is how many connections make one dial.
func classesBetween(a, b ident.Peer) Class {
	if a.IsParty() && b.IsParty() {
		return Results
	}
	return classes
}

func classOf(t wire.Type, among Class) Class {
	switch {
	case !t.Bulk():
		return Urgent
	case (t == wire.TypePublish || t == wire.TypeLargeFindings) && Results < among:
		return Results
	}
	return Bulk
}
