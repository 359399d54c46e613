package coordinator

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/status"
)

// watchLosses raises an alarm for what no party in reach can know that it has lost.
func (c *Coordinator) watchLosses() {
	if c.relay.History().Successor() != nil {
		c.desk.NoteSuccessor()
	}
	var ready ident.PartySet
	for _, l := range c.links.All() {
		if l.Alive(c.host.Now()) && l.Beat.Ready {
			ready = ready.With(l.Peer.Party)
		}
	}
	ofKeys, ofFreezes := c.desk.Losers(ready)
	for p := range (ofKeys | ofFreezes).All() {
		lost := "keys and freezes"
		if !ofKeys.Has(p) {
			lost = "freezes"
		} else if !ofFreezes.Has(p) {
			lost = "keys"
		}
		c.alarms.Raise(status.RolledBack, p, "it has lost "+lost+" that no party in reach has; restore the latest backup (docs/runbook.md#keys-lost)")
	}
}
