package interop_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/client/sqlstore"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// BenchmarkJobs sets SignJob on PostgreSQL beside Sign. Run it with a -benchtime such as 2000x.
func BenchmarkJobs(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Options{Pool: 200_000})
	store, c, key, message := sqlstore.New(postgres(b)), cluster.Client(), cluster.Keys[0].ID, make([]byte, 256)
	done := client.Job{ID: "done", Key: key, Message: message}
	for _, way := range []struct {
		name string
		sign func() ([]byte, error)
	}{
		{"Sign", func() ([]byte, error) {
			id, err := c.NewRequestID(b.Context(), "")
			cluster.Must(err)
			return c.Sign(b.Context(), id, key, message)
		}},
		{"SignJob", func() ([]byte, error) {
			return c.SignJob(b.Context(), store, client.Job{ID: rand.Text(), Key: key, Message: message})
		}},
		{"SignJob again", func() ([]byte, error) { return c.SignJob(b.Context(), store, done) }},
	} {
		for _, workers := range []int{1, 256} {
			b.Run(fmt.Sprint(way.name, "/", workers), func(b *testing.B) {
				var working sync.WaitGroup
				var started, waited atomic.Int64
				for range workers {
					working.Go(func() {
						for started.Add(1) <= int64(b.N) {
							began := time.Now()
							if _, err := way.sign(); err != nil {
								b.Error(err)
							}
							waited.Add(int64(time.Since(began)))
						}
					})
				}
				working.Wait()
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
				b.ReportMetric(float64(waited.Load())/1e6/float64(b.N), "ms/call")
			})
		}
	}
}

// BenchmarkLabels times a JSON batch of 1,000 whose labels the gateway has not seen, and then again.
func BenchmarkLabels(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Options{Pool: 200_000})
	var first, again time.Duration
	for b.Loop() {
		labels, requests := make([]string, 1000), make([]string, 1000)
		for i := range labels {
			labels[i] = rand.Text()
			requests[i] = `{"label":"` + labels[i] + `","message":"aGk="}`
		}
		_, err := cluster.Client().CreateKeys(b.Context(), "", labels, nil)
		cluster.Must(err)
		for _, total := range []*time.Duration{&first, &again} {
			request, err := http.NewRequest(http.MethodPost, cluster.Coordinators[0].URL()+"/v1/sign/batch", strings.NewReader(`{"requests":[`+strings.Join(requests, ",")+`]}`))
			cluster.Must(err)
			request.Header.Set("Authorization", "Bearer "+cluster.Token)
			began := time.Now()
			response, err := http.DefaultClient.Do(request)
			cluster.Must(err)
			reply, err := io.ReadAll(response.Body)
			if *total += time.Since(began); err != nil || response.Body.Close() != nil || bytes.Contains(reply, []byte(`"code"`)) {
				b.Fatalf("%v: %.300s", err, reply)
			}
		}
	}
	b.ReportMetric(first.Seconds()*1000/float64(b.N), "ms/unseen")
	b.ReportMetric(again.Seconds()*1000/float64(b.N), "ms/seen")
}
