package create

import (
	"cmp"
	"errors"
	"fmt"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// mayDeal returns an error unless the client approved the request and the party
// is in a position to say which of its labels are free.
func (k *Maker) mayDeal(m *wire.Deal, request *service.CreateKeys) (wire.KeyVerdict, error) {
	switch gate, closed := k.Gate(), k.Closed(request.Group, nil); {
	case gate == nil:
		return wire.KeyLater, errors.New("its peers have not confirmed its policy")
	case !k.approvesAll(gate, m, request):
		return wire.KeyDenied, errors.New("no client in its policy approved the request")
	case !gate.MayCreate(m.Client, request.Group):
		return wire.KeyDenied, fmt.Errorf("its policy does not let this client create keys in group %q", request.Group)
	case closed != nil:
		return wire.KeyClosed, closed
	case !k.Copier.Makes():
		return wire.KeyFailed, fmt.Errorf("by its manifest, keys are made in cell %d only; install the same revision everywhere", k.Copier.Maker())
	case !k.Copier.Current():
		return wire.KeyLater, cmp.Or(k.Copier.Unfilled(), errors.New("it is catching up with its peers"))
	}
	if request.Import != nil {
		return wire.KeyDenied, k.mayImport(request)
	}
	return wire.KeyDone, nil
}

// decodeRequest reports whether a Deal's request is well formed.
func decodeRequest(m *wire.Deal, request *service.CreateKeys) bool {
	if len(m.Import) > 0 {
		request.Import = new(service.Import)
		if codec.Decode(m.Import, request.Import.Fields) != nil || len(m.Parts) != 1 {
			return false
		}
	}
	return codec.Decode(m.Request, request.Fields) == nil && request.Check() == nil
}

// approvesAll reports whether each label is in a part that the client approved.
func (k *Maker) approvesAll(gate *policy.Gate, m *wire.Deal, request *service.CreateKeys) bool {
	rest := request.Labels
	for _, part := range m.Parts {
		if part.Labels > len(rest) {
			return false
		}
		call := service.CreateKeys{Group: request.Group, Labels: rest[:part.Labels], Import: request.Import}
		if !gate.Approved(m.Client, call.Digest(k.member.Cluster.ID), part.Tag) {
			return false
		}
		rest = rest[part.Labels:]
	}
	return len(rest) == 0
}

// Deal reports the keys that exist, and deals for the other labels.
func (k *Maker) Deal(from ident.Peer, m *wire.Deal, reply Responder) {
	var request service.CreateKeys
	if !decodeRequest(m, &request) {
		reply.Refuse(wire.KeyFailed, errors.New("the request is malformed"))
		return
	}
	if l := k.store.Unwritten(); l != nil { // the others would store each run that it dealt for, and none could finish
		k.store.Sync(l, func(err error) {
			if err != nil {
				reply.Refuse(wire.KeyClosed, err)
				return
			}
			k.Deal(from, m, reply)
		})
		return
	}
	var query store.Query
	if !m.Ahead {
		query.Names = store.NamesOf(request.Group, request.Labels)
	}
	if request.Import != nil {
		query.Keys = request.Import.Keys
	}
	count := k.beginCount(m.Client, &query)
	k.store.Look(query, reply.Having(func(v *store.View) { k.deal(v, count, from, m, request, reply) }))
}

func (k *Maker) deal(v *store.View, count keyCount, from ident.Peer, m *wire.Deal, request service.CreateKeys, reply Responder) {
	if verdict, err := k.mayDeal(m, &request); err != nil {
		reply.Refuse(verdict, err)
		return
	}
	if m.Ahead {
		k.dealAhead(from, m, reply)
		return
	}
	k.endSessions(func(s *session) bool { return s.coordinator == from && (s.call == m.Call || s.ticket == m.Ticket) })
	if l := k.unfinished(v, &request); l != nil {
		k.handBack(l, &request, reply)
		return
	}
	if request.Import != nil {
		if err := k.resume(v, count, &request); err != nil {
			reply.Refuse(wire.KeyDenied, err)
			return
		}
	}
	answer, free, verdict, err := k.survey(v, &request)
	if err != nil {
		reply.Refuse(verdict, err)
		return
	}
	var imported []ident.Key
	if request.Import != nil {
		imported, err = k.lacking(v, &request, answer.Keys)
	}
	if err != nil {
		reply.Refuse(wire.KeyDenied, err)
		return
	}
	if len(free) == 0 {
		k.vouchParts(v, m, &request, answer, func(r wire.RunReply) { k.store.WhenRecorded(func() { reply(r) }) })
		return
	}
	if err := cmp.Or(k.Closed(request.Group, free), k.Full()); err != nil {
		reply.Refuse(wire.KeyClosed, err)
		return
	}
	if err := k.Forgotten(); err != nil { // the coordinator hears the others out, since one may have the key in a lock
		reply.Refuse(wire.KeyCrowded, cmp.Or(k.Copier.Unfilled(), err))
		return
	}
	run := dkg.Run{Serial: uint64(m.Ticket), Client: m.Client, Group: request.Group, Labels: free, Revision: answer.Revision, Imported: imported}
	dryRun := m.DryRun && request.Import != nil
	if verdict, err := k.withinLimit(v, count, &run, int(m.Beside), dryRun); err != nil {
		reply.Refuse(verdict, err)
		return
	}
	s := &session{coordinator: from, call: m.Call, ticket: m.Ticket, run: run, dryRun: dryRun}
	if err := k.begin(s); err != nil {
		reply.Refuse(wire.KeyLater, err)
		return
	}
	if request.Import != nil {
		s.lot, s.run.Serial = request.Lot(), k.serialOf(request.Import)
		k.giveToken(s, answer, reply)
		return
	}
	// A run from spares needs no two parties at once, so each could be left with a different one.
	nearCap := k.mayPassCap(v, count, &run, k.member.Cluster.Parties)
	if len(free) < len(request.Labels) || nearCap || !k.cut(s, m) {
		k.makeDealing(s, answer, reply)
		return
	}
	answer.ID, answer.Endorsement = s.transcript.ID, k.member.Endorse(dkg.Checked, s.transcript.ID)
	reply(answer)
}

// handBack answers a Deal with a lock that is in its way, for the coordinator to finish.
func (k *Maker) handBack(l *store.Lock, request *service.CreateKeys, reply Responder) {
	switch t := l.Transcript; {
	case !t.Imports():
	case request.Import != nil && covers(request.Lot(), t):
		l.Import = k.serialOf(request.Import)
	case k.store.Expects(t.ID):
		reply.Refuse(wire.KeyLater, errors.New("another call is importing one of the labels or keys"))
		return
	default:
		reply.Refuse(wire.KeyDenied, heldByImport(t, request))
		return
	}
	Endorse(k.store, k.member, l, func(r wire.RunReply) {
		if r.Verdict == wire.KeyDone {
			r.Unfinished = dkg.Record{Endorsements: l.Checked, Transcript: l.Transcript.Bytes}
		}
		reply(r)
	})
}

// unfinished returns a lock that must be finished before the request can be answered, or nil.
func (k *Maker) unfinished(v *store.View, request *service.CreateKeys) *store.Lock {
	var checked *store.Run
	for _, label := range request.Labels {
		if l := k.store.LockOn(store.Name{Group: request.Group, Label: label}); l != nil {
			return l
		}
		if s := v.Named(request.Group, label); s != nil && k.store.RunOf(s) != checked && k.store.RunOf(s).Standing() != store.Confirmed {
			checked = k.store.RunOf(s)
			if blockers := k.store.Blockers(checked); len(blockers) > 0 {
				return blockers[0]
			}
		}
	}
	if request.Import != nil {
		return k.lockOnAny(request.Import.Keys)
	}
	return nil
}

// survey begins the answer to a Deal with the key that each label has, and returns the labels that have none.
func (k *Maker) survey(v *store.View, request *service.CreateKeys) (answer wire.RunReply, free []string, _ wire.KeyVerdict, _ error) {
	answer = wire.RunReply{Keys: make([]ident.Key, len(request.Labels)), Revision: k.Copier.Revision()}
	var obstacle error
	for i, label := range request.Labels {
		share := v.Holder(request.Group, label)
		if share == nil {
			free = append(free, label)
			continue
		}
		switch r := k.store.RunOf(share); {
		case k.Gate().Stopped(share.Key()):
			return answer, nil, wire.KeyDenied, service.DisabledLabel(label)
		case k.store.Guessed(share, k.Gate().Stopped):
			return answer, nil, wire.KeyClosed, store.ErrGuessed
		case k.Copier.Withheld(r) != nil:
			return answer, nil, wire.KeyDenied, k.Copier.Withheld(r)
		case !r.OnDisk() && k.store.Err() != nil:
			return answer, nil, wire.KeyFailed, k.store.Err()
		case !r.OnDisk():
			return answer, nil, wire.KeyLater, errors.New("it does not have the keys on disk yet")
		case !k.store.MayShow(r) && obstacle == nil:
			obstacle = k.Copier.WhyUnconfirmed(r)
		}
		answer.Keys[i] = share.Key()
	}
	if len(free) > 0 {
		obstacle = k.Copier.MayMake()
	}
	if obstacle != nil {
		answer.Verdict, answer.Detail = wire.KeyAlone, obstacle.Error()
	}
	return answer, free, wire.KeyDone, nil
}

// vouchParts adds vouchers to an answer that has a key for every label.
func (k *Maker) vouchParts(v *store.View, m *wire.Deal, request *service.CreateKeys, answer wire.RunReply, reply Responder) {
	keys := make([]service.KeyInfo, len(answer.Keys))
	for i, id := range answer.Keys {
		keys[i] = service.KeyInfo{ID: id, Group: request.Group, Label: request.Labels[i]}
	}
	voucher := k.Voucher(v, m.Client, keys)
	if voucher == nil {
		reply(answer)
		return
	}
	k.host.Work(host.Refill, func() {
		for _, part := range m.Parts {
			answer.Vouchers, keys = append(answer.Vouchers, voucher(keys[:part.Labels])), keys[part.Labels:]
		}
	}, func() { reply(answer) })
}
