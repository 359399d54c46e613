package catchup

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

const (
	refreshWait = time.Second // a party may be 700 ms away
	refreshPoll = 20 * time.Millisecond
)

// Refresh passes done whether the party is [Copier.InStep] on word that is newer than the call (rule 31).
// A link that was cut a moment ago, or whose news waits behind a pause, looks like a quiet one.
func (c *Copier) Refresh(done func(bool)) {
	echo, end := c.newRefresh(), c.host.Now()+refreshWait
	for _, s := range c.sources {
		c.host.Send(s.peer, s.query(echo))
	}
	var check func()
	check = func() {
		switch fresh := c.echoed(echo) && c.InStep(); {
		case fresh || c.host.Now() >= end:
			done(fresh)
		default:
			c.host.After(refreshPoll, check)
		}
	}
	check()
}

func (c *Copier) newRefresh() wire.Ticket {
	c.refreshes += 2 // a round's echo is odd
	return c.refreshes
}

// echoed reports whether t-1 peers and the twins in the two lowest cells have answered a refresh.
// Either of those cells may be making keys, under a revision that the party has been cut off from.
func (c *Copier) echoed(echo wire.Ticket) bool {
	var peers ident.PartySet
	for _, s := range c.sources {
		if !c.isTwin(s) && s.echoed >= echo {
			peers = peers.With(s.peer.Party)
		}
	}
	return peers.Len() >= c.cluster.Threshold-1 && !slices.ContainsFunc(c.otherKeyCells(), func(cell manifest.Cell) bool {
		return !c.twinIn(cell.Number, func(s *source) bool { return s.echoed >= echo })
	})
}

// readRefresh notes an answer to a refresh. A twin that makes keys must be sure of having them all, unless none can be made any more.
func (c *Copier) readRefresh(s *source, state *wire.KeyState) {
	unsure := c.isTwin(s) && s.peer.Cell == c.Maker() && state.Assurance < wire.Listable && !c.succeeded()
	if state.Echo%2 == 0 && state.Echo <= c.refreshes && !unsure {
		s.echoed = max(s.echoed, state.Echo)
	}
}

// Unheard is the peers that the party has not caught up with since it started. Any of them may have keys that a
// rollback took from all the others.
func (c *Copier) Unheard() ident.PartySet {
	_, complete, _ := c.census()
	return c.cluster.Everyone().Without(c.self.Party) &^ complete
}
