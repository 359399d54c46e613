package apiserver_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// moreThanWorkers is more than a crew ever has.
const moreThanWorkers = 20

func TestJSONCallsWaitOnNoGoroutine(t *testing.T) {
	const calls = 600
	r := newRig(t)
	held, before, body := r.hold(), runtime.NumGoroutine(), r.signBody(r.id("x"), nil)
	var conns []raw
	var waiting []*service.Call
	for range calls {
		c := r.connect()
		fmt.Fprintf(c, post+"Content-Length: %d\r\n\r\n%s", r.auth, len(body), body)
		conns, waiting = append(conns, c), append(waiting, <-held)
	}
	if more := runtime.NumGoroutine() - before; more > calls/2 {
		t.Errorf("%d calls took %d goroutines", calls, more)
	}
	for i, c := range conns {
		r.cluster.Serve(waiting[i])
		r.wantSignature(c.ask(""), nil)
	}
}

func TestPipelinedRequestsAreAnsweredInOrderHoweverLateTheyAreRead(t *testing.T) {
	const lookups = 100 // whose replies are more than the kernel holds
	r := newRig(t)
	message := bytes.Repeat([]byte{7}, ident.MaxMessage)
	r.wantSignature(r.sign(r.id("long"), message), message)
	c, body := r.connect(), r.signBody(r.id("short"), nil)
	for range lookups {
		fmt.Fprintf(c, "GET /v1/requests/%s HTTP/1.1\r\nHost: x\r\nAuthorization: %s\r\n\r\n", r.id("long"), r.auth)
		fmt.Fprintf(c, "GET /nowhere HTTP/1.1\r\nHost: x\r\n\r\n"+post+"Content-Length: %d\r\n\r\n%s", r.auth, len(body), body)
	}
	time.Sleep(200 * time.Millisecond)
	for range lookups {
		r.wantSignature(c.ask(""), message)
		r.wantRefusal(c.ask(""), 404, service.Invalid, "path")
		r.wantSignature(c.ask(""), nil)
	}
}

func TestARequestMayComeAByteAtATime(t *testing.T) {
	r := newRig(t)
	c, body := r.connect(), r.signBody(r.id("x"), nil)
	for range 2 {
		for _, b := range fmt.Appendf(nil, post+"Content-Length: %d\r\n\r\n%s", r.auth, len(body), body) {
			_, _ = c.Write([]byte{b})
			time.Sleep(100 * time.Microsecond)
		}
		r.wantSignature(c.ask(""), nil)
	}
}

// overfill asks for more answers than a stream's window holds.
func (r *rig) overfill(stream pb.Signer_SignStreamClient) {
	batch := &pb.CallBatch{}
	for range 16 {
		batch.Calls = append(batch.Calls, &pb.Call{RequestId: r.id("x"), Lookup: true})
	}
	for range 2 {
		r.send(stream, batch)
	}
}

// halfBatch opens a stream whose first batch never ends, and returns a function that waits for its status.
func (r *rig) halfBatch() func() string {
	rest, unblock := io.Pipe()
	r.Cleanup(func() { _ = unblock.Close() })
	request, _ := http.NewRequestWithContext(r.Context(), http.MethodPost, r.URL+pb.Signer_SignStream_FullMethodName, struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader([]byte{0, 0, 0, 0, 9, 1}), rest), rest})
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Authorization": {r.auth}}
	response, err := r.h2c().RoundTrip(request) //nolint:bodyclose // the function that is returned does
	if err != nil {
		r.Fatal(err)
	}
	return func() string {
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.Trailer.Get("Grpc-Message")
	}
}

// stallers are more callers of each kind than a crew has workers.
type stallers struct {
	unread []pb.Signer_SignStreamClient // whose answers are not read
	halves []func() string              // streams with half a batch
	slow   []raw                        // requests with half a head
}

func (r *rig) startStallers() (s stallers) {
	r.patience = bulkPatience
	long := make([]byte, ident.MaxMessage)
	r.Handle(func(call *service.Call) {
		if call.Op == service.Lookup {
			call.Message = long
		}
		call.Caller.Answer(call)
	})
	for range moreThanWorkers {
		s.unread = append(s.unread, r.open(grpc.WithStaticStreamWindowSize(1<<16)))
		s.halves = append(s.halves, r.halfBatch())
		slow := r.connect()
		fmt.Fprintf(slow, post, r.auth)
		s.slow = append(s.slow, slow)
	}
	r.patience = patience
	for _, stream := range s.unread {
		r.overfill(stream)
		time.Sleep(20 * time.Millisecond) // for the crew to take on a worker, if one is stuck
	}
	return s
}

func (r *rig) wantAnswer(stream pb.Signer_SignStreamClient) {
	r.send(stream, r.batch(1))
	if got := r.next(stream); len(got.Answers) != 1 {
		r.Fatalf("got %v", got)
	}
}

// It runs on real sockets, since their deadlines are package paced's own code.
func TestCallersThatStallHoldNobodyUpAndAreEnded(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	s := r.startStallers()
	r.wantAnswer(r.open())
	if testing.Short() {
		return
	}
	for i, half := range s.halves {
		if got := half(); !strings.HasPrefix(got, "retry: the request was cut short") {
			t.Errorf("half a batch: %q", got)
		}
		_ = s.slow[i].SetDeadline(time.Now().Add(patience))
		r.wantRefusal(s.slow[i].ask(""), 503, service.Retry, "")
	}
}

func TestAStreamThatIsNotReadIsEndedAndAnIdleOneIsNot(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster)
		idle := r.open()
		s := r.startStallers()
		time.Sleep(13 * time.Second) // the limit is 10
		var err error
		for err == nil {
			_, err = s.unread[0].Recv()
		}
		if !strings.Contains(refusalIn(err).GetMessage(), "left unread") {
			t.Errorf("unread answers: %v", err)
		}
		r.wantAnswer(idle)
	})
}
