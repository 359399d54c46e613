package apiserver_test

import (
	"testing"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
)

func TestACrowdOfWaitingStreamsGetsFewerHeartbeatsAndIsToldSo(t *testing.T) {
	const conns, streamsEach = 100, 15
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster)
		r.patience = bulkPatience
		r.hold()
		batch := r.batch(1)
		batch.Heartbeat = true
		first := r.open()
		r.send(first, batch)
		if got := r.next(first); got.SlackMillis != 0 {
			t.Errorf("a lone stream was told to wait %d ms more", got.SlackMillis)
		}
		var crowd []pb.Signer_SignStreamClient
		for range conns {
			ctx, api := r.dial()
			for range streamsEach {
				stream, err := api.SignStream(ctx)
				if err != nil {
					t.Fatal(err)
				}
				r.next(stream)
				crowd = append(crowd, stream)
			}
		}
		// Only now, or each greeting would queue behind the heartbeats of all the streams before it.
		for _, stream := range crowd {
			r.send(stream, batch)
		}
		last := crowd[len(crowd)-1]
		const slack = 250 * time.Millisecond // 1,500 streams, at 5,000 heartbeats a second
		for r.next(last).SlackMillis != uint32(slack.Milliseconds()) {
			continue
		}
		began := time.Now()
		for range 6 {
			r.next(last)
		}
		if took := time.Since(began); took < 5*slack {
			t.Errorf("six heartbeats came in %v", took)
		}
	})
}
