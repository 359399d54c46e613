package desk

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// All the dealings of all runs may wait on every link at once, and must fit. That takes ampleMemory.
	bytesAtOnce     = 20 << 20
	ampleMemory     = 1 << 30
	runsAtOnce      = wire.KeyRunQuota / 2
	maxQueued       = 4096
	maxQueuedLabels = 256 * dkg.MaxKeys
	smallOrder      = 100 // labels
	smallRunsAtOnce = 3   // for one client and group
	cutsAtOnce      = 8   // the same while there is spares, which makes them cheap
	queueTimeout    = 20 * time.Second

	callBase   = 8 * time.Second
	callPerKey = 50 * time.Millisecond
	stepBase   = time.Second
	stepPerKey = 20 * time.Millisecond
	backOff    = 20 * time.Millisecond
	// aloneRetries is how often dealings are made in vain for want of another cell, or of lost keys.
	aloneRetries = 4
	// recallRetries is how often a run is put off before its keys are looked for instead.
	recallRetries = 6
)

// order is one call to make keys.
type order struct {
	request  service.CreateKeys
	approval service.Approval
	share    ident.Client
	done     func(service.Created, *service.Refusal) // nil once called
	timers   host.Timers
	alone    bool // it shares no run, since it imports, or one that it shared was denied
}

func (o *order) answer(made service.Created, refusal *service.Refusal) {
	if done := o.done; done != nil {
		o.done = nil
		o.timers.Drop()
		done(made, refusal)
	}
}

func (o *order) refuse(refusal *service.Refusal) { o.answer(service.Created{}, refusal) }

func (o *order) akin(to *order) bool {
	return o.approval.Client == to.approval.Client && o.share == to.share && o.request.Group == to.request.Group
}

// creation serves orders of one client and group. It starts runs until all n
// parties report the same key on disk for every label, and only then answers.
type creation struct {
	orders   []*order           // nil once it has ended
	request  service.CreateKeys // with the labels of them all
	call     wire.Ticket
	retries  int
	timeouts int
	trouble  string // why the last run failed

	// The current run. Between runs, peers is nil.
	ticket  wire.Ticket
	peers   []ident.Peer
	step    wire.Type
	replies []*wire.RunReply
	own     bool // it has dealings, and is not finishing another's transcript
	drawn   bool // it was offered keys from a set of spares
}

// Fit sizes the making of keys to the process's memory. It always leaves room for the largest run.
func (d *Desk) Fit(memory int64) {
	part := min(float64(cmp.Or(memory, ampleMemory))/ampleMemory, 1)
	d.keysAtOnce = max(int(part*bytesAtOnce)/(d.cluster.Parties*dkg.BytesPerKey(d.cluster)), dkg.MaxKeys)
	d.ordering.Size = int(part * maxQueuedLabels)
}

// Create returns a key for each label, making those that do not exist.
func (d *Desk) Create(r service.CreateKeys, a service.Approval, done func(service.Created, *service.Refusal)) {
	refusal, share, weight := r.Check(), d.share(a), max(len(r.Labels), maxQueuedLabels/maxQueued)
	if r.Import != nil { // its dealings count as the labels that would take as much memory
		weight += r.Import.Size() / ident.MaxName
	}
	if refusal == nil && !d.ordering.Take(share, weight) {
		refusal = refuse(service.Retry, "too many calls are waiting to make keys")
	}
	if refusal != nil {
		done(service.Created{}, refusal)
		return
	}
	d.enqueue(&order{request: r, approval: a, share: share, alone: r.Import != nil, done: func(made service.Created, refusal *service.Refusal) {
		if d.ordering.Give(share, weight); refusal == nil {
			d.Clients.Accept(a.Client)
		}
		done(made, refusal)
	}})
	d.dispatch()
}

func (d *Desk) enqueue(o *order) {
	d.queued = append(d.queued, o)
	o.timers.After(d.host, queueTimeout, func() {
		if i := slices.Index(d.queued, o); i >= 0 {
			d.queued = slices.Delete(d.queued, i, i+1)
			o.refuse(refuse(service.Retry, "too many calls are waiting to make keys"))
		}
	})
}

func (d *Desk) keysInFlight() (n int) {
	for _, c := range d.running {
		n += len(c.request.Labels)
	}
	return n
}

// crowded reports whether a small order had better wait for company. A run costs
// as much as some dozens of keys. One that is in trouble holds nobody up.
func (d *Desk) crowded(o *order) bool {
	most := smallRunsAtOnce
	if d.hasSpares() {
		most = cutsAtOnce
	}
	return d.kin(o) >= most && len(o.request.Labels) < smallOrder
}

// kin counts the runs that an order could have shared, but for those in trouble.
func (d *Desk) kin(o *order) (n int) {
	for _, c := range d.running {
		if c.retries == 0 && c.orders[0].akin(o) {
			n++
		}
	}
	return n
}

// due is the index of the next order to start, or -1: the oldest of whoever has the fewest runs.
func (d *Desk) due() int {
	runs := map[ident.Client]int{}
	for _, c := range d.running {
		runs[c.orders[0].share]++
	}
	best := -1
	for i, o := range d.queued {
		if (best < 0 || runs[o.share] < runs[d.queued[best].share]) && !d.crowded(o) {
			best = i
		}
	}
	return best
}

func (d *Desk) dispatch() {
	for len(d.running) < runsAtOnce {
		first, room := d.due(), d.keysAtOnce-d.keysInFlight()
		if first < 0 || len(d.queued[first].request.Labels) > room {
			return
		}
		c := d.gather(d.queued[first], min(room, dkg.MaxKeys))
		d.running = append(d.running, c)
		d.host.After(callBase+time.Duration(d.keysInFlight())*callPerKey, func() {
			d.finish(c, refuse(service.Retry, "the keys are not confirmed yet: %s", c.trouble))
		})
		d.start(c)
		if c.peers != nil && len(c.orders[0].request.Labels) < smallOrder && len(c.orders) > 1 {
			d.dealAhead(c)
		}
	}
}

// gather takes an order from the queue, with all that can share its runs.
func (d *Desk) gather(first *order, room int) *creation {
	c := &creation{request: service.CreateKeys{Group: first.request.Group}, call: host.NewTicket(d.host), trouble: "the parties are slow"}
	c.request.Import = first.request.Import
	taken := map[string]bool{}
	take := func(o *order) {
		c.orders, c.request.Labels = append(c.orders, o), append(c.request.Labels, o.request.Labels...)
		for _, label := range o.request.Labels {
			taken[label] = true
		}
	}
	take(first)
	d.queued = slices.DeleteFunc(d.queued, func(o *order) bool {
		joins := !first.alone && !o.alone && o.akin(first) && len(taken)+len(o.request.Labels) <= room &&
			!slices.ContainsFunc(o.request.Labels, func(label string) bool { return taken[label] })
		if joins {
			take(o)
		}
		return joins || o == first
	})
	return c
}

// end returns the orders of a creation, which the caller must answer or queue again.
func (d *Desk) end(c *creation) []*order {
	orders := c.orders
	d.abandon(c)
	*c = creation{} // timers still point to it
	d.running = slices.DeleteFunc(d.running, func(o *creation) bool { return o == c })
	return orders
}

// finish refuses the orders that are still unanswered.
func (d *Desk) finish(c *creation, refusal *service.Refusal) {
	for _, o := range d.end(c) {
		o.refuse(refusal)
	}
	d.dispatch()
}

// deny refuses an order that needs a new key, which any one party may forbid. If there are several it
// tries each by itself, so that a wrong tag on one costs the others nothing.
func (d *Desk) deny(c *creation, refusal *service.Refusal) {
	if len(c.orders) == 1 {
		d.giveUp(c, refusal)
		return
	}
	for _, o := range d.end(c) {
		o.alone = true
		d.enqueue(o)
	}
	d.dispatch()
}

// giveUp refuses those orders that need a new key.
func (d *Desk) giveUp(c *creation, refusal *service.Refusal) {
	for _, o := range d.end(c) {
		d.recall(o, func() { o.refuse(refusal) })
	}
	d.dispatch()
}

// Recall is Create for labels that all have keys. Unlike Create, it works in every cell.
func (d *Desk) Recall(r service.CreateKeys, a service.Approval, done func(service.Created, *service.Refusal)) {
	d.recall(&order{request: r, approval: a, done: done}, func() {
		done(service.Created{}, refuse(service.Retry, "%d parties do not agree that those keys were made", d.cluster.Threshold))
	})
}

// recall answers an order whose keys were all made before, which t parties can
// tell. A certificate shows that all n have stored them.
func (d *Desk) recall(o *order, otherwise func()) {
	if o.done == nil {
		return
	}
	if o.request.Import != nil { // its tags fit no other question
		otherwise()
		return
	}
	d.ask(wire.QueryMade, codec.Append(nil, o.request.Fields), o.approval, func(answers []*wire.KeyAnswer, same bool, _ *service.Refusal) {
		if !same || len(answers[0].Keys) != len(o.request.Labels) {
			otherwise()
			return
		}
		keys := make([]service.KeyInfo, len(answers[0].Keys))
		for i, key := range answers[0].Keys {
			if keys[i] = service.KeyInfo(key); key.Disabled {
				o.refuse(refuse(service.Denied, "%v", service.DisabledLabel(key.Label)))
				return
			}
		}
		o.answer(service.Created{Keys: keys}, nil)
	})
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
		if slices.ContainsFunc(c.orders, func(o *order) bool { return o.done != nil }) {
			d.start(c)
		} else {
			d.finish(c, nil)
		}
	})
	if c.timeouts > 0 || c.retries%recallRetries == 0 {
		for _, o := range c.orders {
			d.recall(o, func() {})
		}
	}
	d.dispatch()
}

// start begins a run with one incarnation of each party. Retries try a fork's
// incarnations in turn, newest first.
func (d *Desk) start(c *creation) {
	absent := d.cluster.Everyone() &^ d.linked()
	if c.timeouts > 0 { // a silent party keeps its link for a while
		absent |= d.cluster.Everyone() &^ d.Alive()
	}
	if absent != 0 {
		why := refuse(service.Retry, "making keys needs all %d parties of cell %d, and %v cannot be reached", d.cluster.Parties, d.cell, absent)
		if absent == d.cluster.Everyone() {
			why.Message += "; if the cell is gone for good, remove it from the manifest, and the next will make keys"
		} else if c.request.Import == nil {
			why.Message += fmt.Sprintf("; a key that exists can sign with a path instead, since any %d parties serve a derived key", d.cluster.Threshold)
		}
		why.Absent = absent
		d.giveUp(c, why)
		return
	}
	c.ticket, c.peers = host.NewTicket(d.host), nil
	for p := range d.cluster.Everyone().All() {
		runs := slices.DeleteFunc(slices.Clone(d.links), func(peer ident.Peer) bool { return peer.Party != p })
		c.peers = append(c.peers, runs[len(runs)-1-c.retries%len(runs)])
	}
	var spares wire.Ticket
	var first int
	if c.step == 0 && c.request.Import == nil { // a later run is likely to find the keys made
		spares, first = d.draw(c)
	}
	c.own, c.drawn = false, spares != 0
	d.send(c, wire.TypeDeal, func(i int) wire.Message {
		m := c.deal(i)
		m.Spares, m.First = spares, first
		return m
	})
}

// deal is the Deal for the party at index i.
func (c *creation) deal(i int) *wire.Deal {
	m := &wire.Deal{Ticket: c.ticket, Call: c.call, Client: c.orders[0].approval.Client, Request: codec.Append(nil, c.request.Fields)}
	if c.request.Import != nil {
		m.Import, m.Beside = codec.Append(nil, c.request.Import.Fields), c.request.Import.Beside
		m.DryRun = c.dryRun()
	}
	for _, o := range c.orders {
		m.Parts = append(m.Parts, wire.DealPart{Labels: len(o.request.Labels), Tag: o.approval.Tags[i]})
	}
	return m
}

func (d *Desk) send(c *creation, step wire.Type, to func(i int) wire.Message) {
	d.await(c, step)
	for i, peer := range c.peers {
		d.host.Send(peer, to(i))
	}
}

func (d *Desk) broadcast(c *creation, m wire.Message) {
	d.send(c, m.Type(), func(int) wire.Message { return m })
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
	verdict := m.Verdict
	if verdict == wire.KeyCrowded && c.step != wire.TypeDeal {
		verdict = wire.KeyLater
	}
	switch verdict {
	case wire.KeyDone, wire.KeyAlone, wire.KeyCrowded:
		if c.replies[from.Party-1] = m; !slices.Contains(c.replies, nil) {
			d.proceed(c)
		}
	case wire.KeyLater:
		d.retry(c, trouble)
	case wire.KeyDenied:
		d.deny(c, refuse(service.Denied, "%s", trouble))
	case wire.KeyClosed:
		d.giveUp(c, refuse(service.Retry, "no key was made: %s", trouble))
	default:
		d.host.Log().Warn("key generation failed", "party", from.Party, "detail", m.Detail)
		d.finish(c, refuse(service.Retry, "the keys are not confirmed: %s", trouble))
	}
}

// proceed takes the next step once every party has done the last.
func (d *Desk) proceed(c *creation) {
	first := c.replies[0]
	switch {
	case c.step == wire.TypeDeal:
		d.dealt(c)
	case slices.ContainsFunc(c.replies, func(m *wire.RunReply) bool { return m.ID != first.ID }):
		d.finish(c, refuse(service.Retry, "the keys are not confirmed: the parties disagree on the transcript"))
	case c.step == wire.TypeCheck && c.dryRun():
		d.end(c)[0].answer(service.Created{}, nil)
		d.dispatch()
	case c.step == wire.TypeCheck:
		d.store(c)
	case c.step == wire.TypeStore:
		endorsements := c.endorsements()
		d.send(c, wire.TypeCertify, func(i int) wire.Message {
			m := &wire.Certify{Ticket: c.ticket, ID: first.ID, Stored: endorsements}
			if c.own { // so no label is left to deal for
				m.Then = []wire.Deal{*c.deal(i)}
			}
			return m
		})
	case c.agreed() && c.alone() == nil && !slices.Contains(first.Keys, ident.Key{}):
		d.confirm(c)
	default:
		d.start(c)
	}
}

func (c *creation) dryRun() bool { return c.request.Import != nil && c.request.Import.DryRun }

// agreed reports whether all parties have answered a Deal with the same key, or none, for every label.
func (c *creation) agreed() bool {
	ids := c.replies[0].Keys
	return len(ids) == len(c.request.Labels) &&
		!slices.ContainsFunc(c.replies, func(m *wire.RunReply) bool { return !slices.Equal(m.Keys, ids) })
}

// alone returns the replies of parties that cannot confirm the keys yet.
func (c *creation) alone() (replies []*wire.RunReply) {
	for _, m := range c.replies {
		if m.Verdict == wire.KeyAlone {
			replies = append(replies, m)
		}
	}
	return replies
}

func (d *Desk) dealt(c *creation) {
	doubt := d.Doubt()
	for i, m := range c.replies {
		switch {
		case len(m.Unfinished.Transcript) == 0:
		case c.dryRun():
			d.finish(c, refuse(service.Denied, "%s; repeat that call to finish it", service.UnfinishedLot))
			return
		case doubt != nil && c.request.Import != nil: // it would make up the count for a lost run, where any other has been counted
			d.putOff(c, doubt)
			return
		default:
			d.broadcast(c, &wire.Store{Ticket: c.ticket, Checked: m.Unfinished, Witness: ident.Party(i + 1), Stored: m.Endorsement})
			return
		}
	}
	ids, alone := c.replies[0].Keys, c.alone()
	unbacked := d.cluster.Parties-len(alone) < d.cluster.Threshold
	isCrowded := func(m *wire.RunReply) bool { return m.Verdict == wire.KeyCrowded }
	crowded, others := slices.IndexFunc(c.replies, isCrowded), slices.DeleteFunc(slices.Clone(c.replies), isCrowded)
	switch {
	case crowded >= 0 && d.comparison.Blind: // the note may be all that they wait for
		d.putOff(c, doubt)
	case len(c.replies)-len(others) >= d.cluster.Threshold && (c.request.Import == nil || doubt != nil): // they lack keys, which may take an operator
		d.putOff(c, refuse(service.Retry, "party %d says %q", crowded+1, c.replies[crowded].Detail))
	case crowded >= 0 && doubt != nil:
		d.retry(c, fmt.Sprintf("party %d says %q, and %s", crowded+1, c.replies[crowded].Detail, doubt.Message))
	case crowded >= 0:
		d.retry(c, fmt.Sprintf("party %d says %q", crowded+1, c.replies[crowded].Detail))
	case !c.agreed():
		d.retry(c, "the parties disagree on which keys exist")
	case slices.Contains(ids, ident.Key{}) && slices.ContainsFunc(c.replies, func(m *wire.RunReply) bool { return m.Revision != c.replies[0].Revision }):
		d.retry(c, "the parties have different revisions of the manifest; install the same one everywhere")
	case unbacked && slices.Contains(ids, ident.Key{}) && c.retries >= aloneRetries:
		d.giveUp(c, refuse(service.Retry, "no key was made: %d parties say %q", len(alone), alone[0].Detail))
	case unbacked:
		d.retry(c, fmt.Sprintf("%d parties say %q", len(alone), alone[0].Detail))
	case slices.Contains(ids, ident.Key{}) && doubt != nil:
		d.putOff(c, doubt)
	case slices.Contains(ids, ident.Key{}):
		d.check(c)
	default:
		d.confirm(c)
	}
}

// putOff gives the parties a moment to copy the keys that they have lost.
func (d *Desk) putOff(c *creation, doubt *service.Refusal) {
	if c.retries < aloneRetries {
		d.retry(c, doubt.Message)
		return
	}
	d.giveUp(c, refuse(service.Retry, "no key was made: %s", doubt.Message))
}

// check has the dealings checked, unless every party has taken the keys from spares.
func (d *Desk) check(c *creation) {
	dealt, none := c.replies, ident.Digest{}
	agreed := !slices.ContainsFunc(dealt, func(m *wire.RunReply) bool { return m.ID != dealt[0].ID })
	if c.own = true; agreed && dealt[0].ID != none {
		d.store(c)
		return
	}
	if c.drawn && !slices.ContainsFunc(dealt[0].Keys, func(id ident.Key) bool { return id != ident.Key{} }) {
		d.spares = nil // some party has burned its own
	}
	if !agreed {
		d.retry(c, "the parties disagree on the keys that were dealt ahead")
		return
	}
	d.send(c, wire.TypeCheck, func(i int) wire.Message {
		m := checkFor(i, c.ticket, dealt)
		if c.request.Import != nil {
			m.Imported = c.request.Import.Dealings
		}
		return m
	})
}

func (d *Desk) store(c *creation) {
	d.broadcast(c, &wire.Store{Ticket: c.ticket, Checked: dkg.Record{Endorsements: c.endorsements()}})
}

func (c *creation) endorsements() (all []dkg.Endorsement) {
	for _, m := range c.replies {
		all = append(all, m.Endorsement)
	}
	return all
}

func (d *Desk) confirm(c *creation) {
	replies, ids := c.replies, c.replies[0].Keys
	c.peers = nil // there is no run to abandon
	for part, o := range d.end(c) {
		var made service.Created
		for i, label := range o.request.Labels {
			made.Keys = append(made.Keys, service.KeyInfo{ID: ids[i], Group: o.request.Group, Label: label})
		}
		for i, m := range replies {
			if part < len(m.Vouchers) {
				made.Vouchers = append(made.Vouchers, service.Voucher{Party: ident.Party(i + 1), Signature: m.Vouchers[part]})
			}
		}
		ids = ids[len(made.Keys):]
		o.answer(made, nil)
	}
	d.dispatch()
}
