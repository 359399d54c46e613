package apiserver_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
)

const parent = "00-0123456789abcdef0123456789abcdef-0123456789abcdef-01"

type sleepyStore struct {
	jobs.Store
	each time.Duration
}

func (s sleepyStore) Swap(ctx context.Context, namespace string, writes []store.Write) ([]store.Row, error) {
	time.Sleep(s.each)
	return s.Store.Swap(ctx, namespace, writes)
}

type slowLine struct {
	Msg, Job, Method, Timing, Traceparent, Code string
	ID                                          string `json:"request_id"`
	Slowest                                     int    `json:"slowest_party"`
	NotLogged                                   int    `json:"not_logged"`
}

// slowLog keeps the lines about slow calls.
type slowLog struct {
	mu    sync.Mutex
	lines []slowLine
}

func (l *slowLog) Write(text []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var line slowLine
	err := json.NewDecoder(bytes.NewReader(text)).Decode(&line)
	if line.Msg == "slow call" {
		l.lines = append(l.lines, line)
	}
	return len(text), err
}

func (l *slowLog) take() (lines []slowLine) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lines, l.lines = l.lines, nil
	return lines
}

type traced struct{ http.RoundTripper }

func (t traced) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set("traceparent", parent)
	return t.RoundTripper.RoundTrip(r)
}

func slowRig(t *testing.T, cluster *apitest.Cluster, each time.Duration) (*rig, *slowLog) {
	log := new(slowLog)
	r := rigOf(t, cluster, apitest.NewJobStore().In("ours"), func(cfg *apiserver.Config) {
		cfg.Jobs, cfg.Keys, cfg.Log = sleepyStore{cfg.Jobs, each}, sleepyKeys{cfg.Keys}, slog.New(slog.NewJSONHandler(log, nil))
	})
	r.http.Transport = traced{r.http.Transport}
	return r, log
}

func TestAJobsTimeAtItsStoreIsInItsReplyAndInTheLog(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r, log := slowRig(t, cluster, 150*time.Millisecond)
		want := func(job, timing string) {
			t.Helper()
			lines := log.take()
			if !strings.Contains(timing, "bind;dur=150.0, ") || !strings.Contains(timing, "store;dur=150.0, ") || !strings.Contains(timing, "total;dur=3") ||
				len(lines) != 1 || lines[0] != (slowLine{Msg: "slow call", Job: job, Timing: timing, Traceparent: parent}) {
				t.Errorf("%s: the reply said %q, and the log %+v", job, timing, lines)
			}
		}
		const odd = `a "quoted", total;dur=1 job`
		want(odd, r.do("POST", "/v1/sign", r.hi(fmt.Sprintf(`"job":%q`, odd))).header.Get("Server-Timing"))
		want("listed", r.do("POST", "/v1/sign/batch", `{"requests":[`+r.hi(`"job":"listed"`)+`]}`).header.Get("Server-Timing"))
		ctx, api := r.dial()
		var trailer metadata.MD
		request := &pb.SignRequest{Job: new("unary"), Key: r.key.String(), Message: []byte("hi")}
		if _, err := api.Sign(metadata.AppendToOutgoingContext(ctx, "traceparent", parent), request, grpc.Trailer(&trailer)); err != nil {
			t.Fatal(err)
		}
		want("unary", strings.Join(trailer["server-timing"], ""))
		for traced, ctx := range []context.Context{ctx, metadata.AppendToOutgoingContext(ctx, "traceparent", parent)} {
			if _, err := api.GetStamp(ctx, new(pb.GetStampRequest), grpc.Trailer(&trailer)); err != nil || len(trailer["server-timing"]) != traced {
				t.Errorf("a quick call with %d traceparents got %v and %v", traced, trailer, err)
			}
		}

		for _, got := range []reply{r.get("/v1/stamp"), r.get("/v1/nothing"), r.do("POST", "/v1/lookup", `{"job":"unary"}`)} {
			if !strings.Contains(got.header.Get("Server-Timing"), "total;dur=") || len(log.take()) > 0 {
				t.Errorf("a quick call was logged, or had the headers %v", got.header)
			}
		}
	})
}

type sleepyKeys struct{ service.Keys }

func (k sleepyKeys) List(ctx context.Context, r service.ListKeys, a service.Approval) (service.KeyPage, error) {
	time.Sleep(300 * time.Millisecond)
	return k.Keys.List(ctx, r, a)
}

func TestASlowCallAboutKeysIsInItsReplyAndInTheLog(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r, log := slowRig(t, cluster, 0)
		want := func(method, timing string) {
			t.Helper()
			if lines := log.take(); !strings.HasPrefix(timing, "total;dur=3") ||
				len(lines) != 1 || lines[0] != (slowLine{Msg: "slow call", Method: method, Timing: timing, Traceparent: parent}) {
				t.Errorf("%s: the reply said %q, and the log %+v", method, timing, lines)
			}
			time.Sleep(time.Second) // for the next sample
		}
		want("ListKeys", r.get("/v1/keys").header.Get("Server-Timing"))
		want("Transit", r.do("LIST", "/v1/transit/keys", "").header.Get("Server-Timing"))
		ctx, api := r.dial()
		var trailer metadata.MD
		if _, err := api.ListKeys(metadata.AppendToOutgoingContext(ctx, "traceparent", parent), new(pb.ListKeysRequest), grpc.Trailer(&trailer)); err != nil {
			t.Fatal(err)
		}
		want("ListKeys", strings.Join(trailer["server-timing"], ""))
	})
}

func TestAJobThatRunsOutOfTimeSaysWhere(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r, log := slowRig(t, cluster, 2*time.Second)
		r.wantRefusal(r.do("POST", "/v1/sign", r.hi(`"job":"late"`)), 503, service.Retry, "")
		if lines := log.take(); len(lines) != 1 || lines[0].Code != "retry" || !strings.Contains(lines[0].Timing, "bind;dur=8") {
			t.Errorf("the log has %+v", lines)
		}
	})
}

func TestOnlyASampleOfSlowCallsIsLogged(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r, log := slowRig(t, cluster, 0)
		r.Handle(func(call *service.Call) {
			call.Times.Add(service.Signing, 400*time.Millisecond)
			call.Times.Slowest = 3
			time.AfterFunc(400*time.Millisecond, func() { apitest.Refuse(service.Retry)(call) })
		})
		const calls = 50
		stream, batch := r.open(), new(pb.CallBatch)
		for i := range calls {
			batch.Calls = append(batch.Calls, &pb.Call{Key: r.key.String(), RequestId: r.id(fmt.Sprint(i))})
		}
		if err := stream.Send(batch); err != nil {
			t.Fatal(err)
		}
		for answers := 0; answers < calls; {
			answers += len(r.next(stream).Answers)
		}
		sample := len(log.take())
		time.Sleep(time.Second)
		r.sign(r.id("last"), nil)
		lines := log.take()
		if sample == 0 || sample > 5 || len(lines) != 1 {
			t.Fatalf("%d lines, and then %+v", sample, lines)
		}
		if l := lines[0]; l.NotLogged != calls-sample || l.ID != r.id("last") || l.Slowest != 3 || !strings.Contains(l.Timing, "shares;dur=400.0") {
			t.Errorf("got %+v", l)
		}
	})
}
