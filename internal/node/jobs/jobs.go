// Package jobs signs under callers' own names, at a gateway (rule 34). A new job takes this path:
//
//  1. If there is room, and the parties have just accepted the client, the store binds its name to its content and a request ID.
//  2. The parties witness that, and some transaction finds all that they have witnessed (rule 40). They then sign the ID.
//  3. The store takes the signature.
//  4. That is witnessed in the same way.
//  5. The caller gets what the store holds, which may be another worker's.
//
// Package job decides each step, and the detours. This one takes the steps, for many jobs at once.
package jobs

import (
	"context"
	"encoding/base64"
	"errors"
	"time"

	"keelway.example/oncesig/internal/base/gather"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/caller/job/rights"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
)

// answerWithin leaves a refusal time to reach a distant caller within a second.
const answerWithin = 880 * time.Millisecond

// underWayFor is the longest from a call's making an ID until it has stored the signature.
const underWayFor = 2 * answerWithin

// Parties is the cluster, in the name of one client. It is safe for concurrent use.
type Parties interface {
	// Stamp is the stamp for new request IDs, if one is open.
	Stamp() (ident.Stamp, bool)
	// Outage is how long a cell has been unable to sign, or zero if it can.
	Outage(cell ident.Cell) time.Duration
	// Floor is [service.Outlook.Floor].
	Floor() time.Duration
	// Submit adds the client and its tags to the calls, and starts them.
	Submit(calls []*service.Call)
	// FindAll asks the parties a fresh question.
	FindAll(ctx context.Context, r service.FindKeys) ([]service.Finding, error)
}

// Store is a [store.Store] and its [witness.Witness].
type Store interface {
	Show(ctx context.Context) (found <-chan struct{}, _ error)
	Refresh(ctx context.Context) error
	Swap(ctx context.Context, namespace string, writes []store.Write) ([]store.Row, error)
	Verify(ctx context.Context, namespace string) error
	List(ctx context.Context, namespace string, span store.Span) (store.Page, error)
	Space(namespace string) string
	Failing() error
}

// Request is a job's name, and what it signs.
type Request struct {
	Name string
	job.Content
	Approval approval.OfJob

	word *service.Finding // the parties' on its key, if this call has had that
}

// ByContent is the job that is named after its content. No caller's own name has a control character, so none can take its place.
func ByContent(c job.Content) Request {
	digest := c.Digest()
	return Request{Name: store.ContentMark + base64.RawURLEncoding.EncodeToString(digest[:]), Content: c}
}

// Result is a job's outcome, or a refusal. A refusal is never in doubt.
type Result struct {
	Outcome   job.Outcome
	Signature []byte // if the outcome is job.Signed
	RequestID string // under which that was made
	Refusal   *service.Refusal
	// FromParties means that the refusal is a request's, which the coordinator has counted.
	FromParties bool
	// FromStore means that the store failed, so that another gateway may do better.
	FromStore bool
	// Times is where the job's time went, from Began.
	Began time.Time
	Times service.Times
}

// Gateway serves one client's jobs in one namespace. It is safe for concurrent use.
// Its methods return within a second of when their call arrived.
type Gateway struct {
	store     Store
	namespace string
	space     string
	parties   Parties
	standing  standing
	rights    *rights.Asker
	singles   singles
	window    window
	late      lateVerdicts
}

// New returns a gateway, which holds nothing that needs closing.
func New(s Store, namespace string, parties Parties) *Gateway {
	g := &Gateway{store: s, namespace: namespace, space: s.Space(namespace), parties: parties, rights: rights.NewAsker(parties.FindAll, answerWithin)}
	g.window = window{begin: g.begin, floor: parties.Floor, born: time.Now()}
	return g
}

// Space names the database and the namespace.
func (g *Gateway) Space() string { return g.space }

// Sign returns each job's one signature, or its refusal. Nobody may change the requests afterwards.
func (g *Gateway) Sign(arrived time.Time, requests []Request) []Result {
	return g.run(arrived, job.ToSign, requests)
}

// Cancel stops a job from being given a signature, unless it has one, and returns its outcome.
func (g *Gateway) Cancel(arrived time.Time, r Request) Result {
	ctx, cancel := context.WithDeadline(context.Background(), arrived.Add(answerWithin))
	defer cancel()
	// The store would close the job for a client that the parties have revoked.
	found, _ := g.consult(ctx, service.GetKey{ID: r.Key, Path: r.Path})
	if r.word = &found[0]; r.word.Refusal != nil {
		return Result{Refusal: r.word.Refusal, Began: time.Now()}
	}
	return g.run(arrived, job.ToWithdraw, []Request{r})[0]
}

// Lookup returns a job's signature, and the key that made it. It writes and signs nothing.
// If content is given, the job must have it.
func (g *Gateway) Lookup(arrived time.Time, name string, content *job.Content) (result Result, _ service.GetKey) {
	ctx, cancel := context.WithDeadline(context.Background(), arrived.Add(answerWithin))
	defer cancel()
	began := time.Now()
	watch := stopwatch{stage: service.Storing, since: began}
	defer func() { result.Began, result.Times = began, watch.lap(time.Now(), nil, service.Replying) }()
	rows, no := g.read(ctx, name)
	if no != nil {
		return Result{Refusal: no}, service.GetKey{}
	}
	watch.lap(time.Now(), nil, service.Asking)
	row, give := &rows[0], g.settle(ctx, func() {})
	key := service.GetKey{ID: row.Key, Path: row.Path}
	if content != nil {
		key = service.GetKey{ID: content.Key, Path: content.Path}
	}
	var word service.Finding
	if row.ID == "" && content == nil {
		_, word.Refusal = g.consult(ctx)
	} else {
		words, _ := g.consult(ctx, key)
		word = words[0]
	}
	if word.Refusal != nil {
		return Result{Refusal: word.Refusal}, service.GetKey{}
	}
	watch.lap(time.Now(), nil, service.Witnessing)
	if result = give(found(row, content, word.Unsignable)); result.Refusal != nil {
		key = service.GetKey{}
	}
	return result, key
}

func found(row *store.Row, content *job.Content, unsignable *service.Refusal) Result {
	state := &row.State
	if err := faultOf(row); err != nil {
		return mismatched(err)
	}
	if state.ID == "" {
		return refused(service.NotFound, "there is no such job")
	}
	if content != nil {
		if err := state.Check(content); err != nil {
			return mismatched(err)
		}
	}
	if state.Outcome() == "" && !state.Cancelled() {
		return begun(state, unsignable)
	}
	return signatureOf(state)
}

// begun is a lookup's answer for a job that has no outcome. It has the caller wait only while a call may be about to give it one.
func begun(state *job.State, unsignable *service.Refusal) Result {
	no := &service.Refusal{Code: service.Retry, Unfinished: true}
	switch {
	case unsignable != nil && unsignable.Code == service.Denied:
		no.Code = service.Denied
		no.Message = "the job has been begun, and has no signature: " + unsignable.Message + "; cancel the job, or sign it after a thaw"
	case state.Age(idPrefix, time.Now()) < underWayFor:
		return refused(service.Retry, "the job has just been begun, and has no signature yet")
	default:
		no.Message = "the job has been begun, and has no signature; to finish it, sign or cancel it"
	}
	return Result{Refusal: no}
}

// signatureOf is the answer to a request for the signature of a job that is signed or cancelled.
func signatureOf(state *job.State) Result {
	if state.Cancelled() {
		return refused(service.Cancelled, "the job was cancelled, and gives no signature")
	}
	return outcomeOf(state)
}

func outcomeOf(state *job.State) Result {
	if state.Cancelled() {
		return Result{Outcome: state.Outcome()}
	}
	return Result{Outcome: job.Signed, Signature: state.End, RequestID: state.ID}
}

func refused(code service.Code, why string) Result {
	return Result{Refusal: &service.Refusal{Code: code, Message: why}}
}

// faultOf also finds an outcome that was damaged before its row had a checksum.
func faultOf(row *store.Row) error {
	if row.Fault == nil && row.Outcome() == job.Signed && len(row.End) != len(frost.Signature{}) {
		return job.ErrDamaged
	}
	return row.Fault
}

// mismatched is the answer when a job's row does not fit its request.
func mismatched(err error) Result {
	switch {
	case errors.Is(err, job.ErrConflict):
		return refused(service.Conflict, "the job cannot take this request: "+err.Error())
	case errors.Is(err, store.ErrPruned):
		return refused(service.OutcomeUnknown, err.Error())
	}
	return refused(service.Retry, "the job cannot go on: "+err.Error())
}

var tooSlow = Result{Refusal: storeFailed(context.DeadlineExceeded), FromStore: true}

// storeFailed keeps the database's own words for the log, since they name its host and user.
func storeFailed(err error) *service.Refusal {
	why := "the gateway's log says why"
	for _, known := range []error{store.ErrForeign, store.ErrLost, store.ErrDamaged, store.ErrDamagedRow, store.ErrEarlier} {
		if errors.Is(err, known) {
			why = known.Error()
		}
	}
	if errors.Is(err, gather.ErrBusy) || errors.Is(err, context.DeadlineExceeded) {
		why = "it is too slow"
	}
	return &service.Refusal{Code: service.Retry, Message: "the job store cannot be used now: " + why}
}
