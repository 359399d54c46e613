package freezes

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
)

// quotaOfAll is the most that all unanswered calls may cost.
const quotaOfAll = 8 * wire.FreezeQuota

var (
	errMalformed = errors.New("the request is malformed")
	errBehind    = errors.New("it is catching up on frozen keys")
	errCramped   = errors.New("more freezes would take the disk space that signing needs; its operator must make room")
	errNoGate    = errors.New("it is catching up with its peers")
	errMoved     = errors.New("the keys were frozen or thawed meanwhile, or the marks are not theirs")
	errOvertaken = errors.New("a key was frozen again after the freeze that this thaw names; to end the later one too, thaw afresh, with its mark")
	errSucceeded = errors.New("its epoch has a successor; thawing goes on once the handover has ended and this coordinator has the new manifest")
)

type serving struct {
	charged      map[ident.Peer]int // by identity
	chargedInAll int

	audited  audits
	claims   []*claim
	claiming int                      // their targets
	carried  map[ident.Peer]carriages // by the courier that showed them
	// afterSuccessor is the IDs of freezes that it has certified since it knew of one. No handover need wait for those.
	afterSuccessor names
}

// carriages are by party of a successor.
type carriages [ident.MaxParties + 1]carriage

// carriage is a table that a successor's party has signed for.
type carriage struct {
	epoch ident.ClusterID
	sum   ident.Digest
	level bool // some table of its has been this party's
}

// replier answers a call, and must be called exactly once.
type replier func(wire.FreezeReply)

func (reply replier) refuse(v wire.FreezeVerdict, why error) {
	reply(wire.FreezeReply{Verdict: v, Detail: wire.Clip(why.Error())})
}

// with gives an answer once something has succeeded, or else says to ask again.
func (reply replier) with(answer wire.FreezeReply) func(error) {
	return func(err error) {
		if err != nil {
			reply.refuse(wire.FreezeLater, err)
			return
		}
		reply(answer)
	}
}

func (k *Keeper) serve(from ident.Peer, m *wire.FreezeCall) {
	if m.Step == wire.FreezeNames || m.Step == wire.FreezeCopy {
		k.serveReader(from, m)
		return
	}
	cost := m.Cost()
	k.charged[from.Identity()] += cost
	k.chargedInAll += cost
	reply := replier(func(r wire.FreezeReply) {
		k.charged[from.Identity()] -= cost
		k.chargedInAll -= cost
		r.Ticket = m.Ticket
		k.cfg.Host.Send(from, &r)
	})
	switch {
	case k.charged[from.Identity()] > wire.FreezeQuota || !from.IsParty() && k.chargedInAll > quotaOfAll:
		reply.refuse(wire.FreezeLater, errors.New("it is overloaded"))
	case m.Step == wire.FreezeFetch && from.IsParty():
		k.give(m, reply)
	case m.Step == wire.FreezeClaims && from.IsParty():
		k.showClaims(m, reply)
	case m.Step == wire.FreezeStore && from.IsParty():
		k.keep(m.Records, reply.with(wire.FreezeReply{}))
	case k.cfg.Gate() == nil:
		reply.refuse(wire.FreezeLater, errNoGate)
	case m.Step == wire.FreezeStore:
		k.store(m, reply)
	case !k.CaughtUp():
		reply.refuse(wire.FreezeLater, k.Hindrance())
	case m.Step == wire.FreezeVouch || m.Step == wire.FreezeVouchToFill:
		k.vouch(from, m.After.Version, m.Step == wire.FreezeVouchToFill, reply)
	case (m.Step == wire.FreezeRead || m.Step == wire.FreezeCertify) && k.cfg.Revision().Cell(k.cfg.Self.Cell) == nil:
		reply.refuse(wire.FreezeLater, errors.New("its cell was removed; give this coordinator the latest manifest"))
	case m.Step == wire.FreezeRead:
		k.read(m, reply)
	case m.Step == wire.FreezeCertify:
		k.certify(m, reply)
	default:
		k.serveCourier(from, m, reply)
	}
}

func (k *Keeper) give(m *wire.FreezeCall, reply replier) {
	var page wire.FreezeReply
	var err error
	synced, steady := k.log, k.steady()
	k.cfg.Host.Work(host.IO, func() { page, err = synced.read(m.After) }, func() {
		if !steady() {
			err = errRewritten
		}
		if err != nil {
			reply.refuse(wire.FreezeLater, err)
			return
		}
		reply(page)
	})
}

// holding calls then if the party has every target's key in the group. A mistyped key would otherwise be frozen, and stop nothing.
func (k *Keeper) holding(q *freeze.Query, reply replier, then func(now freeze.States, uncounted int)) {
	keys := make([]ident.Key, len(q.Targets))
	for i := range keys {
		keys[i] = q.Targets[i].Key
	}
	k.cfg.Strangers(q.Group, keys, func(lacked *big.Int, sure bool) {
		switch first := lacked.TrailingZeroBits(); {
		case lacked.Sign() == 0:
			k.look(q, reply, then)
		case sure:
			why := fmt.Sprintf("group %q has no key %v; name a derived key by its parent and path", q.Group, keys[first])
			reply(wire.FreezeReply{Verdict: wire.FreezeNoKey, Detail: wire.Clip(why), Lacked: lacked.Bytes()})
		default:
			reply(wire.FreezeReply{Verdict: wire.FreezeLater, Detail: fmt.Sprintf("it does not have key %v yet", keys[first]), Lacked: lacked.Bytes()})
		}
	})
}

// look passes then the states of some targets, and how many of them were never frozen or reserved.
func (k *Keeper) look(q *freeze.Query, reply replier, then func(freeze.States, int)) {
	var now freeze.States
	var uncounted int
	var err error
	job := func() {
		uncounted = k.Table.Uncounted(q)
		now, err = k.Table.Look(q)
	}
	done := func() {
		if err := cmp.Or(err, k.unsure()); err != nil {
			reply.refuse(wire.FreezeLater, err)
			return
		}
		then(now, uncounted)
	}
	k.consult(job, done)
}

// Frozen tells done, perhaps at once, which of some keys and paths may not sign, each in its group.
func (k *Keeper) Frozen(groups []string, targets []freeze.Target, done func([]bool, error)) {
	frozen := make([]bool, len(targets))
	var err error
	if !k.CaughtUp() || k.cfg.Revision().Cell(k.cfg.Self.Cell) == nil {
		err = k.Hindrance()
	}
	k.consult(func() {
		for i := 0; i < len(targets) && err == nil; i++ {
			frozen[i], err = k.Table.Frozen(groups[i], targets[i].Key, targets[i].Path)
		}
	}, func() { done(frozen, cmp.Or(err, k.unsure())) })
}

// consult reads the table, in a job if that may reach the disk.
func (k *Keeper) consult(job, done func()) {
	if k.class() == host.IO {
		k.cfg.Host.Work(host.IO, job, done)
		return
	}
	job()
	done()
}

func (k *Keeper) read(m *wire.FreezeCall, reply replier) {
	var q freeze.Query
	gate := k.cfg.Gate()
	switch {
	case codec.Decode(m.Request, q.Fields) != nil:
		reply.refuse(wire.FreezeDenied, errMalformed)
	case !gate.Approved(m.Client, q.Digest(k.cfg.Cluster.ID), m.Tag) || !gate.MaySee(m.Client, q.Group):
		reply.refuse(wire.FreezeDenied, fmt.Errorf("the policies do not give this client group %q", q.Group))
	default:
		k.holding(&q, reply, func(states freeze.States, _ int) {
			shown := freeze.Shown.Sign(k.cfg.Secret.Identity(), states.Digest(k.cfg.Cluster.ID, &q))
			clock := freeze.Clock{UnixMilli: max(k.cfg.Disk.Time().UnixMilli(), 0)}
			if m.Challenge != (freeze.Mark{}) {
				clock.Signature = freeze.Timed.Sign(k.cfg.Secret.Identity(), clock.Digest(k.cfg.Cluster.ID, m.Challenge))
			}
			reply(wire.FreezeReply{Clock: clock.UnixMilli, Timed: clock.Signature, States: states, Reasons: k.Table.Reasons(&q), Signature: shown})
		})
	}
}

func (k *Keeper) certify(m *wire.FreezeCall, reply replier) {
	var ch freeze.Change
	if codec.Decode(m.Request, ch.Fields) != nil {
		reply.refuse(wire.FreezeDenied, errMalformed)
		return
	}
	gate := k.cfg.Gate()
	id := ch.Digest(k.cfg.Cluster.ID)
	if !gate.Approved(m.Client, id, m.Tag) || !gate.Owns(m.Client, ch.Group) {
		reply.refuse(wire.FreezeDenied, fmt.Errorf("the policies do not name this client as an owner of group %q", ch.Group))
		return
	}
	asked, limit := request{m.Client, id}, gate.Entry(m.Client).FreezeLimit()
	k.holding(&ch.Query, reply, func(now freeze.States, uncounted int) {
		switch verdict, err := k.promise(&ch, now, uncounted, asked, limit); {
		case err != nil:
			reply.refuse(verdict, err)
		case ch.Thaw || uncounted == 0:
			k.sign(&ch, now, asked, reply)
		default:
			k.claim(&ch.Query, limit, func(err error) {
				if err != nil {
					reply.refuse(wire.FreezeLater, err)
					return
				}
				k.Table.Reserve(&ch.Query)
				k.sign(&ch, now, asked, reply)
			})
		}
	})
}

// sign certifies a change, once that is on the audit record.
func (k *Keeper) sign(ch *freeze.Change, now freeze.States, asked request, reply replier) {
	if k.cfg.Succeeded() {
		k.afterSuccessor.add(asked.change[:])
	}
	sign := reply.with(wire.FreezeReply{Signature: freeze.Certified.Sign(k.cfg.Secret.Identity(), asked.change)})
	if k.audited.has(asked) {
		sign(nil)
		return
	}
	k.cfg.Audit(func(err error) {
		if err == nil {
			k.audited.note(asked, now)
		}
		sign(err)
	}, eventOf(asked.change, asked.owner, ch))
}

// promise is an error unless a change follows from the table, and keeps within the owner's bound and the party's.
func (k *Keeper) promise(ch *freeze.Change, now freeze.States, added int, asked request, limit int) (wire.FreezeVerdict, error) {
	if ch.Thaw {
		added = 0
	}
	switch {
	case ch.Thaw && k.cfg.Succeeded(): // whose policies may name another owner
		return wire.FreezeLater, errSucceeded
	case overtaken(ch, now):
		return wire.FreezeOvertaken, errOvertaken
	case !follows(ch, now):
		return wire.FreezeLater, errMoved
	case added > 0 && k.Table.Counted(ch.Group)+added > limit:
		return wire.FreezeDenied, fmt.Errorf("group %q would have had more than %d freezes of different keys and paths, thawed and unfinished ones included; "+
			"the operators can raise that with `oncesig policy limit`", ch.Group, limit)
	case added > 0 && k.Table.Memory()+int64(added+k.claiming)*freeze.TargetMemory > k.cfg.Memory:
		return wire.FreezeDenied, errors.New("the parties have no room for more freezes; their operators must raise `memory`")
	case !ch.Thaw && !obeysAll(ch, now) && k.cfg.Cramped != nil && k.cfg.Cramped():
		return wire.FreezeLater, errCramped
	case !k.audited.has(asked) && !k.afford(account{asked.owner, effectOf(ch, now)}, len(ch.Targets)-added, limit, k.cfg.Host.Now()):
		return wire.FreezeLater, errTooOften
	}
	return wire.FreezeDone, nil
}

// overtaken reports whether a change is a thaw that leaves a later freeze in force.
func overtaken(ch *freeze.Change, now freeze.States) bool {
	for i, held := range now {
		if ch.Thaw && held.Frozen() && held.Mark.After(ch.Marks[i]) {
			return true
		}
	}
	return false
}

// follows reports whether a change that is not overtaken is the next for each target, or a repeat.
func follows(ch *freeze.Change, now freeze.States) bool {
	for i, held := range now {
		if ch.Thaw && ch.Marks[i].After(held.Mark) || !ch.Thaw && !held.Admits(ch.Marks[i]) {
			return false
		}
	}
	return true
}

// obeys reports whether a change's ith target is as the change would have it. For a freeze it is
// not enough that it is frozen under a higher mark, since a thaw of that may be held back.
func obeys(ch *freeze.Change, i int, held freeze.State) bool {
	if ch.Thaw {
		return !held.Frozen() && !ch.Marks[i].After(held.Mark)
	}
	return held.Frozen() && held.Mark == ch.Marks[i]
}

// store takes records in. It signs only for one that came alone.
func (k *Keeper) store(m *wire.FreezeCall, reply replier) {
	k.keep(m.Records, func(err error) {
		var r freeze.Record
		switch {
		case err != nil:
			reply.refuse(wire.FreezeLater, err)
		case len(m.Records) != 1 || codec.Decode(m.Records[0], r.Fields) != nil:
			reply(wire.FreezeReply{})
		default:
			k.look(&r.Query, reply, func(now freeze.States, _ int) { k.acknowledge(m, &r, now, reply) })
		}
	})
}

func (k *Keeper) acknowledge(m *wire.FreezeCall, r *freeze.Record, now freeze.States, reply replier) {
	switch {
	case k.mayMissSuccessor(r, m.Taken):
		reply.refuse(wire.FreezeLater, errUntaken)
	case !obeysAll(&r.Change, now):
		reply.refuse(wire.FreezeLater, errMoved)
	default:
		k.passOn(m.Records, reply.with(wire.FreezeReply{Signature: freeze.Synced.Sign(k.cfg.Secret.Identity(), r.ID())}))
	}
}

func obeysAll(ch *freeze.Change, now freeze.States) bool {
	for i, held := range now {
		if !obeys(ch, i, held) {
			return false
		}
	}
	return true
}
