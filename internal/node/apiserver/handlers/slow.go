package handlers

import (
	"context"
	"log/slog"
	"regexp"
	"strings"
	"time"

	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/metrics"
	"keelway.example/oncesig/internal/protocol/service"
)

// The most slow calls that are logged in a second, for all clients' requests together and for strangers.
// Clients' other calls have a sample of their own, since making many keys is always slow.
const clientsSlowLines, strangersSlowLines, othersSlowLines = 5, 1, 1

// timer feeds the histograms, and logs a sample of the calls that miss the promise.
type timer struct {
	log                        *slog.Logger
	latency                    *metrics.Latency
	clients, strangers, others allowance
}

// Timed ends a call's time as its reply is about to be written, and returns its stages.
func (a *API) Timed(p *admission.Pass, took time.Duration) service.Times {
	return a.timer.note(p, &p.Timing, took)
}

// timeAnswer is Timed for one call of a stream.
func (l *timer) timeAnswer(p *admission.Pass, call *service.Call, now time.Time) {
	t := admission.Timing{Arrived: call.Arrived, Traceparent: p.Timing.Traceparent, Last: requestOf(call), Signed: 1}
	if call.Refusal != nil {
		t.Signed, t.Refused = 0, 1
	}
	l.note(p, &t, now.Sub(call.Arrived))
}

func requestOf(call *service.Call) admission.Request {
	return admission.Request{Call: call, Refusal: call.Refusal, Began: call.Arrived, Times: call.Times}
}

func (l *timer) note(p *admission.Pass, t *admission.Timing, took time.Duration) service.Times {
	times := t.Times(took)
	lines, most := &l.clients, clientsSlowLines
	switch {
	case t.Signed+t.Refused > 0:
		l.latency.Add(took, &times, t.Signed, t.Refused)
	case t.Method != "":
		l.latency.AddOther(t.Method, took)
		lines, most = &l.others, othersSlowLines
	default:
		return times
	}
	if took <= timing.Promise {
		return times
	}
	if p.Stranger() {
		lines, most = &l.strangers, strangersSlowLines
	}
	if missed, ok := lines.take(most); ok {
		l.log.LogAttrs(context.Background(), slog.LevelInfo, "slow call", describeSlow(p, t, took, times, missed)...)
	}
	return times
}

func describeSlow(p *admission.Pass, t *admission.Timing, took time.Duration, times service.Times, missed int) []slog.Attr {
	facts := []slog.Attr{slog.String("job", t.Last.Job)}
	if t.Last.Call != nil {
		facts[0] = slog.String("request_id", t.Last.Call.ID.String())
	} else if t.Signed+t.Refused == 0 {
		facts[0] = slog.String("method", t.Method)
	}
	facts = append(facts, slog.String("client", p.Client.String()), slog.String("timing", string(admission.AppendServerTiming(nil, took, &times))))
	if times.Slowest != 0 {
		facts = append(facts, slog.Int("slowest_party", int(times.Slowest)))
	}
	if t.Last.Refusal != nil {
		facts = append(facts, slog.String("code", string(t.Last.Refusal.Code)))
	}
	if n := t.Signed + t.Refused; n > 1 {
		facts = append(facts, slog.Int("requests", n))
	}
	if parent := traceparent(t.Traceparent); parent != "" {
		facts = append(facts, slog.String("traceparent", parent))
	}
	if missed > 0 {
		facts = append(facts, slog.Int("not_logged", missed))
	}
	return facts
}

// traceparentForm has a version, the IDs of a trace and a span, and flags. A later version than 00 may go on after a dash.
var traceparentForm = regexp.MustCompile(`^(([0-9a-f]{2})-([0-9a-f]{32})-([0-9a-f]{16})-[0-9a-f]{2})(-|$)`)

// traceparent is the fields of that header which W3C Trace Context defines, or nothing. That says to ignore an invalid one.
func traceparent(headers []string) string {
	if len(headers) != 1 {
		return ""
	}
	m := traceparentForm.FindStringSubmatch(headers[0])
	if m == nil || m[2] == "ff" || m[2] == "00" && m[5] != "" || strings.Trim(m[3], "0") == "" || strings.Trim(m[4], "0") == "" {
		return ""
	}
	return m[1]
}
