package datagram

import (
	"testing"
	"time"
)

func TestMessagesArriveOnTime(t *testing.T) {
	for name, c := range map[string]struct {
		road     road
		p99      time.Duration
		overhead float64
		size     int
	}{
		"clean":           {road{delay: 35 * ms}, 36 * ms, 1.09, 1452},
		"0.1% loss":       {road{delay: 35 * ms, loss: 0.001}, 36 * ms, 1.2, 1452},
		"1% loss":         {road{delay: 35 * ms, loss: 0.01}, 36 * ms, 1.35, 1452},
		"5% loss":         {road{delay: 35 * ms, loss: 0.05}, 36 * ms, 1.65, 1452},
		"far":             {road{delay: 100 * ms, loss: 0.01}, 101 * ms, 1.45, 1452},
		"near":            {road{delay: 10 * ms, loss: 0.01}, 40 * ms, 1.3, 1452},
		"one room":        {road{delay: ms / 10, loss: 0.01}, 15 * ms, 1.1, 1452},
		"bursts":          {road{delay: 35 * ms, loss: 0.001, burst: 10}, 140 * ms, 1.35, 1452},
		"reordered":       {road{delay: 35 * ms, loss: 0.01, reorder: 0.2, duplicates: 0.1}, 46 * ms, 1.5, 1452},
		"jitter":          {road{delay: 35 * ms, loss: 0.01, jitter: 20 * ms}, 56 * ms, 1.7, 1452},
		"least MTU":       {road{delay: 35 * ms, loss: 0.01, mtu: 1232}, 36 * ms, 1.35, 1232},
		"large MTU":       {road{delay: 35 * ms, mtu: 59972}, 36 * ms, 1.25, 59900},
		"large and lossy": {road{delay: 35 * ms, mtu: 59972, loss: 0.01}, 36 * ms, 2.2, 59900},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := newWorld(t, 1).connect(Urgent, c.road)
			a.run(2 * time.Second)
			converse(a, b, 30*time.Second)
			p99, overhead := quantile(b.delays, 0.99), float64(a.road.bytes)/float64(b.gotBytes)
			t.Logf("p99 %v, slowest %v, %.3f times the bytes, %+v", p99, quantile(b.delays, 1), overhead, a.Stats())
			if p99 > c.p99 || overhead > c.overhead || a.Stats().Size != c.size || a.tlsBytes > 1000 {
				t.Errorf("want at most %v and %.2f, in datagrams of %d; TLS carried %d bytes", c.p99, c.overhead, c.size, a.tlsBytes)
			}
		})
	}
}
