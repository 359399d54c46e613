package load

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// Record is what one machine's clients saw. Its size depends on the length of
// the run and not on the rate, and records of several machines add up.
type Record struct {
	Start       time.Time
	Within      time.Duration // the limit for being served
	Connections int
	Shared      bool // by the sessions, which are then not connections of their own

	Requests      int64
	Attempts      int64
	Retries       int64
	Resent        int64 // after a connection broke
	Unreachable   int64 // retries aimed at a dead coordinator
	Again         int64 // requests that were sent once more after the load
	AtRisk        int64 // those of them that had been signed around a power loss
	GivenWhenCalm int64 // those of them that were refused then, and got their signatures when asked for a few at a time
	// NeverGiven is some that did not, each with its last refusal.
	NeverGiven     []string
	Breaks         int64
	Left           int64 // times that a session left a silent coordinator
	Verified       int64
	OutcomeUnknown int64 // requests that ended so
	InDoubt        int64 // likewise
	LongCalls      int64 // of an SDK, that went on past answer_ms
	Refusals       map[string]int64
	// Reasons counts refusals by code and text, up to some number of texts.
	Reasons map[string]*Reason

	Seconds []Second
	Windows []Series     // as in the workload
	Streams []Population // as in the workload
	// A bit for each millisecond in which a request was due, or first signed.
	Due, Signed Millis

	Violations   map[workload.Check]*Violations
	Late         Violations // of answer_ms
	Unsigned     Violations // requests that never got a signature, without those sent with a changed message
	Misses       Misses
	SendDelay    Histogram // how far behind its schedule the harness was
	VerifyMicros []float64
}

// Reason is how often, and from when to when, a refusal was given.
type Reason struct {
	Count int64   `json:"count"`
	First float64 `json:"first_s"`
	Last  float64 `json:"last_s"`
}

// Served counts requests, and those that were signed in time.
type Served struct{ Requests, InTime int64 }

func (s *Served) add(inTime bool) {
	if s.Requests++; inTime {
		s.InTime++
	}
}

func (s *Served) merge(o Served) { s.Requests, s.InTime = s.Requests+o.Requests, s.InTime+o.InTime }

// Fraction is the share in time, or 1 of none.
func (s Served) Fraction() float64 {
	if s.Requests == 0 {
		return 1
	}
	return float64(s.InTime) / float64(s.Requests)
}

// Series counts requests by the second in which they were due.
type Series []Served

// Add counts one request.
func (s *Series) Add(due time.Duration, inTime bool) { at(s, int(due/time.Second)).add(inTime) }

func (s *Series) merge(o Series) {
	for i := range o {
		at(s, i).merge(o[i])
	}
}

// Total adds up all the seconds.
func (s Series) Total() (total Served) {
	for _, second := range s {
		total.merge(second)
	}
	return total
}

// Worst finds the stretch of so many seconds with the least share in time. It tries
// every stretch that begins at a second from first on, and ends within the series.
func (s Series) Worst(first, length int) (worst Served, from int) {
	for i := min(first, len(s)); i <= first || i+length <= len(s); i++ {
		if stretch := s[min(i, len(s)):min(i+length, len(s))].Total(); worst.Requests == 0 || stretch.Fraction() < worst.Fraction() {
			worst, from = stretch, i
		}
	}
	return worst, from
}

// Population is what one of the workload's streams got.
type Population struct {
	Timed
	Firsts, Retries Series
}

// Timed is some requests, without those sent with a changed message.
type Timed struct {
	Served
	Latency Histogram // of those that were signed
}

func (t *Timed) add(due, signed time.Duration, inTime bool) {
	if t.Served.add(inTime); signed != never {
		t.Latency.Add(signed - due)
	}
}

func (t *Timed) merge(o *Timed) {
	t.Served.merge(o.Served)
	t.Latency.Merge(o.Latency)
}

// Second is one second of a run.
type Second struct {
	Timed         // requests due in it
	New     int64 // first valid signatures that arrived in it
	Refused int64
}

// Merge adds another second's figures.
func (s *Second) Merge(o *Second) {
	s.New, s.Refused = s.New+o.New, s.Refused+o.Refused
	s.merge(&o.Timed)
}

// Violations counts the failures of one check.
type Violations struct {
	Count, Waived int64
	Examples      []string
}

const (
	maxExamples = 5
	maxReasons  = 40
)

func (v *Violations) add(waived bool, format string, args ...any) {
	if waived {
		v.Waived++
		format += " (waived)"
	} else {
		v.Count++
	}
	if len(v.Examples) < maxExamples || !waived && v.Count == 1 {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

func (v *Violations) merge(o *Violations) {
	if len(v.Examples) < maxExamples || v.Count == 0 && o.Count > 0 {
		v.Examples = append(v.Examples, o.Examples...)
	}
	v.Count, v.Waived = v.Count+o.Count, v.Waived+o.Waived
}

func newRecord(w *workload.Workload) *Record {
	return &Record{
		Within: cmp.Or(w.Pass.Within, 250).Duration(), Windows: make([]Series, len(w.Pass.Serve)),
		Refusals: map[string]int64{}, Reasons: map[string]*Reason{}, Violations: map[workload.Check]*Violations{},
	}
}

// at returns element i of a list that grows as needed.
func at[T any, List ~[]T](list *List, i int) *T {
	if i >= len(*list) {
		*list = append(*list, make([]T, i+1-len(*list))...)
	}
	return &(*list)[i]
}

func (r *Record) second(t time.Duration) *Second { return at(&r.Seconds, int(t/time.Second)) }

func (r *Record) violation(check workload.Check) *Violations {
	if r.Violations[check] == nil {
		r.Violations[check] = &Violations{}
	}
	return r.Violations[check]
}

func (r *Record) refuse(refusal *client.Refusal, t time.Duration) {
	r.Refusals[string(refusal.Code)]++
	r.second(t).Refused++
	r.reason(refusal.Error(), Reason{1, t.Seconds(), t.Seconds()})
}

func (r *Record) reason(text string, more Reason) {
	if known := r.Reasons[text]; known != nil {
		*known = Reason{known.Count + more.Count, min(known.First, more.First), max(known.Last, more.Last)}
	} else if len(r.Reasons) < maxReasons {
		r.Reasons[text] = new(more)
	}
}

func (r *Record) sign(t time.Duration) {
	r.second(t).New++
	r.Signed.set(t)
}

func (r *Record) judge(stream int, due, signed time.Duration, inTime bool) {
	r.Due.set(due)
	r.second(due).add(due, signed, inTime)
	at(&r.Streams, stream).add(due, signed, inTime)
	r.Streams[stream].Firsts.Add(due, inTime)
}

func (r *Record) serve(pass *workload.Pass, of workload.Subject, due time.Duration, via workload.Node, s *workload.Stream, inTime bool) {
	for i := range pass.Serve {
		if pass.Serve[i].Takes(of, due, via, s) {
			r.Windows[i].Add(due, inTime)
		}
	}
}

// Merge adds up the records of one workload's run on several machines.
func Merge(w *workload.Workload, records []*Record) (*Record, error) {
	r := newRecord(w)
	for _, o := range records {
		if len(o.Windows) != len(r.Windows) || o.Within != r.Within || !o.Start.Equal(records[0].Start) {
			return nil, fmt.Errorf("the records are not all of one run of %q", w.Name)
		}
		r.Start = o.Start
		r.add(o)
	}
	return r, nil
}

func (r *Record) add(o *Record) {
	r.Requests, r.Attempts, r.Retries = r.Requests+o.Requests, r.Attempts+o.Attempts, r.Retries+o.Retries
	r.Left, r.Again = r.Left+o.Left, r.Again+o.Again
	r.Connections, r.Shared = r.Connections+o.Connections, r.Shared || o.Shared
	r.Resent, r.Unreachable, r.Breaks = r.Resent+o.Resent, r.Unreachable+o.Unreachable, r.Breaks+o.Breaks
	r.Verified, r.OutcomeUnknown, r.LongCalls = r.Verified+o.Verified, r.OutcomeUnknown+o.OutcomeUnknown, r.LongCalls+o.LongCalls
	r.InDoubt += o.InDoubt
	r.AtRisk += o.AtRisk
	r.GivenWhenCalm += o.GivenWhenCalm
	r.NeverGiven = append(r.NeverGiven, o.NeverGiven...)
	for code, n := range o.Refusals {
		r.Refusals[code] += n
	}
	for text, reason := range o.Reasons {
		r.reason(text, *reason)
	}
	for i := range o.Seconds {
		at(&r.Seconds, i).Merge(&o.Seconds[i])
	}
	for i := range o.Streams {
		at(&r.Streams, i).merge(&o.Streams[i].Timed)
		r.Streams[i].Firsts.merge(o.Streams[i].Firsts)
		r.Streams[i].Retries.merge(o.Streams[i].Retries)
	}
	for i, w := range o.Windows {
		r.Windows[i].merge(w)
	}
	for check, v := range o.Violations {
		r.violation(check).merge(v)
	}
	r.Due.merge(o.Due)
	r.Signed.merge(o.Signed)
	r.Late.merge(&o.Late)
	r.Unsigned.merge(&o.Unsigned)
	r.Misses.merge(&o.Misses)
	r.SendDelay.Merge(o.SendDelay)
	r.VerifyMicros = append(r.VerifyMicros, o.VerifyMicros...)
}

// Millis is a set of milliseconds.
type Millis []uint64

func (m *Millis) set(t time.Duration) {
	*at(m, int(t.Milliseconds()/64)) |= 1 << (t.Milliseconds() % 64)
}

func (m Millis) has(ms int64) bool { return ms/64 < int64(len(m)) && m[ms/64]>>(ms%64)&1 == 1 }

func (m *Millis) merge(o Millis) {
	for i, word := range o {
		*at(m, i) |= word
	}
}

// LongestGap is the longest time, of those that end in a span, for which signing
// stood still: from the first request after one signature until the next signature.
func (r *Record) LongestGap(from, to time.Duration) time.Duration {
	longest, since := int64(0), int64(-1)
	for ms := range to.Milliseconds() {
		if since < 0 && r.Due.has(ms) {
			since = ms
		}
		if since >= 0 && ms >= from.Milliseconds() {
			longest = max(longest, ms-since)
		}
		if r.Signed.has(ms) {
			since = -1
			if r.Due.has(ms) {
				since = ms
			}
		}
	}
	return time.Duration(longest) * time.Millisecond
}

// Histogram counts durations in buckets that are at most 1.6% wide.
type Histogram []int64

const precision = 6 // bits

// Add counts one duration.
func (h *Histogram) Add(d time.Duration) {
	micros := uint64(max(d.Microseconds(), 0))
	shift := max(bits.Len64(micros)-precision-1, 0)
	*at(h, shift<<precision+int(micros>>shift))++
}

// Merge adds another histogram's counts.
func (h *Histogram) Merge(o Histogram) { (*Counts)(h).merge(Counts(o)) }

// Count is the number of durations.
func (h Histogram) Count() (total int64) {
	for _, n := range h {
		total += n
	}
	return total
}

// Quantile is the time within which a fraction q of total fell, rounded up to its
// bucket's end. It reports false if the histogram holds too few of them.
func (h Histogram) Quantile(q float64, total int64) (time.Duration, bool) {
	left := int64(math.Ceil(q * float64(total)))
	for i, n := range h {
		if left -= n; left <= 0 {
			shift := max(i>>precision-1, 0)
			return time.Duration(i-shift<<precision+1) << shift * time.Microsecond, true
		}
	}
	return 0, total == 0
}

// Capacity is the signatures a second, in time or not, of the run's best two seconds.
func (r *Record) Capacity() (most float64) {
	for i := 1; i < len(r.Seconds); i++ {
		most = max(most, float64(r.Seconds[i-1].New+r.Seconds[i].New)/2)
	}
	return most
}

// NewSignatures counts the requests that were signed.
func (r *Record) NewSignatures() (total int64) {
	for i := range r.Seconds {
		total += r.Seconds[i].New
	}
	return total
}
