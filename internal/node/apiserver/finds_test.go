package apiserver_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// finds counts the questions about labels, and holds their answers back while hold is open.
type finds struct {
	service.Keys
	count atomic.Int32
	hold  chan struct{}
}

func (f *finds) Find(ctx context.Context, r service.FindKey, a service.Approval) (service.KeyInfo, error) {
	f.count.Add(1)
	return f.Keys.Find(ctx, r, a)
}

func (f *finds) FindAll(ctx context.Context, r service.FindKeys, a service.Approval) ([]service.Finding, error) {
	if f.count.Add(1); f.hold != nil {
		<-f.hold
	}
	return f.Keys.FindAll(ctx, r, a)
}

func (f *finds) rig(t *testing.T, cluster *apitest.Cluster) *rig {
	return rigOf(t, cluster, func(cfg *apiserver.Config) { f.Keys, cfg.Keys = cfg.Keys, f })
}

func TestUnknownLabelsOfABatchTakeOneRoundTrip(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		asked := new(finds)
		ctx, api := asked.rig(t, cluster).dial()
		batch := new(pb.SignBatchRequest)
		for i := range 1000 {
			batch.Requests = append(batch.Requests, &pb.SignRequest{Label: fmt.Sprint("none-", i), Message: []byte{}})
		}
		got, err := api.SignBatch(ctx, batch)
		if err != nil || asked.count.Load() != 1 {
			t.Fatalf("it took %d questions: %v", asked.count.Load(), err)
		}
		for i, result := range got.Results {
			if result.Refusal.GetCode() != string(service.UnknownKey) {
				t.Fatalf("result %d: %v", i, result)
			}
		}
	})
}

func TestALateLabelHoldsUpNoOtherRequestAndServesTheNextTry(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		asked := &finds{hold: make(chan struct{})}
		r := asked.rig(t, cluster)
		r.cluster.Key(service.DefaultGroup, "late")
		ctx, api := r.dial()
		batch := &pb.SignBatchRequest{Requests: []*pb.SignRequest{{Key: r.key.String(), Message: []byte{}}, {Label: "late", Message: []byte{}}}}
		ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		got, err := api.SignBatch(ctx, batch) // while the parties say nothing
		if err != nil || got.Results[0].Signature == nil || got.Results[1].Refusal.GetCode() != string(service.Retry) {
			t.Fatalf("got %v, %v", got, err)
		}
		close(asked.hold)
		for end := time.Now().Add(10 * time.Second); got.Results[1].Signature == nil; {
			if got, err = api.SignBatch(ctx, batch); err != nil || time.Now().After(end) {
				t.Fatalf("got %v, %v", got, err)
			}
			time.Sleep(time.Millisecond)
		}
	})
}

func TestManyCallsThatMeetAnEmptyCacheTakeFewQuestions(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		const calls = 600 // more than a coordinator may ask of the parties at once
		asked := &finds{hold: make(chan struct{})}
		defer close(asked.hold)
		r := asked.rig(t, cluster)
		ctx, api := r.dial()
		var calling sync.WaitGroup
		for i := range calls {
			calling.Go(func() {
				if _, err := api.Sign(ctx, &pb.SignRequest{Label: fmt.Sprint(i), Message: []byte{}}); err == nil {
					t.Error("a label that the parties have not named was signed for")
				}
			})
		}
		if calling.Wait(); asked.count.Load() == 0 || asked.count.Load() > calls/10 {
			t.Errorf("%d calls took %d questions", calls, asked.count.Load())
		}
	})
}
