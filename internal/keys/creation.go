package keys

import (
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/codec"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// All the dealings of all runs may wait on one link at once, and must fit.
	bytesAtOnce  = 20 << 20
	runsAtOnce   = sessionQuota / 2
	maxQueued    = 256
	queueTimeout = 20 * time.Second

	callBase   = 8 * time.Second
	callPerKey = 50 * time.Millisecond
	stepBase   = time.Second
	stepPerKey = 20 * time.Millisecond
	backOff    = 20 * time.Millisecond
	// heirRetries is how often dealings are made in vain for want of the next cell.
	heirRetries = 4
)

// creation is one call to make keys. It starts runs until all n parties report
// the same key on disk for every label, and only then answers.
type creation struct {
	request  service.CreateKeys
	approval service.Approval
	done     func([]service.KeyInfo, *service.Refusal) // nil once called
	call     wire.Ticket
	retries  int
	timeouts int
	trouble  string // why the last run failed

	// The current run. Between runs, peers is nil.
	ticket  wire.Ticket
	peers   []ident.Peer
	step    wire.Type
	replies []*wire.RunReply
}

// Create returns a key for each label, making those that do not exist.
func (d *Desk) Create(r service.CreateKeys, a service.Approval, done func([]service.KeyInfo, *service.Refusal)) {
	refusal := r.Check()
	if refusal == nil && len(d.queued) >= maxQueued {
		refusal = refuse(service.Retry, "too many calls are waiting to make keys")
	}
	if refusal != nil {
		done(nil, refusal)
		return
	}
	c := &creation{request: r, approval: a, done: done, call: host.NewTicket(d.host), trouble: "the parties are slow"}
	d.queued = append(d.queued, c)
	d.host.After(queueTimeout, func() {
		if slices.Contains(d.queued, c) {
			d.finish(c, nil, refuse(service.Retry, "too many calls are waiting to make keys"))
		}
	})
	d.dispatch()
}

func (d *Desk) keysInFlight() (n int) {
	for _, c := range d.running {
		n += len(c.request.Labels)
	}
	return n
}

func (d *Desk) dispatch() {
	keysAtOnce := bytesAtOnce / (d.cluster.Parties * dkg.BytesPerKey(d.cluster))
	for len(d.queued) > 0 && len(d.running) < runsAtOnce && d.keysInFlight()+len(d.queued[0].request.Labels) <= keysAtOnce {
		c := d.queued[0]
		d.queued, d.running = slices.Delete(d.queued, 0, 1), append(d.running, c)
		d.host.After(callBase+time.Duration(d.keysInFlight())*callPerKey, func() {
			d.finish(c, nil, refuse(service.Retry, "the keys are not confirmed yet: %s", c.trouble))
		})
		d.start(c)
	}
}

func (d *Desk) finish(c *creation, keys []service.KeyInfo, refusal *service.Refusal) {
	done := c.done
	if done == nil {
		return
	}
	d.abandon(c)
	*c = creation{} // timers still point to it
	is := func(o *creation) bool { return o == c }
	d.queued, d.running = slices.DeleteFunc(d.queued, is), slices.DeleteFunc(d.running, is)
	done(keys, refusal)
	d.dispatch()
}

func (d *Desk) abandon(c *creation) {
	for _, peer := range c.peers {
		d.host.Send(peer, &wire.Abandon{Ticket: c.ticket})
	}
	c.peers, c.replies = nil, nil
}

// retry starts another run after a random pause, which also parts two
// coordinators that want the same labels.
func (d *Desk) retry(c *creation, trouble string) {
	d.abandon(c)
	c.trouble = trouble
	c.retries++
	pause := backOff << min(c.retries, 4)
	d.host.After(time.Duration(host.Uint64(d.host)%uint64(pause)), func() {
		if c.done != nil {
			d.start(c)
		}
	})
}

// start begins a run with one incarnation of each party. Retries try a fork's
// incarnations in turn, newest first.
func (d *Desk) start(c *creation) {
	if absent := d.cluster.Everyone() &^ d.linked(); absent != 0 {
		why := refuse(service.Retry, "making keys needs all %d parties of cell %d, and %v cannot be reached", d.cluster.Parties, d.cell, absent)
		if absent == d.cluster.Everyone() {
			why.Message += "; if the cell is gone for good, remove it from the manifest, and the next will make keys"
		}
		d.finish(c, nil, why)
		return
	}
	c.ticket, c.peers = host.NewTicket(d.host), nil
	for p := range d.cluster.Everyone().All() {
		runs := slices.DeleteFunc(slices.Clone(d.links), func(peer ident.Peer) bool { return peer.Party != p })
		c.peers = append(c.peers, runs[len(runs)-1-c.retries%len(runs)])
	}
	request := codec.Append(nil, c.request.Fields)
	d.await(c, wire.TypeDeal)
	for i, peer := range c.peers {
		d.host.Send(peer, &wire.Deal{Ticket: c.ticket, Call: c.call, Client: c.approval.Client, Tag: c.approval.Tags[i], Request: request})
	}
}

func (d *Desk) broadcast(c *creation, m wire.Message) {
	d.await(c, m.Type())
	for _, peer := range c.peers {
		d.host.Send(peer, m)
	}
}

func (d *Desk) await(c *creation, step wire.Type) {
	c.step, c.replies = step, make([]*wire.RunReply, len(c.peers))
	ticket := c.ticket
	d.host.After((stepBase+time.Duration(d.keysInFlight())*stepPerKey)<<min(c.timeouts, 3), func() {
		if c.peers != nil && c.ticket == ticket && c.step == step {
			c.timeouts++
			d.retry(c, fmt.Sprintf("party %d did not answer", slices.Index(c.replies, nil)+1))
		}
	})
}

func (d *Desk) runReply(from ident.Peer, m *wire.RunReply) {
	i := slices.IndexFunc(d.running, func(c *creation) bool {
		return c.ticket == m.Ticket && c.step == m.Step && slices.Contains(c.peers, from)
	})
	if i < 0 || d.running[i].replies[from.Party-1] != nil {
		return
	}
	c := d.running[i]
	trouble := fmt.Sprintf("party %d says %q", from.Party, m.Detail)
	switch m.Verdict {
	case wire.KeyDone, wire.KeyAlone:
		if c.replies[from.Party-1] = m; !slices.Contains(c.replies, nil) {
			d.proceed(c)
		}
	case wire.KeyLater:
		d.retry(c, trouble)
	case wire.KeyDenied:
		d.finish(c, nil, refuse(service.Denied, "%s", trouble))
	default:
		d.host.Log().Warn("key generation failed", "party", from.Party, "detail", m.Detail)
		d.finish(c, nil, refuse(service.Retry, "the keys are not confirmed: %s", trouble))
	}
}

// proceed takes the next step once every party has done the last.
func (d *Desk) proceed(c *creation) {
	first := c.replies[0]
	var endorsements []dkg.Endorsement
	for _, m := range c.replies {
		endorsements = append(endorsements, m.Endorsement)
	}
	switch {
	case c.step == wire.TypeDeal:
		d.dealt(c)
	case slices.ContainsFunc(c.replies, func(m *wire.RunReply) bool { return m.ID != first.ID }):
		d.finish(c, nil, refuse(service.Retry, "the keys are not confirmed: the parties disagree on the transcript"))
	case c.step == wire.TypeCheck:
		d.broadcast(c, &wire.Store{Ticket: c.ticket, Checked: dkg.Record{Endorsements: endorsements}})
	case c.step == wire.TypeStore:
		d.broadcast(c, &wire.Certify{Ticket: c.ticket, ID: first.ID, Stored: endorsements})
	default:
		d.start(c)
	}
}

func (d *Desk) dealt(c *creation) {
	check := &wire.Check{Ticket: c.ticket}
	for i, m := range c.replies {
		if len(m.Unfinished.Transcript) > 0 {
			d.broadcast(c, &wire.Store{Ticket: c.ticket, Checked: m.Unfinished, Witness: ident.Party(i + 1), Stored: m.Endorsement})
			return
		}
		check.Dealings = append(check.Dealings, m.Dealing)
	}
	ids := c.replies[0].Keys
	alone := slices.DeleteFunc(slices.Clone(c.replies), func(m *wire.RunReply) bool { return m.Verdict != wire.KeyAlone })
	unbacked := d.cluster.Parties-len(alone) < d.cluster.Threshold
	switch {
	case len(ids) != len(c.request.Labels) ||
		slices.ContainsFunc(c.replies, func(m *wire.RunReply) bool { return !slices.Equal(m.Keys, ids) }):
		d.retry(c, "the parties disagree on which keys exist")
	case unbacked && slices.Contains(ids, ident.Key{}) && c.retries >= heirRetries:
		d.finish(c, nil, refuse(service.Retry, "no key was made: %d parties say %q", len(alone), alone[0].Detail))
	case unbacked:
		d.retry(c, fmt.Sprintf("%d parties say %q", len(alone), alone[0].Detail))
	case slices.Contains(ids, ident.Key{}):
		d.broadcast(c, check)
	default:
		keys := make([]service.KeyInfo, len(ids))
		for i, id := range ids {
			keys[i] = service.KeyInfo{ID: id, Group: c.request.Group, Label: c.request.Labels[i]}
		}
		c.peers = nil // there is no run to abandon
		d.finish(c, keys, nil)
	}
}
