package router

import (
	"crypto/rand"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/peers/relay"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

// lookout goes on dialling one cell of a retired epoch (rule 24). It shows the
// retirement to each party that answers, and knows which do. It serves no request.
type lookout struct {
	Station
	epoch int
	cell  ident.Cell
	relay *relay.Relay
}

func (l *lookout) LinkUp(peer ident.Peer)                  { l.relay.LinkUp(peer) }
func (l *lookout) LinkDown(peer ident.Peer)                { l.relay.LinkDown(peer) }
func (l *lookout) Receive(from ident.Peer, m wire.Message) { l.relay.Receive(from, m) }

func (l *lookout) close() {
	l.Disconnect()
	l.Stop()
}

// post returns a lookout for each cell that m's last retirement ended, and closes the rest of the old ones.
func (e *Epochs) post(m *manifest.Manifest, old []*lookout) (posted []*lookout) {
	living := m.Living()
	if last := living[len(living)-1]; last.Retired {
		for _, retired := range last.Predecessor.Living() {
			for _, cell := range retired.Cells {
				if !e.listedIn(retired, m) || reused(cell, living) {
					continue
				}
				l := e.lookoutFor(retired, cell.Number, old)
				l.Step(func() { l.relay.AdoptManifest(m) })
				posted = append(posted, l)
			}
		}
	}
	for _, l := range old {
		if !slices.Contains(posted, l) {
			l.close()
		}
	}
	return posted
}

func (e *Epochs) lookoutFor(retired *manifest.Manifest, cell ident.Cell, old []*lookout) *lookout {
	if i := slices.IndexFunc(old, func(l *lookout) bool { return l.cell == cell }); i >= 0 {
		return old[i]
	}
	self := ident.Peer{Cell: cell, Coordinator: e.cfg.Number}
	rand.Read(self.Incarnation[:])
	l := &lookout{Station: e.cfg.Open(self, retired), epoch: retired.Epoch(), cell: cell}
	l.Step(func() { l.relay = relay.New(l.Station, retired, nil) })
	l.Start(l)
	l.Follow(retired)
	return l
}

// reused reports whether a living epoch has taken over all of a cell's addresses.
func reused(cell manifest.Cell, living []*manifest.Manifest) bool {
	var taken []string
	for _, m := range living {
		for _, c := range m.Cells {
			taken = append(taken, c.Addresses...)
		}
	}
	return !slices.ContainsFunc(cell.Addresses, func(address string) bool { return !slices.Contains(taken, address) })
}

// Survivors lists the retired parties that still answer.
func (e *Epochs) Survivors() (found []status.Survivor) {
	for _, l := range e.chain.Load().lookouts {
		var parties ident.PartySet
		l.Step(func() {
			for _, peer := range l.relay.Parties() {
				parties = parties.With(peer.Party)
			}
		})
		for p := range parties.All() {
			found = append(found, status.Survivor{Epoch: l.epoch, Cell: int(l.cell), Party: int(p)})
		}
	}
	return found
}
