package keys

import (
	"cmp"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// listing answers requests for pages, one at a time.
type listing struct {
	waiting []func()
}

// foundWait leaves a gateway the time to sign with the labels that were found.
const foundWait = 100 * time.Millisecond

type answerer func(wire.KeyAnswer)

func (k *Holder) query(from ident.Peer, m *wire.KeyQuery) {
	if !k.admit(from) {
		k.host.Send(from, &wire.KeyAnswer{Ticket: m.Ticket, Verdict: wire.KeyLater})
		return
	}
	answer := answerer(func(a wire.KeyAnswer) {
		respond := func() {
			a.Ticket, a.Tallies = m.Ticket, k.tallyOfKeys()
			k.respond(from, &a)
		}
		// A power cut must not make the party forget that it has shown a key.
		if slices.ContainsFunc(a.Keys, func(key wire.KeyEntry) bool { return k.store.Unrecorded(key.ID) }) {
			k.store.WhenRecorded(respond)
			return
		}
		respond()
	})
	gate, cluster := k.cfg.Gate(), k.member.Cluster.ID
	approved := func(d ident.Digest) bool { return gate.Approved(m.Client, d, m.Tag) }
	var list service.ListKeys
	var find service.FindKey
	var findAll service.FindKeys
	var get service.GetKey
	var vouch service.VouchKeys
	var create service.CreateKeys
	var cell ident.Cell
	var noted wire.Noted
	switch {
	case m.Kind == wire.QueryShares && len(m.Request) == len(ident.Key{}):
		k.verificationShares(ident.Key(m.Request), answer)
	case m.Kind == wire.QueryTallies && codec.Decode(m.Request, noted.Fields) == nil:
		k.compare(from, noted, answer)
	case gate == nil:
		answer(wire.KeyAnswer{Verdict: wire.KeyLater})
	case m.Kind == wire.QueryNoCell && codec.Decode(m.Request, func(c *codec.Codec) { codec.Uint(c, &cell) }) == nil:
		answer(k.noCell(cell))
	case m.Kind == wire.QueryNoKey && len(m.Request) == len(ident.Key{}):
		key := ident.Key(m.Request)
		k.lookUp(byKey(key), m.Lowest, answer, func(l look) wire.KeyAnswer { return l.noKey(key) })
	case m.Kind == wire.QueryGet && codec.Decode(m.Request, get.Fields) == nil && approved(get.Digest(cluster)):
		k.lookUp(byKey(get.ID), m.Lowest, k.flagFrozen(get.Path, answer), func(l look) wire.KeyAnswer { return k.get(gate, m.Client, get, l) })
	case m.Kind == wire.QueryFind && codec.Decode(m.Request, find.Fields) == nil && approved(find.Digest(cluster)) &&
		gate.MaySee(m.Client, find.Group):
		q := store.Query{Names: []store.Name{store.Name(find)}}
		k.lookUp(q, m.Lowest, k.flagFrozen("", answer), func(l look) wire.KeyAnswer { return k.find(gate, m.Client, find, l) })
	case m.Kind == wire.QueryFindAll && codec.Decode(m.Request, findAll.Fields) == nil && approved(findAll.Digest(cluster)) &&
		mayAsk(gate, m.Client, findAll):
		k.derive(gate, findAll.Readable, func(signers []frost.Child) {
			k.lookUp(toFind(findAll), m.Lowest, k.markFrozen(findAll, answer), func(l look) wire.KeyAnswer { return k.findAll(gate, m.Client, findAll, signers, l) })
		})
	case m.Kind == wire.QueryList && codec.Decode(m.Request, list.Fields) == nil && approved(list.Digest(cluster)):
		k.list(gate, m.Client, list, m.Lowest, k.flagFrozen("", answer))
	case m.Kind == wire.QueryVouch && codec.Decode(m.Request, vouch.Fields) == nil && approved(vouch.Digest(cluster)):
		k.lookUp(toVouch(vouch), m.Lowest, answer, func(l look) wire.KeyAnswer { return k.vouch(gate, m.Client, vouch, l) })
	case m.Kind == wire.QueryMade && codec.Decode(m.Request, create.Fields) == nil && approved(create.Digest(cluster)) &&
		gate.MayCreate(m.Client, create.Group):
		q := store.Query{Names: store.NamesOf(create.Group, create.Labels)}
		k.look(q, false, answer, func(l look) wire.KeyAnswer { return k.made(gate, m.Client, create, l) })
	default:
		answer(wire.KeyAnswer{Verdict: wire.KeyDenied})
	}
}

// noCell says whether the IDs of a cell that a coordinator does not list may be refused for good.
func (k *Holder) noCell(cell ident.Cell) wire.KeyAnswer {
	ofLaterEpoch := cell/manifest.CellsPerEpoch > k.revision.FirstCell/manifest.CellsPerEpoch
	if k.revision.Cell(cell) != nil || ofLaterEpoch && k.succession.Succeeded() {
		return wire.KeyAnswer{Verdict: wire.KeyLater}
	}
	return wire.KeyAnswer{}
}

func byKey(id ident.Key) store.Query { return store.Query{Keys: []ident.Key{id}} }

func toFind(r service.FindKeys) (q store.Query) {
	for _, name := range r.Names {
		q.Names = append(q.Names, store.Name(name))
	}
	for _, key := range r.Readable {
		q.Keys = append(q.Keys, key.ID)
	}
	return q
}

func toVouch(r service.VouchKeys) (q store.Query) {
	for _, key := range r.Keys {
		q.Keys = append(q.Keys, key.ID)
	}
	return q
}

// look is what the party has of some keys.
type look struct {
	*store.View
	sure bool // that it had every key, before it looked
}

func (l look) noKey(key ident.Key) wire.KeyAnswer {
	if !l.sure || l.Find(key) != nil {
		return wire.KeyAnswer{Verdict: wire.KeyLater}
	}
	return wire.KeyAnswer{}
}

// look answers from what the party has, or if it cannot read that, says to ask again (rule 31).
func (k *Holder) look(q store.Query, sure bool, answer answerer, read func(look) wire.KeyAnswer) {
	k.store.Look(q, func(v *store.View, err error) {
		if err != nil {
			answer(wire.KeyAnswer{Verdict: wire.KeyLater})
			return
		}
		answer(read(look{v, sure}))
	})
}

// lookUp answers at once if it can. Otherwise it looks again once the party has made sure
// that it has every key, or has failed to. Labels that it has found wait less long for the others.
func (k *Holder) lookUp(q store.Query, lowest [2]ident.Cell, answer answerer, read func(look) wire.KeyAnswer) {
	question := catchup.Question{Lowest: lowest, Unfinished: func() bool { return k.store.LocksAny(q) }}
	k.look(q, false, func(first wire.KeyAnswer) {
		k.makeSure(first, question, answer, func(sure bool) {
			if !sure {
				answer = k.doubting(question, answer)
			}
			k.look(q, sure, answer, read)
		})
	}, read)
}

// doubting adds to an answer why the party is unsure.
func (k *Holder) doubting(q catchup.Question, answer answerer) answerer {
	why, unheard := k.copier.Doubt(q)
	if err := k.forgotten(wire.OfKeys); err != nil && why == "" {
		why = err.Error()
	}
	return func(a wire.KeyAnswer) {
		a.Doubt, a.Unheard = cmp.Or(a.Doubt, why), unheard
		answer(a)
	}
}

func (k *Holder) makeSure(first wire.KeyAnswer, q catchup.Question, answer answerer, lookAgain func(sure bool)) {
	if first.Verdict != wire.KeyLater && !slices.Contains(first.Each, wire.KeyLater) {
		answer(first)
		return
	}
	answered := false
	once := func(sure bool) {
		if !answered {
			answered = true
			lookAgain(sure)
		}
	}
	if slices.Contains(first.Each, wire.KeyDone) {
		k.host.After(foundWait, func() { once(false) })
	}
	k.assure(q, func(a wire.Assurance) {
		if a != wire.Certain {
			k.copier.Missed()
		}
		once(a == wire.Certain)
	})
}

// made describes the labels' keys, if all of them are confirmed and on disk.
func (k *Holder) made(gate *policy.Gate, client ident.Client, r service.CreateKeys, l look) (a wire.KeyAnswer) {
	for _, label := range r.Labels {
		s := l.Named(r.Group, label)
		if s == nil || !k.store.RunOf(s).OnDisk() || k.store.Guessed(s, gate.Stopped) {
			return wire.KeyAnswer{Verdict: wire.KeyLater}
		}
		one := k.describe(gate, client, s, false)
		if len(one.Keys) == 0 {
			return one
		}
		a.Keys = append(a.Keys, one.Keys...)
	}
	return a
}

// derive passes then the key that signs for each of some paths, or its parent if no policy could tell them apart. A page of them is too slow for a step.
func (k *Holder) derive(gate *policy.Gate, keys []service.GetKey, then func([]frost.Child)) {
	orders, signers := make([]frost.Order, len(keys)), make([]frost.Child, len(keys))
	for i, key := range keys {
		orders[i], signers[i] = frost.Order{Key: curve.Encoded(key.ID), Path: key.Path}, frost.Child{Key: curve.Encoded(key.ID)}
	}
	if !gate.DisablesAny() || !slices.ContainsFunc(keys, func(key service.GetKey) bool { return key.Path != "" }) {
		then(signers)
		return
	}
	binding := k.cfg.Manifest.Binding
	k.host.Work(host.Refill, func() { signers = binding.SignersOf(orders) }, func() { then(signers) })
}

func (k *Holder) findAll(gate *policy.Gate, client ident.Client, r service.FindKeys, signers []frost.Child, l look) wire.KeyAnswer {
	a := wire.KeyAnswer{Keys: make([]wire.KeyEntry, r.Len()), Each: make([]wire.KeyVerdict, r.Len())}
	for i, name := range r.Names {
		one := wire.KeyAnswer{Verdict: wire.KeyDenied}
		if gate.MaySee(client, name.Group) {
			one = k.find(gate, client, name, l)
		}
		a.Each[i], a.Doubt = one.Verdict, cmp.Or(a.Doubt, one.Doubt)
		copy(a.Keys[i:], one.Keys)
	}
	for i, key := range r.Readable {
		one := k.readable(gate, client, key, signers[i], l)
		a.Each[len(r.Names)+i] = one.Verdict
		if copy(a.Keys[len(r.Names)+i:], one.Keys) > 0 && gate.Supervised(client, one.Keys[0].Group) {
			a.Supervised = append(a.Supervised, uint16(len(r.Names)+i))
		}
	}
	return a
}

func mayAsk(gate *policy.Gate, client ident.Client, r service.FindKeys) bool {
	if r.AsUser {
		return gate.UsesAny(client)
	}
	return len(r.Names) > 0 || gate.HasAny(client) // an operator has no right, and may find labels
}

// markFrozen adds to an answer which of its readable keys may not sign.
func (k *Holder) markFrozen(r service.FindKeys, answer answerer) answerer {
	return func(a wire.KeyAnswer) {
		if len(r.Readable) == 0 || a.Verdict != wire.KeyDone {
			answer(a)
			return
		}
		keys, each := a.Keys[len(r.Names):], a.Each[len(r.Names):]
		groups, targets := make([]string, len(keys)), make([]freeze.Target, len(keys))
		for i, key := range r.Readable {
			groups[i], targets[i] = keys[i].Group, freeze.Target{Key: key.ID, Path: key.Path}
		}
		k.cfg.Frozen(groups, targets, func(frozen []bool, err error) {
			for i := range keys {
				switch {
				case keys[i] == wire.KeyEntry{}:
				case err != nil:
					each[i] = wire.KeyUnchecked
				case frozen[i]:
					each[i] = wire.KeyFrozen
				}
			}
			answer(a)
		})
	}
}

// flagFrozen adds to an answer which of its keys, or their children at a path, the party knows to be frozen.
// A party that cannot tell still shows the keys.
func (k *Holder) flagFrozen(path string, answer answerer) answerer {
	return func(a wire.KeyAnswer) {
		if len(a.Keys) == 0 || k.cfg.Frozen == nil {
			answer(a)
			return
		}
		groups, targets := make([]string, len(a.Keys)), make([]freeze.Target, len(a.Keys))
		for i, key := range a.Keys {
			groups[i], targets[i] = key.Group, freeze.Target{Key: key.ID, Path: path}
		}
		k.cfg.Frozen(groups, targets, func(frozen []bool, _ error) {
			for i := range frozen {
				a.Keys[i].Frozen = frozen[i]
			}
			answer(a)
		})
	}
}

// readable describes a key only to a client that would be shown its stored signatures.
func (k *Holder) readable(gate *policy.Gate, client ident.Client, r service.GetKey, signer frost.Child, l look) wire.KeyAnswer {
	a := k.describe(gate, client, l.Find(r.ID), l.sure)
	if len(a.Keys) == 0 {
		return a
	}
	switch cause := gate.MayRead(client, r.ID, ident.Key(signer.Key), a.Keys[0].Group, signer.Via...); {
	case cause == policy.Disabled:
		return wire.KeyAnswer{Verdict: wire.KeyDisabled}
	case cause != policy.Allowed, signer.Key.IsIdentity():
		return wire.KeyAnswer{Verdict: wire.KeyDenied}
	}
	return a
}

func (k *Holder) find(gate *policy.Gate, client ident.Client, r service.FindKey, l look) wire.KeyAnswer {
	s := l.Holder(r.Group, r.Label)
	if s != nil && k.store.Guessed(s, gate.Stopped) {
		return wire.KeyAnswer{Verdict: wire.KeyLater, Doubt: store.ErrGuessed.Error()}
	}
	return k.describe(gate, client, s, l.sure && !k.succession.HeldBack(r.Group, r.Label))
}

func (k *Holder) get(gate *policy.Gate, client ident.Client, r service.GetKey, l look) wire.KeyAnswer {
	a := k.describe(gate, client, l.Find(r.ID), l.sure)
	if len(a.Keys) > 0 && r.Path != "" {
		child, err := k.cfg.Manifest.Binding.ChildOf(curve.Encoded(r.ID), r.Path)
		for _, key := range append(child.Via, child.Key) {
			a.Keys[0].Disabled = a.Keys[0].Disabled || err == nil && gate.Stopped(ident.Key(key))
		}
	}
	return a
}

func markDisabled(gate *policy.Gate, a wire.KeyAnswer) wire.KeyAnswer {
	for i := range a.Keys {
		a.Keys[i].Disabled = gate.Stopped(a.Keys[i].ID)
	}
	return a
}

// describe answers for one key, or for none if s is nil and the party is sure of having them all.
func (k *Holder) describe(gate *policy.Gate, client ident.Client, s *Share, sure bool) wire.KeyAnswer {
	switch {
	case s == nil && sure:
		return wire.KeyAnswer{}
	case s == nil:
		return wire.KeyAnswer{Verdict: wire.KeyLater}
	case !gate.MaySee(client, k.Group(s)):
		return wire.KeyAnswer{Verdict: wire.KeyDenied}
	case !k.store.MayShow(k.store.RunOf(s)) || k.succession.Late(k.store.RunOf(s)):
		return wire.KeyAnswer{Verdict: wire.KeyLater}
	}
	return markDisabled(gate, wire.KeyAnswer{Keys: []wire.KeyEntry{k.store.Shown(s)}})
}

func (k *Holder) vouch(gate *policy.Gate, client ident.Client, r service.VouchKeys, l look) wire.KeyAnswer {
	byID := func(key service.KeyInfo) *Share { return l.Find(key.ID) }
	if verdict, ok := k.mayVouch(gate, client, r.Keys, byID, l.sure); !ok {
		return wire.KeyAnswer{Verdict: verdict}
	}
	signature := k.voucher(r)
	return wire.KeyAnswer{Voucher: signature[:]}
}

// mayVouch reports whether the keys are as described, and the client may know it.
func (k *Holder) mayVouch(gate *policy.Gate, client ident.Client, keys []service.KeyInfo, find func(service.KeyInfo) *Share, sure bool) (wire.KeyVerdict, bool) {
	for _, key := range keys {
		if a := k.describe(gate, client, find(key), sure); len(a.Keys) == 0 || a.Keys[0] != wire.KeyEntry(key) {
			return a.Verdict, false
		}
	}
	return wire.KeyDone, true
}

// voucherFor is create.Config.Voucher.
func (k *Holder) voucherFor(v *store.View, client ident.Client, keys []service.KeyInfo) func([]service.KeyInfo) dkg.Endorsement {
	byLabel := func(key service.KeyInfo) *Share { return v.Named(key.Group, key.Label) }
	if _, ok := k.mayVouch(k.cfg.Gate(), client, keys, byLabel, false); !ok {
		return nil
	}
	return func(some []service.KeyInfo) dkg.Endorsement { return k.voucher(service.VouchKeys{Keys: some}) }
}

// voucher is safe in jobs.
func (k *Holder) voucher(r service.VouchKeys) dkg.Endorsement {
	return service.NewVoucher(k.cfg.Self.Party, k.cfg.Secret.Identity(), r.Digest(k.member.Cluster.ID)).Signature
}

func (k *Holder) verificationShares(key ident.Key, answer answerer) {
	k.store.Look(byKey(key), func(v *store.View, err error) {
		if err != nil || v.Find(key) == nil {
			answer(wire.KeyAnswer{Verdict: wire.KeyLater})
			return
		}
		s := v.Find(key)
		k.store.RunsFrom(s.Position(), 1, 1, func(runs []*store.Run, err error) {
			if err != nil {
				answer(wire.KeyAnswer{Verdict: wire.KeyLater})
				return
			}
			k.readVerificationShares(runs[0], s, answer)
		})
	})
}

func (k *Holder) readVerificationShares(r *store.Run, s *Share, answer answerer) {
	k.store.Read([]*store.Run{r}, func(records []*dkg.Record) {
		a := wire.KeyAnswer{Verdict: wire.KeyFailed}
		k.host.Work(host.Refill, func() {
			if records[0] == nil {
				return
			}
			if t, err := k.member.Parse(records[0].Transcript); err == nil {
				if a.Shares, err = t.VerificationShares(s.Column()); err == nil {
					a.Verdict = wire.KeyDone
				}
			}
		}, func() { answer(a) })
	})
}

func (k *Holder) list(gate *policy.Gate, client ident.Client, r service.ListKeys, lowest [2]ident.Cell, answer answerer) {
	after, err := wire.ParseCursor(r.Cursor)
	if err != nil || r.Check() != nil {
		answer(wire.KeyAnswer{Verdict: wire.KeyFailed})
		return
	}
	listed := func(group string) bool { return (r.Group == "" || r.Group == group) && gate.MaySee(client, group) }
	q := catchup.Question{Lowest: lowest, Unfinished: func() bool { return k.store.UnfinishedIn(listed) }}
	k.assure(q, func(a wire.Assurance) {
		if a < wire.Listable {
			k.doubting(q, answer)(wire.KeyAnswer{Verdict: wire.KeyLater})
			return
		}
		k.page(gate, client, r, after, answer)
	})
}

func (k *Holder) page(gate *policy.Gate, client ident.Client, r service.ListKeys, after wire.KeyEntry, answer answerer) {
	next := func(group string) (string, bool) {
		if r.Group == "" {
			return gate.NextVisible(client, group)
		}
		return r.Group, group <= r.Group && gate.MaySee(client, r.Group)
	}
	k.waiting = append(k.waiting, func() {
		k.store.Page(store.PageRequest{After: after, Size: r.PageSize(), Next: next}, func(a wire.KeyAnswer, err error) {
			if err != nil {
				a = wire.KeyAnswer{Verdict: wire.KeyLater}
			}
			answer(markDisabled(gate, a))
			if k.waiting = slices.Delete(k.waiting, 0, 1); len(k.waiting) > 0 {
				k.waiting[0]()
			}
		})
	})
	if len(k.waiting) == 1 {
		k.waiting[0]()
	}
}
