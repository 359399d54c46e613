package referee

import (
	"crypto/sha256"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

// Patience is how long a call may wait for its answer, by its coordinator's clock.
const Patience = time.Second

// unwritten is how long a signer may hold a result that is not yet on its disk.
const unwritten = time.Second

// history is what clients have asked and been told about one ID.
type history struct {
	requests  []tagged // all different
	shared    *request // the last that an honest party has released a share for
	signed    bool
	request   request
	signature [64]byte
	cancelled bool // a client has asked for that

	signers  []release
	complete int            // how many attempts have had every share released
	closed   ident.PartySet // have said that they have no seat and no result
	told
	holders
	votes
	spoilt bool // a dishonest coordinator has worked on it, and may have had the parties store an invalid result
}

// tagged is a request that a client has approved, or has only cancelled.
type tagged struct {
	request
	approved bool
}

// find returns nil if no client has tagged the request.
func (h *history) find(req request) *tagged {
	for i := range h.requests {
		if h.requests[i].request == req {
			return &h.requests[i]
		}
	}
	return nil
}

func (h *history) mention(req request) *tagged {
	if h.find(req) == nil {
		h.requests = append(h.requests, tagged{request: req})
	}
	return h.find(req)
}

func (h *history) approves(req request) bool {
	t := h.find(req)
	return t != nil && t.approved
}

// release is who released a share, and when.
type release struct {
	ident.Peer
	at time.Duration
	of attempt
}

type attempt struct {
	coordinator ident.Peer
	ticket      wire.Ticket
}

// share notes a release. The last of an attempt makes a signature, whether or not anyone is given it.
func (r *Referee) share(h *history, s release, name string) {
	if h.unsigned != nil && !r.Threat.Broken.Has(s.Party) && r.Threat.Broken.Len() < r.cluster.Threshold {
		r.fault(ErrTakenBack, "party %d released a share for %q after %s", s.Party, name, h.unsigned.Code)
	}
	h.signers = append(h.signers, s)
	var members ident.PartySet
	for _, signer := range h.signers {
		if signer.of == s.of {
			members = members.With(signer.Party)
		}
	}
	if members.Len() < r.cluster.Threshold {
		return
	}
	h.complete++
	r.checkMade(h, members, name)
}

// Asked is a call that a coordinator has been given.
type Asked struct {
	call     *service.Call
	answered bool
	// wasSigned means that a client held the ID's signature before this call.
	wasSigned bool
	released  []release // before this call
	before    holders
	told      told
}

func requestOf(call *service.Call) request {
	return request{name{call.ID.Stamp.Panel, call.ID.Name}, call.Key, call.Path, sha256.Sum256(call.Message)}
}

func (r *Referee) historyOf(id ident.RequestID) *history {
	n := name{id.Stamp.Panel, id.Name}
	h := r.history[n]
	if h == nil {
		h = &history{}
		r.history[n] = h
	}
	return h
}

// Approve notes that a client has tagged a request to sign.
func (r *Referee) Approve(call *service.Call) {
	r.historyOf(call.ID).mention(requestOf(call)).approved = true
}

// Cancel notes that a client has tagged a request to cancel, which binds the ID as one to sign does.
func (r *Referee) Cancel(call *service.Call) {
	h := r.historyOf(call.ID)
	h.cancelled = true
	h.mention(requestOf(call))
}

// Ask notes that a coordinator is being given a call.
func (r *Referee) Ask(call *service.Call) *Asked {
	h := r.historyOf(call.ID)
	return &Asked{call: call, wasSigned: h.signed, released: h.signers, before: h.holders, told: h.told}
}

// Overdue notes that an undisturbed coordinator has had the call for longer than Patience.
func (r *Referee) Overdue(a *Asked) {
	if !a.answered {
		r.fault(ErrAnswers, "%q has no answer", a.call.ID.Name)
	}
}

// Answer judges what an honest coordinator has answered.
func (r *Referee) Answer(a *Asked) {
	call := a.call
	if a.answered {
		r.fault(ErrAnswers, "%q was answered twice", call.ID.Name)
	}
	a.answered = true
	if call.Refusal != nil {
		r.refused(a)
		return
	}
	req, h := requestOf(call), r.historyOf(call.ID)
	r.checkGiven(a, h)
	if h.signed && h.request == req && h.signature == call.Signature {
		return
	}
	switch {
	case !r.valid(call):
		r.fault(ErrInvalid, "for %q", call.ID.Name)
	case r.Threat.Broken != 0:
	case !h.approves(req):
		r.fault(ErrUnapproved, "%q returned a signature of %q", call.ID.Name, call.Message)
	case h.signed && h.request != req:
		r.fault(ErrTwoMessages, "%q returned signatures of two", call.ID.Name)
	case h.signed && !r.Threat.Dishonest:
		r.fault(ErrTwoSignatures, "%q", call.ID.Name)
	}
	h.signed, h.request, h.signature = true, req, call.Signature
}

func (r *Referee) valid(call *service.Call) bool {
	return solver.Verify(r.binding, call.Key, call.Path, call.Message, call.Signature[:])
}

// refused checks the refusals that tell a caller to give up. Hosts may cost time,
// but they cannot make one of these untrue. Nor can a dishonest coordinator, at another.
// Broken parties can make those untrue that the threat model lists.
func (r *Referee) refused(a *Asked) {
	call := a.call
	h, reads := r.historyOf(call.ID), call.Op == service.Lookup || call.Op == service.Match
	if r.Threat.Broken.Len() >= r.cluster.Threshold || !reads && h.find(requestOf(call)) == nil {
		return
	}
	r.noteFinal(a, h)
	var untrue bool
	sound, kept := r.Threat.Broken == 0, !h.spoilt && r.whole(a.before) != 0
	witnessed := a.wasSigned && kept || r.keepsShare(h, a.released)
	switch call.Refusal.Code {
	case service.Retry:
	case service.OutcomeUnknown:
		// Nothing that a liar sends is seen.
		untrue = kept || h.closed|r.Threat.Broken != r.cluster.Everyone()
	case service.Conflict:
		others := len(h.requests)
		if h.find(requestOf(call)) != nil {
			others--
		}
		// Broken parties can give it while the sound ones that have the signature are out of reach.
		shown := kept && r.whole(a.before)&r.Threat.Reached != 0
		untrue = (others == 0 || call.Op == service.Lookup && len(h.requests) < 2) && (sound || shown)
	case service.Denied:
		// Broken parties must be most of those that are up, which one alone never is.
		others := r.Threat.Well &^ r.Threat.Broken
		untrue = !r.Threat.Denying && r.Threat.Broken.Len() <= max(1, others.Len())
	case service.MessageNeeded:
		shared := h.shared != nil
		untrue = call.Op != service.Lookup || sound && !h.spoilt && (!shared || r.vouched(a.before))
	case service.MessageDropped:
		// Only the members of the lane keep the message, and no disk here is short of room.
		untrue = call.Op != service.Lookup || sound && !h.spoilt && (!h.signed || !r.forgotten(h))
	// Broken signers can deny their shares in these three, once no sound party knows better.
	case service.Cancelled:
		untrue = call.Op != service.Sign || !h.cancelled || witnessed || sound && (h.signed || h.complete > 0)
	case service.NotFound:
		untrue = !reads || witnessed || sound && a.wasSigned
	case service.NeverSigned:
		untrue = call.Op != service.Cancel || witnessed || sound && (h.signed || h.complete > 0)
	case service.UnknownKey:
		// Nobody can tell a key that never was from one that every party in reach has lost, or hides.
		keyless := r.Threat.Tampered | r.Threat.Broken
		untrue = keyless.Len() < r.cluster.Threshold || keyless|r.Threat.Lost != r.cluster.Everyone()
	default:
		untrue = true
	}
	if untrue {
		r.fault(ErrFalseRefusal, "%q: %v", call.ID.Name, call.Refusal)
	}
}

// keepsShare reports whether a sound process that made one of the releases still has its seat.
func (r *Referee) keepsShare(h *history, released []release) bool {
	return slices.ContainsFunc(released, func(s release) bool {
		_, ended := r.ended[s.Peer]
		return !ended && !(r.Threat.Broken | h.closed).Has(s.Party)
	})
}

// DamageMessages notes that a file of signed messages has been damaged under a running process.
func (r *Referee) DamageMessages(under ident.Peer) { r.damaged[under] = r.Now() }

// illegible reports whether a release's message may be in a damaged file. A later process writes to other files.
func (r *Referee) illegible(s release) bool {
	for under, at := range r.damaged {
		if under == s.Peer || under.Party == s.Party && s.at <= at {
			return true
		}
	}
	return false
}

// forgotten reports whether every process that released a share for an ID ended before it had to have written the result,
// or has been started on a copy from just then, or has had its messages damaged.
func (r *Referee) forgotten(h *history) bool {
	for _, signer := range h.signers {
		justThen := func(at time.Duration) bool { return at >= signer.at && at-signer.at <= unwritten }
		if r.illegible(signer) || slices.ContainsFunc(r.rewinds[signer.Party], justThen) {
			continue
		}
		if end, ended := r.ended[signer.Peer]; !ended || end-signer.at > unwritten {
			return false
		}
	}
	return len(h.signers) >= r.cluster.Threshold
}
