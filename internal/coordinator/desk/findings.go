package desk

import (
	"cmp"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

var (
	errForbidden = &service.Refusal{Code: service.Denied, Message: service.WhyForbidden}
	errDisabled  = &service.Refusal{Code: service.Denied, Message: service.WhyDisabled}
	errFrozen    = &service.Refusal{Code: service.Denied, Message: service.WhyFrozen}
	errUnchecked = &service.Refusal{Code: service.Retry, Message: "the parties cannot tell yet, or do not agree, whether this key is frozen"}
)

// FindAll looks up many keys with one question.
func (d *Desk) FindAll(r service.FindKeys, a service.Approval, done func([]service.Finding, *service.Refusal)) {
	if refusal := r.Check(); refusal != nil {
		done(nil, refusal)
		return
	}
	p := new(poll)
	p = d.ask(wire.QueryFindAll, codec.Append(nil, r.Fields), a, func(answers []*wire.KeyAnswer, _ bool, refusal *service.Refusal) {
		if refusal != nil {
			done(nil, refusal)
			return
		}
		answers = slices.DeleteFunc(answers, func(a *wire.KeyAnswer) bool { return len(a.Keys) != r.Len() || len(a.Each) != r.Len() })
		found := make([]service.Finding, r.Len())
		undecided := p.explain(refuse(service.Retry, "the parties cannot tell yet, or do not agree, which key that is"))
		for i := range found {
			found[i] = cmp.Or(d.tally(answers, r, i), service.Finding{Refusal: undecided})
			found[i].Supervised = slices.ContainsFunc(answers, func(a *wire.KeyAnswer) bool { return slices.Contains(a.Supervised, uint16(i)) })
		}
		done(found, nil)
	})
}

// tally judges the i-th key of the answers by itself, so that one which is being made holds up no other.
// It returns zero if they do not decide.
func (d *Desk) tally(answers []*wire.KeyAnswer, r service.FindKeys, i int) service.Finding {
	count := func(key wire.KeyEntry, verdicts ...wire.KeyVerdict) (n int) {
		for _, a := range answers {
			if a.Keys[i] == key && slices.Contains(verdicts, a.Each[i]) {
				n++
			}
		}
		return n
	}
	var none wire.KeyEntry
	t, named := d.cluster.Threshold, i < len(r.Names)
	spare := d.cluster.Parties - t // with more against it, no lane signs
	against := count(none, wire.KeyDenied, wire.KeyDisabled)
	switch absent := count(none, wire.KeyDone) >= t; {
	case against > spare && named:
		return service.Finding{Refusal: denied()}
	case count(none, wire.KeyDisabled) > spare:
		return service.Finding{Refusal: errDisabled}
	case against > spare:
		return service.Finding{Refusal: errForbidden}
	case absent && named:
		return service.Finding{Refusal: cmp.Or(d.Doubt(), unlabelled(r.Names[i]))}
	case absent:
		return service.Finding{Refusal: cmp.Or(d.Doubt(), unknown(r.Readable[i-len(r.Names)]))}
	}
	for _, a := range answers {
		switch key := a.Keys[i]; {
		case key == none || count(key, wire.KeyDone, wire.KeyFrozen, wire.KeyUnchecked) < t:
		case count(key, wire.KeyDone) >= t:
			return service.Finding{Key: service.KeyInfo(key)}
		case against+count(key, wire.KeyFrozen) > spare:
			return service.Finding{Key: service.KeyInfo(key), Unsignable: errFrozen}
		default:
			return service.Finding{Key: service.KeyInfo(key), Unsignable: errUnchecked}
		}
	}
	return service.Finding{}
}
