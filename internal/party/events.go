package party

import (
	"fmt"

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
	p.host.Work(host.Background, func() {
		events = policyEvents(signed, "is in force", []policy.Entry{{}})
		if own {
			dropped, added := signed.Changes(earlier)
			events = append(events, policyEvents(signed, "drops: ", dropped)...)
			events = append(events, policyEvents(signed, "has: ", added)...)
		}
	}, func() { p.journal.Record(nil, events...) })
}

func policyEvents(signed *policy.Signed, verb string, entries []policy.Entry) []event.Event {
	prefix := fmt.Sprintf("version %d of party %d's policy %s", signed.Version(), signed.Party(), verb)
	events := make([]event.Event, len(entries))
	for i, entry := range entries {
		events[i] = event.Event{Kind: event.Policy, ID: signed.Edition().Digest, Client: entry.Client, Text: prefix + entry.Text}
		if entry.Key != (ident.Key{}) {
			events[i].Keys = []event.Key{{ID: entry.Key}}
		}
	}
	return events
}

// recordRollback tells auditors what a peer's own journal cannot: one that goes back to after its last export still makes a whole chain.
func (p *Party) recordRollback(peer ident.Peer) {
	shower, length, met := p.watch.known[peer].Before()
	p.journal.Record(nil, event.RollbackOf(peer, shower, length, p.host.Now()-met))
}
