package handlers

import (
	"errors"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
)

// isJob is also true of a request that has lost its job, and must not be signed under a new ID.
func isJob(r *pb.SignRequest) bool { return r.Job != nil || r.JobSpace != "" }

// isOneJob is isJob for a call of one request, whose Idempotency-Key may name the job.
func isOneJob(p *admission.Pass, r *pb.SignRequest) bool {
	return isJob(r) || r.RequestId == nil && jobOfHeader(p) != nil
}

// jobOfHeader is an Idempotency-Key that has no stamp, nor the remains of one, if the caller has jobs.
func jobOfHeader(p *admission.Pass) *string {
	if p.IdempotencyKey == nil || p.Namespace == "" {
		return nil
	}
	text, no := idOfHeader(*p.IdempotencyKey)
	_, err := ident.ParseRequestID(text)
	if no != nil || text == "" || !errors.Is(err, ident.ErrNoStamp) || hasStrayStamp(text) {
		return nil
	}
	return &text
}

func noJobStore(p *admission.Pass) *refusal.Refusal {
	if p.Tagger == nil {
		return refusal.Invalid("job", "jobs are kept by a gateway, so they need a gateway's token; otherwise use request IDs")
	}
	return refusal.Invalid("job", "this gateway has no job store; run `oncesig jobs init`, and set [jobs] and namespace in its configuration")
}

// checkJobSpace refuses a caller that has no jobs here, or not those of the space that it gives.
func checkJobSpace(p *admission.Pass, g *jobs.Gateway, space string) *refusal.Refusal {
	switch {
	case g == nil && space != "" && p.Tagger != nil: // another gateway may have it
		return refusal.New(service.WrongJobSpace, noJobStore(p).Body.Message)
	case g == nil:
		return noJobStore(p)
	case space != "" && space != g.Space():
		return refusal.New(service.WrongJobSpace, "this gateway has another job store or namespace than job_space names")
	}
	return nil
}

// readJob returns the job's name even with a refusal, if that is well formed. g is nil if the caller has no jobs.
func (a *API) readJob(p *admission.Pass, g *jobs.Gateway, labels *search, r *pb.SignRequest, header *string) (request jobs.Request, no *refusal.Refusal) {
	request.Name, no = jobName(p, g, r, header)
	if no != nil {
		return request, no
	}
	var err error
	if request.Approval, err = approval.ReadOfJob(a.manifest.Load().Manifest, request.Name, r.Approval); err != nil {
		return request, refusal.Invalid("approval", "%v", err)
	}
	in, no := a.callOf(p, labels, service.Match, r, nil) // which makes no request ID
	if no != nil {
		return request, no
	}
	var call service.Call
	no = a.setMessage(&call, in)
	request.Content = job.Content{Binding: a.binding, Key: call.Key, Path: call.Path, Message: call.Message}
	return request, no
}

func jobName(p *admission.Pass, g *jobs.Gateway, r *pb.SignRequest, header *string) (string, *refusal.Refusal) {
	name := r.GetJob()
	if r.Job == nil && r.RequestId == nil && header != nil {
		name = *header
	}
	if r.Job == nil && name == "" {
		return "", refusal.Invalid("job", "missing; job_space goes only with a job")
	}
	if err := ident.CheckNewName(name); err != nil {
		return "", refusal.Invalid("job", "%v", err)
	}
	if no := checkJobSpace(p, g, r.JobSpace); no != nil {
		return name, no
	}
	_, notID := ident.ParseRequestID(name)
	switch {
	case r.RequestId != nil:
		return name, refusal.Invalid("job", "give this or request_id, not both")
	case notID == nil:
		return name, refusal.Invalid("job", "this is a request ID, and as a job it could be signed a second time; send it as request_id")
	case len(r.Tags) > 0:
		return name, refusal.Invalid("tags", "omit them with a bearer token")
	}
	return name, nil
}
