package apiserver_test

import (
	"net/http"
	"testing"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

func TestCallsAreRefusedAtOnceWhileACrowdWaitsForTheCoordinatorsTurn(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster)
		r.wantSignature(r.sign(r.id("before"), nil), nil)
		stream := r.open()
		r.send(stream, r.batch(1))
		r.answers(stream, 1)
		turn := time.Now().Add(2 * time.Second)
		r.Handle(func(call *service.Call) {
			time.Sleep(time.Until(turn))
			cluster.Serve(call)
		})
		r.send(stream, r.batch(600))
		time.Sleep(300 * time.Millisecond)

		asked := time.Now()
		r.wantRefusal(r.sign(r.id("meanwhile"), nil), http.StatusServiceUnavailable, service.Retry, "")
		if took := time.Since(asked); took > 100*time.Millisecond {
			t.Errorf("the answer took %v", took)
		}
		r.answers(stream, 600)
		time.Sleep(time.Millisecond)
		r.wantSignature(r.sign(r.id("meanwhile"), nil), nil)
	})
}

// starved is a signer for which each of a stream's batches is dear, so that a few stand for a flood.
type starved struct{ service.Signer }

func (s starved) Pace() (next, period time.Duration) {
	time.Sleep(50 * time.Millisecond)
	return s.Signer.Pace()
}

// It runs on real time, since a stream's step holds a lock. It takes a third of its second, which leaves a slow machine room.
func TestCallsThatComeFasterThanTheyCanBeReadAreAnsweredWithinASecond(t *testing.T) {
	t.Parallel()
	const batches, each = 25, 8
	r := newRig(t, func(cfg *apiserver.Config) { cfg.Signer = starved{cfg.Signer} })
	stream := r.open()
	began := time.Now()
	for range batches {
		batch := r.batch(each)
		batch.SentMicros = 1
		r.send(stream, batch)
	}
	for answered := 0; answered < batches*each; {
		batch, err := stream.Recv()
		if err != nil {
			t.Fatal(err)
		}
		answered += len(batch.Answers)
	}
	if took := time.Since(began); took > time.Second {
		t.Errorf("the last answer took %v", took)
	}
}

// Each batch would delay the coordinator, which would then have more such news.
func TestACrowdOfStreamsIsToldOfStampsButNotOfEveryDelay(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster)
		streams := make([]pb.Signer_SignStreamClient, 200)
		for i := range streams {
			streams[i] = r.open()
		}
		for range 5 {
			r.Behind.Store(!r.Behind.Load())
			time.Sleep(100 * time.Millisecond)
		}
		stamp := cluster.NewStamp()
		for _, stream := range streams {
			if got := r.next(stream); got.Stamp != stamp || !got.Behind {
				t.Fatalf("its first news was %v", got)
			}
		}
	})
}
