package handlers

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

const labelPrompt, labelWait = 250 * time.Millisecond, 950 * time.Millisecond

// groupOf is the group that a call means.
func groupOf(who *admission.Caller, given *string) string {
	if given != nil {
		return pb.Label(*given)
	}
	return pb.Group(who.DefaultGroup)
}

// knowsLabel reports whether a request's label can be found without asking the parties.
func knowsLabel(p *admission.Pass, r *pb.SignRequest) bool {
	_, ok := p.Labels.Find(nameOf(p.Caller, r.Group, r.Label))
	return ok
}

func nameOf(who *admission.Caller, group *string, label string) service.FindKey {
	return service.FindKey{Group: groupOf(who, group), Label: pb.Label(label)}
}

// search is one call's labels that the cache lacks. The call has one second from its arrival, and
// signing may take three quarters of that. So a key that is found later than labelPrompt is left
// for the next try, which has it from the cache, while a refusal is good until labelWait.
type search struct {
	who      *admission.Caller
	arrived  time.Time
	known    map[service.FindKey]ident.Key // by the cache, which may forget them meanwhile
	question *question
	answered bool
	late     bool
}

// startSearch waits for as long as the call can afford to before it signs.
func (a *API) startSearch(p *admission.Pass, arrived time.Time, requests ...*pb.SignRequest) *search {
	s := &search{who: p.Caller, arrived: arrived}
	var wanted []service.FindKey
	for _, r := range requests {
		if r.Label == "" || p.Key != nil {
			continue
		}
		name := nameOf(p.Caller, r.Group, r.Label)
		if key, ok := p.Labels.Find(name); ok {
			if s.known == nil {
				s.known = map[service.FindKey]ident.Key{}
			}
			s.known[name] = key
		} else if name.Check() == nil {
			wanted = append(wanted, name)
		}
	}
	if len(wanted) > 0 {
		s.question = a.seek(p, wanted...)
		s.late = !s.await(labelPrompt)
	}
	return s
}

// await reports whether the answer has come, by some time after the call's arrival.
func (s *search) await(within time.Duration) bool {
	if !s.answered {
		timer := time.NewTimer(time.Until(s.arrived.Add(within)))
		defer timer.Stop()
		select {
		case <-s.question.done:
			s.answered = true
		case <-timer.C:
		}
	}
	return s.answered
}

// delays reports whether a request must wait for a late answer, only to learn how it is refused.
func (s *search) delays(r *pb.SignRequest) bool {
	if !s.late || r.Label == "" {
		return false
	}
	name := nameOf(s.who, r.Group, r.Label)
	_, known := s.known[name]
	return !known && name.Check() == nil
}

// key returns the key with a label of one of the search's requests, for the bearer of a gateway's token.
func (s *search) key(p *admission.Pass, group *string, label string) (none ident.Key, _ *refusal.Refusal) {
	if no := checkGroup(group); no != nil {
		return none, no
	}
	if p.Key != nil {
		return none, refusal.Invalid("label", "a client's tags cover the key's ID, so give key; GET /v1/keys?label= finds it")
	}
	name := nameOf(p.Caller, group, label)
	if key, ok := s.known[name]; ok {
		return key, nil
	}
	if no := name.Check(); no != nil {
		return none, refusal.Of(no)
	}
	if !s.await(labelWait) {
		return none, refusal.New(service.Retry, "the parties have not yet said which key has that label")
	}
	q := s.question
	if q.err != nil {
		// Each request gets a refusal of its own, to which its ID and the stamp are added.
		own := *refusal.Of(q.err)
		own.Body = proto.CloneOf(own.Body)
		return none, hintAtGroup(&own, name.Group)
	}
	switch one := q.found[q.index[name]]; {
	case one.Refusal != nil:
		return none, hintAtGroup(refusal.Of(one.Refusal), name.Group)
	case s.late:
		return none, refusal.New(service.Retry, "the label's key was found too late for this try, and is known now")
	default:
		return one.Key.ID, nil
	}
}
