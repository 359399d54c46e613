package apiserver_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/freeze"
)

const slowTrip = 850 * time.Millisecond

// slowParties hold one target's state, and take a slowTrip for each step.
type slowParties struct {
	skews []time.Duration // of their clocks
	service.Keys
	mu    sync.Mutex
	state freeze.State
}

func (s *slowParties) held() freeze.State {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state
}

// merge reports whether the state is then in force.
func (s *slowParties) merge(state freeze.State) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if state.Mark.After(s.state.Mark) || state.Mark == s.state.Mark && state.Thawed {
		s.state = state
	}
	return s.state == state
}

func (s *slowParties) Get(ctx context.Context, _ service.GetKey, _ service.Approval) (service.KeyInfo, error) {
	select {
	case <-ctx.Done():
	case <-time.After(2 * slowTrip):
	}
	return service.KeyInfo{}, &service.Refusal{Code: service.Retry, Message: "no answer"}
}

func (s *slowParties) FindAll(ctx context.Context, r service.FindKeys, a service.Approval) ([]service.Finding, error) {
	time.Sleep(slowTrip)
	return s.Keys.FindAll(ctx, r, a)
}

func (s *slowParties) States(context.Context, freeze.Query, service.Approval) (service.Shown, error) {
	time.Sleep(slowTrip)
	shown := service.Shown{States: freeze.States{s.held()}}
	for _, skew := range s.skews {
		shown.Clocks = append(shown.Clocks, freeze.Clock{UnixMilli: time.Now().Add(skew).UnixMilli()})
	}
	return shown, nil
}

func (s *slowParties) Certify(_ context.Context, ch freeze.Change, _ service.Approval) (*freeze.Record, error) {
	time.Sleep(slowTrip)
	return &freeze.Record{Change: ch}, nil
}

func (s *slowParties) Store(_ context.Context, r *freeze.Record, _ service.Approval) (service.Changed, error) {
	time.Sleep(slowTrip)
	if !s.merge(r.State(0)) {
		return service.Changed{}, &service.Refusal{Code: service.Retry}
	}
	return service.Changed{}, nil
}

func TestWithSlowPartiesTheFirstTryOfACallAboutFreezesSucceeds(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		parties := &slowParties{Keys: cluster}
		r := rigOf(t, cluster, func(cfg *apiserver.Config) { cfg.Keys, cfg.Freezer = parties, parties })
		target := &pb.FreezeTarget{Label: "first", Path: new("p")}
		send := func(path, want string) {
			r.wantIn(r.do("POST", path, protojson.Format(&pb.FreezeRequest{Keys: []*pb.FreezeTarget{target}})), want)
		}
		send("/v1/freeze", `"marks"`)
		send("/v1/frozen", `"frozen":true`)
		mark := parties.held().Mark
		target.Mark = mark[:]
		if send("/v1/thaw", `"marks"`); !parties.held().Thawed {
			t.Errorf("after %v, the state is %+v", mark, parties.held())
		}

		began := time.Now()
		r.wantRefusal(r.do("GET", "/v1/keys/"+r.key.String(), ""), http.StatusServiceUnavailable, service.Retry, "")
		if took := time.Since(began); took >= time.Second {
			t.Errorf("reading a key took %v", took)
		}
	})
}

func TestAFreezesMarkIsFromWhenItsCallArrived(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
		parties := &slowParties{Keys: cluster}
		r := rigOf(t, cluster, func(cfg *apiserver.Config) { cfg.Freezer = parties })
		repeat := freeze.Query{}.Freezing(make(freeze.States, 1), freeze.Nonce{}, time.Now().Add(slowTrip/2)).Marks[0]
		r.do("POST", "/v1/freeze", fmt.Sprintf(`{"keys": [{"key": "%v"}]}`, r.key))
		if held := parties.held(); !held.Frozen() || !repeat.After(held.Mark) {
			t.Errorf("the state is %+v, and a repeat at another gateway would get %v", held, repeat)
		}
	})
}

func TestAllTriesWithANextMarkAreOneFreeze(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		parties := &slowParties{Keys: cluster}
		r := rigOf(t, cluster, func(cfg *apiserver.Config) { cfg.Freezer = parties })
		ctx, api := r.dial()
		read := func() *pb.FreezeRequest {
			request := &pb.FreezeRequest{Keys: []*pb.FreezeTarget{{Key: r.key.String()}}}
			shown, err := api.GetFreezes(ctx, request)
			if err != nil {
				t.Fatal(err)
			}
			request.Keys[0].NextMark = shown.States[0].NextMark
			return request
		}
		send := func(request *pb.FreezeRequest) reply { return r.do("POST", "/v1/freeze", protojson.Format(request)) }
		first := read()
		for range 2 {
			if r.wantIn(send(first), `"marks"`); parties.held() != (freeze.State{Mark: freeze.Mark(first.Keys[0].NextMark)}) {
				t.Errorf("the state is %+v", parties.held())
			}
		}
		parties.merge(freeze.State{Mark: parties.held().Mark, Thawed: true})
		r.wantRefusal(send(first), http.StatusConflict, service.Conflict, "")

		second := read()
		r.wantIn(send(second), `"marks"`)
		r.wantIn(send(read()), `"marks"`)
		r.wantRefusal(send(second), http.StatusConflict, service.Conflict, "")
		second.Keys = append(second.Keys, &pb.FreezeTarget{Key: r.key.String(), Path: new("p")})
		r.wantRefusal(send(second), http.StatusBadRequest, service.Invalid, "keys")
	})
}

func TestAFreezeWithOnlyTheLatestMarkIsRefused(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		parties := &slowParties{Keys: cluster}
		r := rigOf(t, cluster, func(cfg *apiserver.Config) { cfg.Freezer = parties })
		request := &pb.FreezeRequest{Keys: []*pb.FreezeTarget{{Key: r.key.String(), Mark: make([]byte, len(freeze.Mark{}))}}}
		if r.wantRefusal(r.do("POST", "/v1/freeze", protojson.Format(request)), http.StatusBadRequest, service.Invalid, "keys"); parties.held().Frozen() {
			t.Error("the key is frozen")
		}
	})
}

func TestAGatewaysMarksGoByTheMedianClock(t *testing.T) {
	const hour = time.Hour
	for want, skews := range map[time.Duration][]time.Duration{hour: {hour, hour, hour, -hour}, -hour: {-hour, -hour, -hour, 0}, 0: {hour, hour, 0, 0}} {
		t.Run(want.String(), func(t *testing.T) {
			virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
				time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
				parties := &slowParties{Keys: cluster, skews: skews}
				r := rigOf(t, cluster, func(cfg *apiserver.Config) { cfg.Freezer = parties })
				at := func(d time.Duration) freeze.Mark {
					return freeze.Query{}.Freezing(make(freeze.States, 1), freeze.Nonce{}, time.Now().Add(want+d)).Marks[0]
				}
				r.do("POST", "/v1/freeze", fmt.Sprintf(`{"keys": [{"key": "%v"}]}`, r.key))
				if mark := parties.held().Mark; !mark.After(at(-time.Minute)) || mark.After(at(time.Minute)) {
					t.Errorf("with clocks %v ahead, the mark is %x, and not near %x", skews, mark, at(0))
				}
			})
		})
	}
}
