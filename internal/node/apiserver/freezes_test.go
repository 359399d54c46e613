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
	return service.Shown{States: freeze.States{s.held()}}, nil
}

func (s *slowParties) Certify(_ context.Context, ch freeze.Change, _ service.Approval) (*freeze.Record, error) {
	time.Sleep(slowTrip)
	return &freeze.Record{Change: ch}, nil
}

func (s *slowParties) Store(_ context.Context, r *freeze.Record, seen freeze.Seen, _ service.Approval) (service.Changed, error) {
	time.Sleep(slowTrip)
	if _, late := seen.Outdated(freeze.States{s.held()}); late || !s.merge(r.State(0)) {
		return service.Changed{}, &service.Refusal{Code: service.Retry}
	}
	return service.Changed{}, nil
}

// insist repeats a call until it succeeds, and wants each answer within a second.
func (r *rig) insist(path string, target *pb.FreezeTarget) reply {
	r.Helper()
	for range 10 {
		if got := r.inASecond("POST", path, protojson.Format(&pb.FreezeRequest{Keys: []*pb.FreezeTarget{target}})); got.status == http.StatusOK {
			return got
		}
	}
	r.Fatalf("%s never succeeds", path)
	return reply{}
}

func (r *rig) inASecond(method, path, body string) reply {
	r.Helper()
	began := time.Now()
	got := r.do(method, path, body)
	if took := time.Since(began); took >= time.Second {
		r.Errorf("%s took %v", path, took)
	}
	return got
}

func withSlowParties(t *testing.T, test func(*rig, *slowParties)) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		parties := &slowParties{Keys: cluster}
		defer time.Sleep(6 * slowTrip)
		test(rigOf(t, cluster, func(cfg *apiserver.Config) { cfg.Keys, cfg.Freezer = parties, parties }), parties)
	})
}

func TestWithSlowPartiesEachCallEndsInASecondAndARepeatSucceeds(t *testing.T) {
	withSlowParties(t, func(r *rig, parties *slowParties) {
		target := &pb.FreezeTarget{Label: "first", Path: new("p")}
		r.insist("/v1/freeze", target)
		r.wantIn(r.insist("/v1/frozen", target), `"frozen":true`)
		first := parties.held().Mark
		target.Mark = first[:]
		r.insist("/v1/freeze", target)
		second := parties.held().Mark
		target.Mark = second[:]
		if r.insist("/v1/thaw", target); first == second || !parties.held().Thawed {
			r.Errorf("after %v, the state is %+v", first, parties.held())
		}
		r.wantRefusal(r.inASecond("GET", "/v1/keys/"+r.key.String(), ""), http.StatusServiceUnavailable, service.Retry, "")
	})
}

func TestAFreezesMarkIsFromWhenItsCallArrived(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
		parties := &slowParties{Keys: cluster}
		r := rigOf(t, cluster, func(cfg *apiserver.Config) { cfg.Freezer = parties })
		repeat := freeze.Query{}.Freezing(make(freeze.States, 1), freeze.Nonce{}, time.Now().Add(slowTrip/2)).Marks[0]
		r.do("POST", "/v1/freeze", fmt.Sprintf(`{"keys": [{"key": "%v"}]}`, r.key))
		time.Sleep(6 * slowTrip)
		if held := parties.held(); !held.Frozen() || !repeat.After(held.Mark) {
			t.Errorf("the state is %+v, and a repeat at another gateway would get %v", held, repeat)
		}
	})
}

// The gateway cannot tell a bearer's repeat from a new freeze.
func TestNoThawOfALateFreezeEndsItsRepeat(t *testing.T) {
	withSlowParties(t, func(r *rig, parties *slowParties) {
		for _, thawFirst := range []bool{false, true} {
			r.wantRefusal(r.do("POST", "/v1/freeze", fmt.Sprintf(`{"keys":[{"key":"%v"}]}`, r.key)), http.StatusServiceUnavailable, service.Retry, "")
			if time.Sleep(5 * slowTrip); !parties.held().Frozen() {
				r.Error("the refused freeze did not go on")
			}
			thaw := freeze.State{Mark: parties.held().Mark, Thawed: true}
			if thawFirst {
				parties.merge(thaw)
			}
			r.insist("/v1/freeze", &pb.FreezeTarget{Key: r.key.String()})
			if parties.merge(thaw); !parties.held().Frozen() {
				r.Errorf("the freeze succeeded, and the key signs (thawed first: %v)", thawFirst)
			}
		}
	})
}

func TestARepeatOutranksTriesAtOtherGatewaysAndNoneOutlivesTheThaw(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
		parties := &slowParties{Keys: cluster}
		slow := func(cfg *apiserver.Config) { cfg.Freezer = parties }
		one, two := rigOf(t, cluster, slow), rigOf(t, cluster, slow)
		body := protojson.Format(&pb.FreezeRequest{Keys: []*pb.FreezeTarget{{Key: one.key.String(), Mark: make([]byte, len(freeze.Mark{}))}}})
		try := func(at *rig) bool {
			defer time.Sleep(3 * slowTrip)
			return at.do("POST", "/v1/freeze", body).status == http.StatusOK
		}
		if try(one) || try(two) || !try(one) {
			t.Error("the third try was not the first to succeed")
		}
		parties.merge(freeze.State{Mark: parties.held().Mark, Thawed: true})
		if try(two) || parties.held().Frozen() {
			t.Error("a late copy froze the key again")
		}
	})
}
