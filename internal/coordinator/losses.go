package coordinator

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

// beat tells a party of a loss, since its operator's commands ask no coordinator.
func (c *Coordinator) beat(l *presence.Link) wire.Beat {
	b := c.dispatcher.Beat(l)
	b.Holdings = c.holdings
	b.AsksAbout = c.lives[l.Peer].Question()
	return b
}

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
	c.holdings = c.desk.Holdings(ready)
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
