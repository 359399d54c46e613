package copying

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A signature that only one party has must reach another before it is given. The coordinator has its holder
// send it unasked, and asks again until a copy is synced, so one that is dropped here costs only time.

const (
	// These bound one peer's rows on their way to the disk, and the stamps whose files are open for them.
	maxPushedRows, maxPushedStamps = 1024, 64
	intakeLife                     = 30 * time.Second
)

// pushed is what one peer has sent unasked.
type pushed struct {
	rows    map[wire.Row]bool
	intakes map[ident.PanelID]results.Intake
}

func (c *Copier) takePushed(from ident.Peer, m *wire.Copy) {
	p := &c.pushed[from.Party]
	if len(m.Rows) != 1 || !c.Trusts(from) || p.rows[m.Rows[0]] || len(p.rows) == maxPushedRows {
		return
	}
	if p.rows == nil {
		p.rows = map[wire.Row]bool{}
		p.intakes = map[ident.PanelID]results.Intake{}
	}
	row := m.Rows[0]
	p.rows[row] = true
	queries := []results.Query{c.Store.CopiesOf(m.Stamp, row.Handle)}
	c.Store.Get(queries, func([]*results.Record) {
		has := slices.ContainsFunc(queries[0].Copies.Found, func(o results.Copy) bool { return o.Row == row })
		if has || queries[0].Unread || !c.openIntake(from.Party, m.Stamp) {
			delete(p.rows, row)
			return
		}
		p.intakes[m.Stamp].Put(m.Rows, func(bool) { delete(p.rows, row) })
	})
}

// openIntake reports whether the store takes a peer's rows under a stamp. They are kept for a whole retention period.
func (c *Copier) openIntake(from ident.Party, stamp ident.PanelID) bool {
	p := &c.pushed[from]
	_, open := p.intakes[stamp]
	if !open && len(p.intakes) == maxPushedStamps || !c.Store.Takes(from, 0) {
		return false
	}
	if !open {
		p.intakes[stamp] = c.Store.Receive(stamp, from, 0)
		c.Host.After(intakeLife, func() {
			p.intakes[stamp].Close()
			delete(p.intakes, stamp)
		})
	}
	return true
}
