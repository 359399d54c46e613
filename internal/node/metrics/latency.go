package metrics

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelway.example/oncesig/internal/protocol/service"
)

// bounds are the tops of the buckets, in seconds.
var bounds = [...]float64{.0005, .001, .0025, .005, .0075, .01, .015, .02, .025, .03, .04, .05, .06, .075, .1, .125, .15, .2, .25, .35, .5, .75, 1}

// histogram is not the library's, which cannot count a batch's requests at once, and would take two contended atomic adds for each stage.
type histogram struct {
	buckets [len(bounds) + 1]uint64
	seconds float64
}

func (h *histogram) add(took time.Duration, requests int) {
	if requests > 0 {
		seconds := float64(took) / float64(time.Second)
		i, _ := slices.BinarySearch(bounds[:], seconds)
		h.buckets[i] += uint64(requests)
		h.seconds += seconds * float64(requests)
	}
}

func (s scrape) histogram(name, help string, h *histogram) {
	upTo, count := map[float64]uint64{}, uint64(0)
	for i, bound := range bounds {
		count += h.buckets[i]
		upTo[bound] = count
	}
	s.out <- prometheus.MustNewConstHistogram(s.describe(name, help), count+h.buckets[len(bounds)], h.seconds, upTo)
}

// Latency has histograms of the time from a request's arrival to its answer, and of each stage. It is safe for concurrent use.
type Latency struct {
	mu     sync.Mutex
	all    histograms
	others map[string]histogram // by method
}

type histograms struct {
	signed, refused histogram
	stages          [service.Stages]histogram
}

// Add counts requests that were answered together. A stage's histogram has only those that spent time in it.
func (l *Latency) Add(took time.Duration, times *service.Times, signed, refused int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all.signed.add(took, signed)
	l.all.refused.add(took, refused)
	for stage := range service.Stages {
		if spent := times.In(stage); spent > 0 {
			l.all.stages[stage].add(spent, signed+refused)
		}
	}
}

// AddOther counts a call that had no request for a signature answered. No alert reads these, since no time is promised for them.
func (l *Latency) AddOther(method string, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.others == nil {
		l.others = map[string]histogram{}
	}
	h := l.others[method]
	h.add(took, 1)
	l.others[method] = h
}

func (s scrape) latency(l *Latency) {
	l.mu.Lock()
	all, others := l.all, maps.Clone(l.others)
	l.mu.Unlock()
	for method, h := range others {
		s.with("method", method).histogram("other_call_seconds", "Time from arrival to answer of the calls that request_seconds leaves out, such as those about keys.", &h)
	}
	const help = "Time from a request's arrival to its answer, with the job store's."
	s.with("outcome", "signed").histogram("request_seconds", help, &all.signed)
	s.with("outcome", "refused").histogram("request_seconds", help, &all.refused)
	for stage := range service.Stages {
		s.with("stage", stage.String()).histogram("stage_seconds", "Time in one stage, of the requests that passed it.", &all.stages[stage])
	}
}
