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
	intakes []*intake // oldest first
}

type intake struct {
	results.Intake
	stamp ident.PanelID
}

func (c *Copier) takePushed(from ident.Peer, m *wire.Copy) {
	p := &c.pushed[from.Party]
	if len(m.Rows) != 1 || !c.Trusts(from) || p.rows[m.Rows[0]] || len(p.rows) == maxPushedRows {
		return
	}
	if p.rows == nil {
		p.rows = map[wire.Row]bool{}
	}
	row := m.Rows[0]
	p.rows[row] = true
	queries := []results.Query{c.Store.CopiesOf(m.Stamp, row.Handle)}
	c.Store.Get(queries, func([]*results.Record) {
		has := slices.ContainsFunc(queries[0].Copies.Found, func(o results.Copy) bool { return o.Row == row })
		if has || queries[0].Unread || !c.Store.Takes(m.Stamp, from.Party, 0) {
			delete(p.rows, row)
			return
		}
		c.intakeOf(from.Party, m.Stamp).Put(m.Rows, func(bool) { delete(p.rows, row) })
	})
}

// intakeOf takes a peer's rows under a stamp. They are kept for a whole retention period, since they are only now given.
func (c *Copier) intakeOf(from ident.Party, stamp ident.PanelID) *intake {
	p := &c.pushed[from]
	if i := slices.IndexFunc(p.intakes, func(in *intake) bool { return in.stamp == stamp }); i >= 0 {
		return p.intakes[i]
	}
	if len(p.intakes) == maxPushedStamps {
		p.close(p.intakes[0])
	}
	in := &intake{c.Store.Receive(stamp, from, 0), stamp}
	p.intakes = append(p.intakes, in)
	c.Host.After(intakeLife, func() { p.close(in) })
	return in
}

func (p *pushed) close(in *intake) {
	if i := slices.Index(p.intakes, in); i >= 0 {
		p.intakes = slices.Delete(p.intakes, i, i+1)
		in.Close()
	}
}
