package handlers

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"strings"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
)

// ListJobs implements pb.SignerServer.
func (a *API) ListJobs(ctx context.Context, r *pb.ListJobsRequest) (*pb.ListJobsResponse, error) {
	p := admission.PassOf(ctx)
	g := a.gatewayOf(p.Caller)
	if no := cmp.Or(p.Charge(1), checkJobSpace(p, g, r.JobSpace)); no != nil {
		return nil, no
	}
	span, no := a.spanOf(p, r)
	if no != nil {
		return nil, no
	}
	leave, no := a.jobRoom.enter(p, 1, jobCallCost+span.Limit*jobCost)
	if no != nil {
		return nil, no
	}
	defer leave()
	endTurn, no := p.Turn(pb.Signer_ListJobs_FullMethodName)
	if no != nil {
		return nil, no
	}
	defer endTurn()
	listed, next, why := g.List(time.Now(), span)
	if why != nil {
		return nil, refusal.Of(why)
	}
	reply := &pb.ListJobsResponse{Jobs: a.listedJobs(listed)}
	if next != nil {
		reply.Next = base64.RawURLEncoding.EncodeToString(append(binary.BigEndian.AppendUint64(nil, uint64(next.Ended)), next.Name...))
	}
	return reply, nil
}

func (a *API) listedJobs(listed []jobs.Listed) []*pb.ListedJob {
	all, derived := make([]*pb.ListedJob, len(listed)), map[service.GetKey]*string{}
	for i, l := range listed {
		out := &pb.ListedJob{Outcome: pb.OutcomeDenied, Ended: time.UnixMicro(l.Position.Ended).UTC().Format("2006-01-02T15:04:05.000000Z")}
		if all[i] = out; ident.CheckName(l.Name) == nil { // it is not named after its content
			out.Job = l.Name
		}
		if l.Damaged {
			out.Outcome = pb.OutcomeDamaged
		}
		if l.Row == nil {
			continue
		}
		signer := service.GetKey{ID: l.Key, Path: l.Path}
		if derived[signer] == nil {
			derived[signer] = a.derivedKeyOf(&service.Call{Key: l.Key, Path: l.Path})
		}
		out.Outcome, out.Key, out.Path, out.DerivedKey, out.Digest = string(l.Outcome()), l.Key.String(), l.Path, derived[signer], l.Digest[:]
		if l.Outcome() == job.Signed {
			out.RequestId, out.Signature = l.ID, l.End
		}
	}
	return all
}

// spanOf reads a listing's request. A filter that is empty is refused, since without it others' jobs would pass for one customer's.
func (a *API) spanOf(p *admission.Pass, r *pb.ListJobsRequest) (span store.Span, _ *refusal.Refusal) {
	if span.Limit = int(cmp.Or(r.Limit, service.DefaultPage)); span.Limit < 0 || span.Limit > pb.MaxListedJobs {
		return span, refusal.Invalid("limit", "a page has 1 to %d jobs", pb.MaxListedJobs)
	}
	span.Until = store.EndOfTime
	no := cmp.Or(readTime(&span.After.Ended, "since", r.Since), readTime(&span.Until, "until", r.Until))
	if no == nil && r.Since != nil && span.Until <= span.After.Ended {
		no = refusal.Invalid("until", "must be later than since; a date stands for the start of that day")
	}
	if no = cmp.Or(no, readCursor(&span.After, r.Cursor)); no != nil {
		return span, no
	}
	if span.Path, no = a.pathOf(r.Path); no != nil {
		return span, no
	}
	span.Key, no = a.listedKey(p, r)
	return span, no
}

func (a *API) listedKey(p *admission.Pass, r *pb.ListJobsRequest) (*ident.Key, *refusal.Refusal) {
	switch {
	case r.Key != nil && r.Label != nil:
		return nil, refusal.Invalid("label", "give this or key, not both")
	case r.Label != nil && *r.Label == "":
		return nil, unset("label", "list every key's jobs")
	case r.Label != nil:
		key, no := a.startSearch(p, time.Now(), &pb.SignRequest{Label: *r.Label, Group: r.Group}).key(p, r.Group, *r.Label)
		return &key, no
	case r.Group != nil:
		return nil, refusal.Invalid("group", "goes only with label")
	case r.Key != nil:
		key, err := ident.ParseKey(*r.Key)
		if err != nil {
			return nil, refusal.Invalid("key", "%v", err)
		}
		return &key, nil
	case r.Path != nil:
		return nil, refusal.Invalid("path", "goes only with key or label")
	}
	return nil, nil
}

func readTime(micros *int64, field string, text *string) *refusal.Refusal {
	if text == nil {
		return nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if at, err := time.Parse(layout, strings.ToUpper(*text)); err == nil {
			*micros = min(max(at.Add(time.Microsecond-1).UnixMicro(), 0), store.EndOfTime)
			return nil
		}
	}
	return refusal.Invalid(field, "must be as 2027-01-31 or 2027-01-31T14:05:00Z; in a URL's query, write a plus sign as %%2B")
}

// readCursor moves the start of a span forward.
func readCursor(after *store.Position, cursor string) *refusal.Refusal {
	if cursor == "" {
		return nil
	}
	place, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil || len(place) <= 8 || len(place) > 8+ident.MaxName || binary.BigEndian.Uint64(place) > store.EndOfTime {
		return refusal.Invalid("cursor", "must be the value of next in the page before")
	}
	if ended := int64(binary.BigEndian.Uint64(place)); ended >= after.Ended {
		*after = store.Position{Ended: ended, Name: string(place[8:])}
	}
	return nil
}
