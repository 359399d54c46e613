// Package report judges a run by its workload, and describes it in JSON, in a
// few lines of text and on one page of plots.
//
// The main fields of the JSON are:
//
//   - p50_ms, p99_ms: The time from when a request was due to its first valid signature. One that was
//     never signed counts as 1,000,000.
//   - streams: For each stream, the worst ten seconds of its first tries and of its retries
//   - late_spells, unsigned_spells: When the calls that missed their time were due, and the stage in
//     which they waited longest. FILE.misses.jsonl has a line for each such call.
//   - windows_10s: On many machines, each also has its requests' stages, and how busy each node's steps were
//   - cost_v: The CPU that all nodes spent on one signature. The unit V is the time of one
//     crypto/ed25519.Verify in the same run.
//   - signer_syncs_per_s: The file syncs of the party that made most
//   - node_bytes_per_signature: Traffic between nodes. packet_bytes_per_signature adds headers and
//     parity.
//   - nonces_made_per_share: Under 1 means that the pools shrank, so the cost is too low
//   - send_delay_p99_ms, machine_busy_cores, notes: Whether the harness itself was late. If so, the
//     times say more about the machine than about the cluster. As root, --harness-first runs it ahead
//     of the nodes.
package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"keelway.example/oncesig/internal/testing/harness/callers"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/leaks"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/meter"
	"keelway.example/oncesig/internal/testing/harness/races"
	"keelway.example/oncesig/internal/testing/harness/stage"
	"keelway.example/oncesig/internal/testing/harness/trace"
	"keelway.example/oncesig/internal/testing/harness/waits"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// Missed is the latency, in milliseconds, of a request that was never signed.
const Missed = 1e6

// Setup is how a run was made, beyond what its workload says.
type Setup struct {
	Scale       float64      `json:"scale"`
	Binding     string       `json:"binding"`
	Cells       int          `json:"cells"`
	API         workload.API `json:"api"`
	Approver    bool         `json:"approver,omitempty"`
	Gateway     string       `json:"gateway,omitempty"`
	Cores       int          `json:"cores,omitempty"`
	KeygenS     float64      `json:"keygen_s,omitempty"`
	KeygenCPU   float64      `json:"keygen_cpu_us_per_key,omitempty"` // refill runs meanwhile, and is counted
	StockS      float64      `json:"pool_fill_s,omitempty"`
	CallerSites []string     `json:"caller_sites,omitempty"`
	meter.Weather
}

// Evidence is everything that was gathered. A nil checker's result means that
// its check could not be made.
type Evidence struct {
	Workload *workload.Workload
	Setup    Setup
	Record   *load.Record
	Batches  *trace.Log // nil if they were not seen
	Readings []meter.Reading
	Traffic  *[2]stage.Traffic // at the start of the load and at its end
	Faults   []stage.Done
	Troubles []string
	Notes    []string
	Capture  *capture.Verdict
	// AllowLostCaptures lets the shares that are left stand for all.
	AllowLostCaptures bool
	// LostCaptures names the machines that lost all or part of their capture.
	LostCaptures []string
	Hosts        []meter.Strain // of a run on many machines
	Waits        *waits.Result
	Leaks        *leaks.Result
	Races        *races.Result
	Callers      []callers.Result
}

// Report is the outcome of a run. CONTRIBUTING.md#the-harness explains its main fields.
type Report struct {
	Passed   bool     `json:"passed"`
	Failures []string `json:"failures"`
	Notes    []string `json:"notes,omitempty"`
	Workload string   `json:"workload"`
	Duration float64  `json:"duration_s"`
	Setup
	Connections  int               `json:"connections"`
	RealSessions bool              `json:"each_session_is_a_connection"`
	Network      *workload.Network `json:"network,omitempty"`

	Service
	P999        float64 `json:"p999_ms"`
	WorstWindow float64 `json:"worst_window_fraction_in_time"`
	Late        int64   `json:"attempts_past_answer_ms"`
	LongCalls   int64   `json:"sdk_calls_past_answer_ms,omitempty"`
	Cost
	Volume
	Holdings
	Misses

	Signatures     int64                   `json:"signatures"`
	Attempts       int64                   `json:"attempts"`
	Retries        int64                   `json:"retries"`
	Resent         int64                   `json:"resent_after_break"`
	Left           int64                   `json:"sessions_that_left_a_silent_coordinator"`
	Unreachable    int64                   `json:"retries_to_dead_coordinator"`
	Verified       int64                   `json:"signatures_verified"`
	OutcomeUnknown int64                   `json:"outcome_unknown"`
	InDoubt        int64                   `json:"in_doubt"`
	Unsigned       int64                   `json:"unsigned"`
	Again          int64                   `json:"sent_again_after_the_load"`
	Refusals       map[string]int64        `json:"refusals"`
	Reasons        map[string]*load.Reason `json:"refusal_reasons"`
	SendDelayP99   float64                 `json:"send_delay_p99_ms"`
	SendDelayMax   float64                 `json:"send_delay_max_ms"`

	Checks       []Check          `json:"checks"`
	Capture      *capture.Verdict `json:"capture,omitempty"`
	LostCaptures []string         `json:"lost_captures,omitempty"`
	Hosts        []meter.Strain   `json:"machines,omitempty"`
	Stolen       int              `json:"key_shares_solved"`
	Waits        *waits.Result    `json:"receipts,omitempty"`
	Leaks        *leaks.Result    `json:"secret_search,omitempty"`
	Races        *races.Result    `json:"races,omitempty"`
	Callers      []callers.Result `json:"sdk_callers,omitempty"`
	Faults       []stage.Done     `json:"faults"`
	Streams      []Stream         `json:"streams"`
	Windows      []Window         `json:"windows_10s"`
	Timeline     []Moment         `json:"timeline"`
}

// Service is what clients got in some span.
type Service struct {
	Rate       float64 `json:"signatures_per_s"`
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	LongestGap float64 `json:"longest_gap_ms"`
	Requests   int64   `json:"requests"`
	InTime     float64 `json:"fraction_in_time"`
}

// Stream is what one of the workload's streams got.
type Stream struct {
	Name     string  `json:"name"`
	Requests int64   `json:"requests"`
	Signed   int64   `json:"signed"`
	InTime   float64 `json:"fraction_in_time"`
	P50      float64 `json:"p50_ms"`
	P99      float64 `json:"p99_ms"`
	Firsts   Stretch `json:"worst_sliding_10s"`
	Retries  Stretch `json:"worst_sliding_10s_of_retries"`
}

// Stretch is the ten seconds in which least was in time.
type Stretch struct {
	From     int     `json:"from_s"`
	Requests int64   `json:"requests"`
	InTime   float64 `json:"fraction_in_time"`
}

func worstOf(series load.Series) Stretch {
	served, from := series.Worst(0, int(windowLength/time.Second))
	return Stretch{from, served.Requests, served.Fraction()}
}

const windowLength = 10 * time.Second

// Window is ten seconds of a run.
type Window struct {
	From float64 `json:"from_s"`
	To   float64 `json:"to_s"`
	Service
	Spent
}

// Moment is one second of a run.
type Moment struct {
	Second  int                `json:"s"`
	Due     int64              `json:"due"`
	Signed  int64              `json:"signed"`
	Refused int64              `json:"refused"`
	InTime  int64              `json:"in_time"` // of those due
	P50     float64            `json:"p50_ms"`
	P99     float64            `json:"p99_ms"`
	Pool    map[string]int     `json:"pool"`
	RSS     map[string]float64 `json:"rss_mib"`  // of the largest party and coordinator
	Disk    float64            `json:"disk_mib"` // of the largest party
}

// New judges a run.
func New(e *Evidence) *Report {
	rec, length := e.Record, e.Workload.Duration.Duration()
	r := &Report{
		Workload: e.Workload.Name, Duration: length.Seconds(), Setup: e.Setup, Failures: append([]string{}, e.Troubles...), Notes: e.Notes,
		Attempts: rec.Attempts, Retries: rec.Retries, Resent: rec.Resent, Unreachable: rec.Unreachable, Verified: rec.Verified,
		Connections: rec.Connections, RealSessions: !rec.Shared, WorstWindow: 1, Late: rec.Late.Count, Left: rec.Left, LongCalls: rec.LongCalls, Network: e.Workload.Cluster.Network,
		OutcomeUnknown: rec.OutcomeUnknown, InDoubt: rec.InDoubt, Unsigned: rec.Unsigned.Count, Again: rec.Again, Refusals: rec.Refusals, Reasons: rec.Reasons,
		SendDelayP99: quantile(rec.SendDelay, 0.99, rec.SendDelay.Count()),
		SendDelayMax: quantile(rec.SendDelay, 1, rec.SendDelay.Count()),
		LostCaptures: e.LostCaptures, Hosts: e.Hosts, Callers: e.Callers,
		Capture: e.Capture, Waits: e.Waits, Leaks: e.Leaks, Races: e.Races, Faults: append([]stage.Done{}, e.Faults...),
	}
	slices.SortStableFunc(r.Faults, func(a, b stage.Done) int { return cmp.Compare(a.Planned, b.Planned) })
	whole := sum(rec, 0, length)
	r.Service, r.P999, r.Signatures = service(rec, 0, length), quantile(whole.Latency, 0.999, whole.Requests), whole.New
	for i, s := range rec.Streams {
		r.Streams = append(r.Streams, Stream{
			Name: e.Workload.Streams[i].Name, Requests: s.Requests, Signed: s.Latency.Count(), InTime: s.Fraction(),
			P50: quantile(s.Latency, 0.5, s.Requests), P99: quantile(s.Latency, 0.99, s.Requests), Firsts: worstOf(s.Firsts), Retries: worstOf(s.Retries),
		})
	}
	processes := lives(e.Readings)
	for from := time.Duration(0); from < length; from += windowLength {
		to := min(from+windowLength, length)
		r.Windows = append(r.Windows, Window{from.Seconds(), to.Seconds(), service(rec, from, to), spentIn(processes, rec.Start.Add(from), rec.Start.Add(to))})
		r.WorstWindow = min(r.WorstWindow, r.Windows[len(r.Windows)-1].InTime)
	}
	for at := time.Duration(0); at < length; at += time.Second {
		s := sum(rec, at, at+time.Second)
		r.Timeline = append(r.Timeline, Moment{
			Second: len(r.Timeline), Due: s.Requests, Signed: s.New, Refused: s.Refused, InTime: s.InTime,
			P50: quantile(s.Latency, 0.5, s.Requests), P99: quantile(s.Latency, 0.99, s.Requests),
			Pool: map[string]int{}, RSS: map[string]float64{},
		})
	}
	r.account(e)
	r.weigh(e)
	r.explain(e)
	r.judge(e)
	return r
}

// sum adds up the seconds that a span touches.
func sum(rec *load.Record, from, to time.Duration) (total load.Second) {
	for i := int(from / time.Second); i < len(rec.Seconds) && time.Duration(i)*time.Second < to; i++ {
		total.Merge(&rec.Seconds[i])
	}
	return total
}

func service(rec *load.Record, from, to time.Duration) Service {
	s := sum(rec, from, to)
	return Service{
		Rate: round(float64(s.New) / (to - from).Seconds()), Requests: s.Requests, InTime: s.Fraction(),
		P50: quantile(s.Latency, 0.5, s.Requests), P99: quantile(s.Latency, 0.99, s.Requests),
		LongestGap: float64(rec.LongestGap(from, to).Milliseconds()),
	}
}

func quantile(h load.Histogram, q float64, total int64) float64 {
	d, ok := h.Quantile(q, total)
	if !ok {
		return Missed
	}
	return round(d.Seconds() * 1000)
}

func round(f float64) float64 { return math.Round(f*100) / 100 }

// Save writes the report as JSON.
func (r *Report) Save(path string) error {
	text, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return fmt.Errorf("encoding the report: %w", err)
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
