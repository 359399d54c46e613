package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelway.example/oncesig/internal/protocol/service"
)

// Latency is a histogram of the time from a call's arrival to its answer.
type Latency struct {
	seconds         *prometheus.HistogramVec
	signed, refused prometheus.Observer
}

// NewLatency returns an empty histogram.
func NewLatency() *Latency {
	seconds := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "oncesig_coordinator_request_seconds",
		Help:    "Time from a call's arrival to its answer.",
		Buckets: []float64{.001, .0025, .005, .01, .025, .05, .075, .1, .15, .2, .25, .5, 1},
	}, []string{"outcome"})
	return &Latency{seconds: seconds, signed: seconds.WithLabelValues("signed"), refused: seconds.WithLabelValues("refused")}
}

// Time starts the clock for calls that have not been submitted yet.
func (l *Latency) Time(calls []*service.Call) {
	var last *timedCaller
	for _, call := range calls {
		if last == nil || last.caller != call.Caller {
			last = &timedCaller{latency: l, caller: call.Caller, start: time.Now()}
		}
		call.Caller = last
	}
}

type timedCaller struct {
	latency *Latency
	caller  service.Caller
	start   time.Time
}

func (t *timedCaller) Answer(call *service.Call) {
	histogram := t.latency.signed
	if call.Refusal != nil {
		histogram = t.latency.refused
	}
	histogram.Observe(time.Since(t.start).Seconds())
	t.caller.Answer(call)
}
