package handlers

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/protocol/service"
)

// This file has the API's methods as they serve jobs.

// oneJob is a call of one job, which has its room.
type oneJob struct {
	api     *API
	pass    *admission.Pass
	gateway *jobs.Gateway
	request jobs.Request
	leave   func()
	finish  func(proto.Message, error) // if it has no goroutine
}

// startJob is StartSign for a job.
func (a *API) startJob(p *admission.Pass, r *pb.SignRequest, finish func(proto.Message, error)) {
	if r.Label != "" && !knowsLabel(p, r) {
		a.crew.Go(func() { // it will wait for the parties
			reply, err := a.signJob(p, r)
			p.Post(func() { finish(reply, err) })
		})
		return
	}
	j, err := a.enterJob(p, r, false, time.Now(), 0)
	if err != nil {
		p.Post(func() { finish(nil, err) })
		return
	}
	j.finish = finish
	j.gateway.Gather(j, a.crew.Add)
}

func (j *oneJob) Job() *jobs.Request { return &j.request }

func (j *oneJob) Answer(result jobs.Result) {
	j.pass.Post(func() {
		if err := j.end(&result); err != nil {
			j.finish(nil, err)
		} else {
			j.finish(j.api.signedJob(&j.request, &result), nil)
		}
	})
}

// enterJob reads a call of one job, whose goroutines have stacks of some size. With byName, it has no key or message.
func (a *API) enterJob(p *admission.Pass, r *pb.SignRequest, byName bool, arrived time.Time, stacks int) (*oneJob, error) {
	j := &oneJob{api: a, pass: p, gateway: a.gatewayOf(p.Caller)}
	no := p.Charge(1)
	if no != nil {
		return nil, a.Stamped(no)
	}
	if byName {
		j.request.Name, no = jobName(p, j.gateway, r, jobOfHeader(p))
	} else {
		j.request, no = a.readJob(p, j.gateway, a.startSearch(p, arrived, r), r, jobOfHeader(p))
	}
	if no != nil {
		return nil, a.Stamped(a.refuseJob(p, &j.request, p.Count(no, 1)))
	}
	if j.leave, no = a.jobRoom.enter(p, 1, stacks); no != nil {
		return nil, a.Stamped(a.refuseJob(p, &j.request, no))
	}
	return j, nil
}

// end returns nil if the caller is to be given the job's outcome.
func (j *oneJob) end(result *jobs.Result) error {
	j.leave()
	if no := j.api.jobRefusal(j.pass, &j.request, result); no != nil {
		return j.api.Stamped(no)
	}
	return nil
}

// serveJob has serve do a call of one job. With byName, it may fill in the key and message.
func (a *API) serveJob(p *admission.Pass, r *pb.SignRequest, byName bool,
	serve func(*jobs.Gateway, time.Time, *jobs.Request) jobs.Result,
) (request jobs.Request, result jobs.Result, _ error) {
	arrived := time.Now()
	j, err := a.enterJob(p, r, byName, arrived, jobCallCost)
	if err != nil {
		return request, result, err
	}
	result = serve(j.gateway, arrived, &j.request)
	return j.request, result, j.end(&result)
}

func (a *API) signJob(p *admission.Pass, r *pb.SignRequest) (*pb.SignResponse, error) {
	request, result, err := a.serveJob(p, r, false, func(g *jobs.Gateway, arrived time.Time, request *jobs.Request) jobs.Result {
		return g.Sign(arrived, []jobs.Request{*request})[0]
	})
	if err != nil {
		return nil, err
	}
	return a.signedJob(&request, &result), nil
}

func (a *API) signedJob(request *jobs.Request, result *jobs.Result) *pb.SignResponse {
	return &pb.SignResponse{
		Job: &request.Name, RequestId: result.RequestID, Signature: result.Signature, Stamp: a.stamp(),
		Key: request.Key.String(), DerivedKey: a.derivedKeyOfJob(request),
	}
}

// signWithJobs is SignRows for a batch that has jobs. Any other requests in it are signed meanwhile.
func (a *API) signWithJobs(ctx context.Context, r *pb.SignBatchRequest, unreadable Faults) (*pb.SignBatchResponse, error) {
	p := admission.PassOf(ctx)
	if p.Tagger == nil { // no credential covers a job
		return nil, a.Stamped(noJobStore(p))
	}
	var named, others part
	for i, request := range r.Requests {
		if isJob(request) {
			named.add(i, request, unreadable[i])
		} else {
			others.add(i, request, unreadable[i])
		}
	}
	leave, no := a.jobRoom.enter(p, len(named.places), jobCallCost)
	if no != nil {
		return nil, a.Stamped(no)
	}
	defer leave()
	results := make([]*pb.SignResult, len(r.Requests))
	var meanwhile sync.WaitGroup
	if len(others.places) > 0 {
		meanwhile.Go(func() { a.signOthers(ctx, &others, results) })
	}
	ended := a.signJobs(p, &named, results)
	meanwhile.Wait()
	if no := storeFailedAll(ended); no != nil && len(ended) == len(results) {
		return nil, a.Stamped(refusal.Of(no))
	}
	return &pb.SignBatchResponse{Results: results, Stamp: a.stamp()}, nil
}

// storeFailedAll is the refusal for a whole batch, if its store failed every job. A balancer looks only at the status.
func storeFailedAll(results []jobs.Result) *service.Refusal {
	if len(results) == 0 || slices.ContainsFunc(results, func(r jobs.Result) bool { return !r.FromStore }) {
		return nil
	}
	return results[0].Refusal
}

// part is some requests of a batch.
type part struct {
	places     []int // in the batch
	requests   []*pb.SignRequest
	unreadable Faults
}

func (s *part) add(place int, r *pb.SignRequest, unreadable *refusal.Refusal) {
	if s.unreadable == nil {
		s.unreadable = Faults{}
	}
	if unreadable != nil {
		s.unreadable[len(s.places)] = unreadable
	}
	s.places = append(s.places, place)
	s.requests = append(s.requests, r)
}

func (a *API) signOthers(ctx context.Context, others *part, results []*pb.SignResult) {
	reply, err := a.signIDs(ctx, &pb.SignBatchRequest{Requests: others.requests}, others.unreadable)
	for i, place := range others.places {
		if err != nil {
			results[place] = &pb.SignResult{RequestId: others.requests[i].GetRequestId(), Refusal: refusal.Of(err).Body}
		} else {
			results[place] = reply.Results[i]
		}
	}
}

func (a *API) signJobs(p *admission.Pass, named *part, results []*pb.SignResult) (ended []jobs.Result) {
	arrived := time.Now()
	g := a.gatewayOf(p.Caller)
	labels := a.startSearch(p, arrived, named.requests...)
	requests := make([]jobs.Request, 0, len(named.requests))
	replies := make([]*pb.SignResult, 0, len(named.requests))
	read := func(i int) {
		reply := &pb.SignResult{Job: named.requests[i].Job}
		results[named.places[i]] = reply
		request, no := a.readJob(p, g, labels, named.requests[i], nil)
		no = cmp.Or(named.unreadable[i], no)
		if no != nil {
			reply.Refusal = a.refuseJob(p, &request, p.Count(no, 1)).Body
			return
		}
		requests = append(requests, request)
		replies = append(replies, reply)
	}
	var delayed []int // they wait only to learn how they are refused, and hold up no other
	for i, r := range named.requests {
		if labels.delays(r) {
			delayed = append(delayed, i)
		} else {
			read(i)
		}
	}
	if len(requests) > 0 {
		ended = g.Sign(arrived, requests)
		for i, result := range ended {
			a.fillResult(p, replies[i], &requests[i], &result)
		}
	}
	for _, i := range delayed {
		read(i)
	}
	return ended
}

func (a *API) fillResult(p *admission.Pass, reply *pb.SignResult, request *jobs.Request, result *jobs.Result) {
	if no := a.jobRefusal(p, request, result); no != nil {
		reply.Refusal = no.Body
		return
	}
	reply.RequestId = result.RequestID
	reply.Signature = result.Signature
	reply.Key = request.Key.String()
	reply.DerivedKey = a.derivedKeyOfJob(request)
}

func (a *API) cancelJob(p *admission.Pass, r *pb.SignRequest) (*pb.CancelResponse, error) {
	request, result, err := a.serveJob(p, r, false, func(g *jobs.Gateway, arrived time.Time, request *jobs.Request) jobs.Result {
		return g.Cancel(arrived, *request)
	})
	if err != nil {
		return nil, err
	}
	reply := &pb.CancelResponse{
		Job: &request.Name, Outcome: string(result.Outcome), RequestId: result.RequestID, Signature: result.Signature,
		Stamp: a.stamp(), Key: request.Key.String(),
	}
	if result.Outcome == job.Signed {
		reply.DerivedKey = a.derivedKeyOfJob(&request)
	}
	return reply, nil
}

func (a *API) lookUpJob(p *admission.Pass, r *pb.SignRequest) (*pb.LookupResponse, error) {
	byName := r.Key == "" && r.Label == "" && r.Group == nil && r.Path == nil && r.Message == nil && r.MessageHex == nil
	request, result, err := a.serveJob(p, r, byName, func(g *jobs.Gateway, arrived time.Time, request *jobs.Request) jobs.Result {
		if !byName {
			result, _ := g.Lookup(arrived, request.Name, &request.Content)
			return result
		}
		result, signer := g.Lookup(arrived, request.Name, nil)
		request.Key = signer.ID
		request.Path = signer.Path
		return result
	})
	if err != nil {
		return nil, err
	}
	return &pb.LookupResponse{
		Job: &request.Name, RequestId: result.RequestID, Signature: result.Signature, Stamp: a.stamp(),
		Key: request.Key.String(), Path: request.Path, Message: request.Message, DerivedKey: a.derivedKeyOfJob(&request),
	}, nil
}

// jobRefusal is nil if the caller is to be given the job's outcome.
func (a *API) jobRefusal(p *admission.Pass, request *jobs.Request, result *jobs.Result) *refusal.Refusal {
	p.Answered(admission.Request{Job: request.Name, Refusal: result.Refusal, Began: result.Began, Times: result.Times}, result.Signature != nil)
	switch {
	case result.Refusal == nil:
		if result.Signature != nil {
			p.GotSignature()
		}
		return nil
	case result.FromParties:
		return a.refuseJob(p, request, refusal.Of(result.Refusal))
	}
	return a.refuseJob(p, request, p.Count(refusal.Of(result.Refusal), 1))
}

// refuseJob names the job in a refusal, and logs that.
func (a *API) refuseJob(p *admission.Pass, request *jobs.Request, no *refusal.Refusal) *refusal.Refusal {
	no.Body.Job = request.Name
	a.refusals.note(p.Caller, &service.Call{Key: request.Key}, "", no.Body)
	return no
}

func (a *API) derivedKeyOfJob(r *jobs.Request) *string {
	if r.Path == "" {
		return nil
	}
	return a.derivedKeyOf(&service.Call{Key: r.Key, Path: r.Path})
}
