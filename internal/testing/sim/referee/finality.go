package referee

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// told is the final refusals that honest coordinators have given for an ID. No
// pause, cut or crash may lead to an answer that takes one of them back (rule 31).
type told struct {
	unsigned  *service.Refusal // never_signed or cancelled
	unknown   bool
	dropped   bool
	conflicts []request
}

// noteFinal remembers a refusal, and holds it against those that were given before its call was made.
func (r *Referee) noteFinal(a *Asked, h *history) {
	call := a.call
	switch call.Refusal.Code {
	case service.NeverSigned, service.Cancelled, service.NotFound:
		// Each takes t open seats, which only copies of as many parties could have hidden.
		if a.told.unknown && r.Threat.Broken == 0 && r.Threat.Tampered.Len() < r.cluster.Threshold {
			r.fault(ErrTakenBack, "%q got %s after outcome_unknown", call.ID.Name, call.Refusal.Code)
		}
		if call.Refusal.Code != service.NotFound {
			h.unsigned = call.Refusal
		}
	case service.OutcomeUnknown:
		h.unknown = true
	case service.MessageDropped:
		h.dropped = true
	case service.Conflict:
		h.conflicts = append(h.conflicts, requestOf(call))
	default:
	}
}

// checkGiven holds a signature that a call is answered with against the refusals so far.
func (r *Referee) checkGiven(a *Asked, h *history) {
	call := a.call
	hidden := r.Threat.Tampered != 0 // a host may have kept a disk or a fork out of sight
	switch {
	case r.Threat.Broken != 0:
	case h.unsigned != nil:
		r.fault(ErrTakenBack, "%q has a signature after %s", call.ID.Name, h.unsigned.Code)
	case slices.Contains(h.conflicts, requestOf(call)) && !h.spoilt:
		r.fault(ErrTakenBack, "%q has a signature after id_conflict", call.ID.Name)
	case h.unknown && !hidden:
		r.fault(ErrTakenBack, "%q has a signature after outcome_unknown", call.ID.Name)
	case a.told.dropped && call.Op == service.Lookup && !hidden && !h.spoilt:
		r.fault(ErrTakenBack, "%q has its message after message_dropped", call.ID.Name)
	}
}

// checkMade holds an attempt whose last share has just been released against the refusals so far.
func (r *Referee) checkMade(h *history, members ident.PartySet, name string) {
	switch {
	case r.Threat.Broken != 0:
	case h.unsigned != nil:
		r.fault(ErrTakenBack, "%q was signed after %s", name, h.unsigned.Code)
	case h.unknown && !r.Threat.Tampered.Covers(members):
		r.fault(ErrTakenBack, "%q was signed after outcome_unknown", name)
	}
}
