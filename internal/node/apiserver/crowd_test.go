package apiserver_test

import (
	"testing"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
)

func TestACrowdOfBusyStreamsIsAskedForFewerBatches(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster)
		r.patience = bulkPatience
		r.Period.Store(int64(10 * time.Millisecond))
		var streams []pb.Signer_SignStreamClient
		for range 20 {
			streams = append(streams, r.open())
		}
		// round has each stream send several batches, and returns the gap that the last answer asks for.
		round := func(streams []pb.Signer_SignStreamClient) (gap uint32) {
			const batches = 12
			time.Sleep(10 * time.Millisecond)
			for _, stream := range streams {
				for range batches {
					r.send(stream, r.batch(1))
				}
			}
			for _, stream := range streams {
				for answers := 0; answers < batches; {
					got := r.next(stream)
					answers, gap = answers+len(got.Answers), got.GapMicros
				}
			}
			return gap
		}
		await := func(streams []pb.Signer_SignStreamClient, want uint32) {
			for began := time.Now(); round(streams) != want; {
				if time.Since(began) > bulkPatience/2 {
					t.Fatalf("%d streams were never asked for a gap of %d", len(streams), want)
				}
			}
		}
		for began := time.Now(); time.Since(began) < 600*time.Millisecond; {
			if gap := round(streams[:10]); gap != 0 {
				t.Fatalf("ten streams were asked for a gap of %d", gap)
			}
		}
		await(streams, 20_000)
		await(streams[:1], 0)
	})
}
