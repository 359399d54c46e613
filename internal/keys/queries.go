package keys

import (
	"slices"
	"sort"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// listing answers requests for pages, one at a time.
type listing struct {
	order   []uint32 // table positions in the order of wire.KeyEntry.Compare; the running job's alone
	waiting []func()
}

type answerer func(wire.KeyAnswer)

func (k *Holder) query(from ident.Peer, m *wire.KeyQuery) {
	if !k.admit(from, wire.KeyRequestQuota) {
		k.host.Send(from, &wire.KeyAnswer{Ticket: m.Ticket, Verdict: wire.KeyLater})
		return
	}
	answer := answerer(func(a wire.KeyAnswer) {
		a.Ticket = m.Ticket
		k.respond(from, &a)
	})
	gate, cluster := k.gate(), k.member.Cluster.ID
	approved := func(d ident.Digest) bool { return gate.Approved(m.Client, d, m.Tag) }
	var list service.ListKeys
	var find service.FindKey
	var findAll service.FindKeys
	var get service.GetKey
	var vouch service.VouchKeys
	var create service.CreateKeys
	switch {
	case m.Kind == wire.QueryShares && len(m.Request) == len(ident.Key{}):
		k.verificationShares(ident.Key(m.Request), answer)
	case m.Kind == wire.QueryLatest && !k.closed:
		answer(wire.KeyAnswer{})
	case gate == nil, m.Kind == wire.QueryLatest:
		answer(wire.KeyAnswer{Verdict: wire.KeyLater})
	case m.Kind == wire.QueryGet && codec.Decode(m.Request, get.Fields) == nil && approved(get.Digest(cluster)):
		answer(k.get(gate, m.Client, get))
	case m.Kind == wire.QueryFind && codec.Decode(m.Request, find.Fields) == nil && approved(find.Digest(cluster)) &&
		gate.MaySee(m.Client, find.Group):
		answer(k.describe(gate, m.Client, k.table.named(find.Group, find.Label)))
	case m.Kind == wire.QueryFindAll && codec.Decode(m.Request, findAll.Fields) == nil && approved(findAll.Digest(cluster)):
		answer(k.findAll(gate, m.Client, findAll))
	case m.Kind == wire.QueryList && codec.Decode(m.Request, list.Fields) == nil && approved(list.Digest(cluster)):
		k.list(gate, m.Client, list, answer)
	case m.Kind == wire.QueryVouch && codec.Decode(m.Request, vouch.Fields) == nil && approved(vouch.Digest(cluster)):
		answer(k.vouch(gate, m.Client, vouch))
	case m.Kind == wire.QueryMade && codec.Decode(m.Request, create.Fields) == nil && approved(create.Digest(cluster)) &&
		gate.MayCreate(m.Client, create.Group):
		answer(k.made(gate, m.Client, create))
	default:
		answer(wire.KeyAnswer{Verdict: wire.KeyDenied})
	}
}

// made describes the labels' keys, if all of them are as safe as a confirmed key must be.
func (k *Holder) made(gate *policy.Gate, client ident.Client, r service.CreateKeys) (a wire.KeyAnswer) {
	for _, label := range r.Labels {
		s := k.table.named(r.Group, label)
		if s == nil || !k.secured(k.runs[s.run]) {
			return wire.KeyAnswer{Verdict: wire.KeyLater}
		}
		one := k.describe(gate, client, s)
		if len(one.Keys) == 0 {
			return one
		}
		a.Keys = append(a.Keys, one.Keys...)
	}
	return a
}

func (k *Holder) findAll(gate *policy.Gate, client ident.Client, r service.FindKeys) (a wire.KeyAnswer) {
	for _, name := range r.Names {
		if s := k.table.named(name.Group, name.Label); s != nil {
			a.Keys = append(a.Keys, k.describe(gate, client, s).Keys...)
		}
	}
	return a
}

func (k *Holder) get(gate *policy.Gate, client ident.Client, r service.GetKey) wire.KeyAnswer {
	a := k.describe(gate, client, k.Find(r.ID))
	if len(a.Keys) > 0 && r.Path != "" {
		child, err := service.SigningKey(r.ID, r.Path)
		a.Keys[0].Disabled = a.Keys[0].Disabled || err == nil && gate.Stopped(child)
	}
	return a
}

func markDisabled(gate *policy.Gate, a wire.KeyAnswer) wire.KeyAnswer {
	for i := range a.Keys {
		a.Keys[i].Disabled = gate.Stopped(a.Keys[i].ID)
	}
	return a
}

func (k *Holder) describe(gate *policy.Gate, client ident.Client, s *Share) wire.KeyAnswer {
	switch {
	case s == nil && k.Certain():
		return wire.KeyAnswer{}
	case s == nil:
		k.Missed()
		return wire.KeyAnswer{Verdict: wire.KeyLater}
	case !gate.MaySee(client, k.Group(s)):
		return wire.KeyAnswer{Verdict: wire.KeyDenied}
	case k.withheld()(s):
		return wire.KeyAnswer{Verdict: wire.KeyLater}
	}
	return markDisabled(gate, wire.KeyAnswer{Keys: []wire.KeyEntry{k.table.entry(s)}})
}

func (k *Holder) vouch(gate *policy.Gate, client ident.Client, r service.VouchKeys) wire.KeyAnswer {
	if verdict, ok := k.mayVouch(gate, client, r.Keys); !ok {
		return wire.KeyAnswer{Verdict: verdict}
	}
	signature := k.voucher(r.Keys)
	return wire.KeyAnswer{Voucher: signature[:]}
}

// mayVouch reports whether the keys are as described, and the client may know it.
func (k *Holder) mayVouch(gate *policy.Gate, client ident.Client, keys []service.KeyInfo) (wire.KeyVerdict, bool) {
	for _, key := range keys {
		if a := k.describe(gate, client, k.Find(key.ID)); len(a.Keys) == 0 || a.Keys[0] != wire.KeyEntry(key) {
			return a.Verdict, false
		}
	}
	return wire.KeyDone, true
}

// voucher is safe in jobs.
func (k *Holder) voucher(keys []service.KeyInfo) dkg.Endorsement {
	return service.NewVoucher(k.self.Party, k.secret.Identity(), service.VouchKeys{Keys: keys}.Digest(k.member.Cluster.ID)).Signature
}

func (k *Holder) verificationShares(key ident.Key, answer answerer) {
	s := k.Find(key)
	if s == nil {
		answer(wire.KeyAnswer{Verdict: wire.KeyLater})
		return
	}
	k.readRuns([]*run{k.runs[s.run]}, func(records []*dkg.Record) {
		a := wire.KeyAnswer{Verdict: wire.KeyFailed}
		k.host.Work(host.Refill, func() {
			if records[0] == nil {
				return
			}
			if t, err := k.member.Parse(records[0].Transcript); err == nil {
				if a.Shares, err = t.VerificationShares(int(s.column)); err == nil {
					a.Verdict = wire.KeyDone
				}
			}
		}, func() { answer(a) })
	})
}

func (k *Holder) list(gate *policy.Gate, client ident.Client, r service.ListKeys, answer answerer) {
	after, err := wire.ParseCursor(r.Cursor)
	switch {
	case err != nil || r.Check() != nil:
		answer(wire.KeyAnswer{Verdict: wire.KeyFailed})
		return
	case !k.current():
		answer(wire.KeyAnswer{Verdict: wire.KeyLater})
		return
	}
	k.waiting = append(k.waiting, func() {
		count, withheld := k.table.size, k.withheld()
		var a wire.KeyAnswer
		k.host.Work(host.Refill, func() {
			k.order = k.table.extendOrder(k.order, count)
			a = markDisabled(gate, k.table.page(k.order, r, after, func(s *Share) bool { return gate.MaySee(client, k.Group(s)) && !withheld(s) }))
		}, func() {
			answer(a)
			if k.waiting = slices.Delete(k.waiting, 0, 1); len(k.waiting) > 0 {
				k.waiting[0]()
			}
		})
	})
	if len(k.waiting) == 1 {
		k.waiting[0]()
	}
}

// extendOrder merges the positions from len(order) up to count into order.
func (t *table) extendOrder(order []uint32, count uint32) []uint32 {
	var added []uint32
	for position := uint32(len(order)); position < count; position++ {
		added = append(added, position)
	}
	if len(added) == 0 {
		return order
	}
	slices.SortFunc(added, t.compare)
	merged := make([]uint32, 0, count)
	for _, position := range added {
		i, _ := slices.BinarySearchFunc(order, position, t.compare)
		merged, order = append(append(merged, order[:i]...), position), order[i:]
	}
	return append(merged, order...)
}

func (t *table) page(order []uint32, r service.ListKeys, after wire.KeyEntry, show func(*Share) bool) (a wire.KeyAnswer) {
	start := sort.Search(len(order), func(i int) bool {
		e := t.entry(t.at(order[i]))
		return e.Group >= r.Group && e.Compare(after) > 0
	})
	for _, position := range order[start:] {
		s := t.at(position)
		switch {
		case r.Group != "" && t.group(s) != r.Group:
			return a
		case !show(s) || t.find(&s.id) != s:
		case len(a.Keys) == r.PageSize():
			a.More = true
			return a
		default:
			a.Keys = append(a.Keys, t.entry(s))
		}
	}
	return a
}
