package handlers

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/freeze"
)

// A call about freezes takes several round trips, which with slow parties do not fit in its deadline. It is then refused,
// but goes on, and leaves its repeat only the last one to make (rule 33). That trip is always the repeat's own, so no answer is older than its call.

const (
	headwayLife = 10 * time.Second
	headwayRoom = 16 << 20 // bytes, for all clients
)

// headway is how far a call has come.
type headway struct {
	query  *freeze.Query  // with its labels found
	record *freeze.Record // that is left to store
}

// callName is the same for a call and its repeats.
type callName struct {
	client        ident.Client
	epoch         ident.Cell
	method, group string
	request       ident.Digest
}

type lateCall struct {
	headway
	err   error
	ended chan struct{} // the headway and err may then be read
	share ident.Client
	cost  int
}

// lateCalls are those that have outlasted their deadlines, and have not been repeated.
type lateCalls struct {
	mu    sync.Mutex
	calls map[callName]*lateCall
	room  admit.Pool
}

func (l *lateCalls) find(name callName) *lateCall {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.calls[name]
}

// add keeps a call for a while, if there is room.
func (l *lateCalls) add(name callName, call *lateCall) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.calls[name] == nil && l.room.Take(call.share, call.cost) {
		l.calls[name] = call
		time.AfterFunc(headwayLife, func() { l.remove(name, call) })
	}
}

// remove reports whether the call was still there.
func (l *lateCalls) remove(name callName, call *lateCall) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.calls[name] != call {
		return false
	}
	delete(l.calls, name)
	l.room.Give(call.share, call.cost)
	return true
}

// excuse is what a repeat of an ended call says when its own time is up. If the call failed, its caller should try elsewhere.
func (c *lateCall) excuse() error {
	if c.err != nil && refusal.Of(c.err).Has(service.Retry) {
		return refusal.New(service.Retry, refusal.Of(c.err).Body.Message)
	}
	return stillUnderWay()
}

func stillUnderWay() error { return refusal.New(service.Retry, service.StillUnderWay) }

// nameOf leaves out the marks of a bearer's freeze, which differ from try to try.
func (a *API) nameOf(p *admission.Pass, method string, r *pb.FreezeRequest) callName {
	if gatewayChooses(method, r) {
		r = proto.CloneOf(r)
		for _, target := range r.Keys {
			target.Mark = nil
		}
	}
	text, _ := proto.Marshal(r) // it has just been decoded
	return callName{p.Client, a.manifest.Load().keysOf(p.Client).FirstCell, method, groupOf(p.Caller, r.Group), sha256.Sum256(text)}
}

// promptly charges for a call about freezes, and answers it by its deadline. The work gets a headway with
// a query, and a function that reports whether what it leaves there is being kept for a repeat.
func promptly[Reply any](ctx context.Context, a *API, method string, r *pb.FreezeRequest,
	work func(ctx context.Context, made *headway, kept func() bool) (*Reply, error),
) (*Reply, error) {
	p := admission.PassOf(ctx)
	if no := chargeForTargets(p, r); no != nil {
		return nil, no
	}
	name, due := a.nameOf(p, method, r), time.After(time.Until(service.Deadline(ctx)))
	call := &lateCall{ended: make(chan struct{}), share: p.Client, cost: len(r.Keys) * itemCost}
	if p.Stranger() {
		call.share = admit.Strangers
	}
	excuse := stillUnderWay
	if earlier := a.late.find(name); earlier != nil {
		select {
		case <-earlier.ended:
		default: // after that wait, too little time might be left for the last trip, at every try
			select {
			case <-earlier.ended:
				return nil, earlier.excuse()
			case <-due:
				return nil, stillUnderWay()
			}
		}
		excuse = earlier.excuse
		if a.late.remove(name, earlier) {
			call.headway = earlier.headway
		}
	}
	var reply *Reply
	a.crew.Go(func() {
		defer close(call.ended)
		ctx := context.WithoutCancel(ctx) // each trip has a limit of its own
		if call.query == nil {
			call.query, call.err = a.targetsOf(ctx, r)
		}
		if call.err == nil {
			reply, call.err = work(ctx, &call.headway, func() bool { return a.late.find(name) == call })
		}
	})
	select {
	case <-call.ended:
		return reply, call.err
	case <-due:
		a.late.add(name, call)
		admission.KeepTurn(ctx, call.ended)
		return nil, excuse()
	}
}
