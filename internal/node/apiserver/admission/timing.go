package admission

import (
	"strconv"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
)

// Request is one that has had its answer, from the parties or the job store.
type Request struct {
	Job     string
	Call    *service.Call // if it is no job
	Refusal *service.Refusal
	Began   time.Time // when its first stage after reading did
	Times   service.Times
}

// Timing is where a call's time has gone. A batch is answered as one, so it has the times of its last request.
type Timing struct {
	Method      string // a name of the server's own, or none for a probe
	Arrived     time.Time
	Traceparent []string // the headers of that name, unchecked

	Last            Request
	lastEnd         time.Time
	Signed, Refused int
}

// Answered notes one of the call's requests, and whether that has a signature.
func (p *Pass) Answered(r Request, signed bool) {
	end := r.Began.Add(r.Times.Total())
	p.mu.Lock()
	defer p.mu.Unlock()
	if t := &p.Timing; t.Signed+t.Refused == 0 || end.After(t.lastEnd) {
		t.Last, t.lastEnd = r, end
	}
	if signed {
		p.Timing.Signed++
	} else {
		p.Timing.Refused++
	}
}

// Times divides the whole of a call's time, once all its requests have been answered.
func (t *Timing) Times(took time.Duration) (times service.Times) {
	if t.Signed+t.Refused > 0 {
		reading := min(max(t.Last.Began.Sub(t.Arrived), 0), took)
		times.Add(service.Reading, reading)
		times.Divide(took-reading, &t.Last.Times, service.Replying)
	}
	return times
}

// tenth is the resolution of Server-Timing.
const tenth = time.Millisecond / 10

// AppendServerTiming writes the value of that header: each stage that took any time, and the total, in milliseconds.
func AppendServerTiming(b []byte, took time.Duration, times *service.Times) []byte {
	for stage := range service.Stages {
		if spent := times.In(stage); spent >= tenth/2 {
			b = append(appendMetric(b, stage.String(), spent), ", "...)
		}
	}
	return appendMetric(b, "total", took)
}

func appendMetric(b []byte, name string, spent time.Duration) []byte {
	tenths := int64((spent + tenth/2) / tenth)
	return append(strconv.AppendInt(append(append(b, name...), ";dur="...), tenths/10, 10), '.', '0'+byte(tenths%10))
}
