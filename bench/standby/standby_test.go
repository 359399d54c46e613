// Package standby measures the SDK's failover to distant coordinators, over the
// kernel's own TCP with 1,500-byte packets. It needs root.
//
//	go test ./bench/standby -bench . -benchtime 3x
package standby

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/testing/packets"
)

const (
	roundTrip = 70 * time.Millisecond
	signing   = 70 * time.Millisecond
	before    = 3 * time.Second
	after     = 4 * time.Second
)

// BenchmarkFailover freezes a client's own coordinator, and perhaps its next two.
// It reports the requests that then took over 250 ms, in milliseconds of traffic.
func BenchmarkFailover(b *testing.B) {
	if err := packets.Isolate(); err != nil {
		b.Skip(err)
	}
	network, err := packets.New(packets.Config{MTU: 1500, Congestion: "cubic"})
	if err != nil {
		b.Fatal(err)
	}
	defer network.Close()
	// The rates are one coordinator's share of the peak, and one site's.
	for _, rate := range []int{4300, 10000} {
		for _, loss := range []float64{0, 0.001} {
			for _, frozen := range []int{1, 3} {
				b.Run(fmt.Sprintf("rate=%d/loss=%v/frozen=%d", rate, loss, frozen), func(b *testing.B) {
					var late atomic.Int64
					for b.Loop() {
						path, err := network.Path()
						if err != nil {
							b.Fatal(err)
						}
						path.Set(packets.Conditions{Delay: roundTrip / 2, Loss: loss})
						failOver(b, path, rate, frozen, &late)
					}
					b.ReportMetric(float64(late.Load())*1000/float64(rate*b.N), "late-ms")
					b.ReportMetric(0, "ns/op")
				})
			}
		}
	}
}

func failOver(b *testing.B, path *packets.Path, rate, frozen int, late *atomic.Int64) {
	cluster := apitest.NewCluster(b)
	cfg := client.Config{Access: client.Access{Identity: cluster.Identity(b, cluster.Client)}}
	var coordinators []*apitest.Coordinator
	for i := range 7 {
		co := cluster.StartAt(b, netip.AddrPortFrom(packets.FarHost, 0).String(), 1)
		co.Handle(func(call *service.Call) { time.AfterFunc(signing, func() { cluster.Serve(call) }) })
		url := co.URL
		if i > 0 {
			url = "http://" + netip.AddrPortFrom(path.Far, netip.MustParseAddrPort(co.Address).Port()).String()
		}
		coordinators, cfg.Coordinators = append(coordinators, co), append(cfg.Coordinators, url)
	}
	c, err := client.New(cfg)
	if err != nil {
		b.Error(err)
		return
	}
	defer c.Close()
	key, message, stamp := client.KeyID(cluster.Key("default", "k").ID), make([]byte, 256), client.Stamp(cluster.Stamp().String())
	var calls sync.WaitGroup
	start, fault := time.Now(), int(before.Seconds())*rate
	for i := range int((before + after).Seconds()) * rate {
		due := start.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		if i == fault {
			for _, co := range coordinators[:frozen] {
				defer co.Freeze()()
			}
		}
		calls.Go(func() {
			_, err := c.Sign(context.Background(), stamp.ID(fmt.Sprint("payout-", i)), key, message)
			if i > fault-rate && (err != nil || time.Since(due) > 250*time.Millisecond) {
				late.Add(1)
			}
		})
	}
	calls.Wait()
}
