package party

import (
	"fmt"
	"iter"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/event"
	"keelway.example/oncesig/internal/trust/policy"
)

// recordPolicy puts a policy that is new to the party on its audit record. Every party notes every operator's
// versions, so that none can hide a change. Only its own party says what changed, so that none can fill the others' journals.
func (p *Party) recordPolicy(signed, earlier *policy.Signed) {
	own := signed.Party() == p.self.Party
	var events []event.Event
	p.host.Work(host.Background, func() { events = policyEvents(signed, earlier, own) }, func() { p.journal.Record(nil, events...) })
}

func policyEvents(signed, earlier *policy.Signed, own bool) []event.Event {
	events := []event.Event{policyEvent(signed, "is in force")}
	if own {
		dropped, added := signed.Changes(earlier)
		events = appendChanges(events, signed, "drops: ", dropped, earlier.DisabledBeyond(signed))
		events = appendChanges(events, signed, "has: ", added, signed.DisabledBeyond(earlier))
	}
	return events
}

func policyEvent(signed *policy.Signed, what string) event.Event {
	return event.Event{Kind: event.Policy, ID: signed.Edition().Digest, Text: fmt.Sprintf("version %d of party %d's policy %s", signed.Version(), signed.Party(), what)}
}

// appendChanges puts many keys in one event, since a policy may disable 65,000.
func appendChanges(events []event.Event, signed *policy.Signed, verb string, entries []policy.Entry, disabled iter.Seq[ident.Key]) []event.Event {
	const keysInEach = 256
	for _, entry := range entries {
		events = append(events, policyEvent(signed, verb+entry.Text))
		events[len(events)-1].Client = entry.Client
	}
	count := 0
	for key := range disabled {
		if count++; count%keysInEach == 1 {
			events = append(events, policyEvent(signed, verb+"disabled"))
		}
		last := &events[len(events)-1]
		last.Keys = append(last.Keys, event.Key{ID: key})
	}
	return events
}

// recordRollback tells auditors what a peer's own journal cannot: one that goes back to after its last export still makes a whole chain.
func (p *Party) recordRollback(peer ident.Peer) {
	shower, length, met := p.watch.known[peer].Before()
	p.journal.Record(nil, event.RollbackOf(peer, shower, length, p.host.Now()-met))
}
