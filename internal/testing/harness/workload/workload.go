// Package workload reads the files that describe a test run: a cluster, load,
// faults and what counts as passing. workloads/README.md defines the format.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"
)

// Seconds is a time from the start of load, or a length of time.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(math.Round(float64(s) * 1e9)) }

// Millis is a length of time.
type Millis float64

// Duration converts m.
func (m Millis) Duration() time.Duration { return Seconds(m / 1000).Duration() }

// Workload is one file, with its defaults filled in.
type Workload struct {
	Format   int      `json:"format"`
	Name     string   `json:"name"`
	About    string   `json:"about"`
	Seed     Seed     `json:"seed"`
	Duration Seconds  `json:"duration_s"`
	Cluster  Cluster  `json:"cluster"`
	Streams  []Stream `json:"streams"`
	Faults   []Fault  `json:"faults"`
	Pass     Pass     `json:"pass"`
}

// Seed is any 64-bit integer, signed or not.
type Seed uint64

// UnmarshalJSON reads the seed.
func (s *Seed) UnmarshalJSON(data []byte) error {
	var signed int64
	if json.Unmarshal(data, &signed) == nil {
		*s = Seed(signed)
		return nil
	}
	return json.Unmarshal(data, (*uint64)(s))
}

// Count is a whole number, which may be written as 5e6 or 5000000.0.
type Count int

// UnmarshalJSON reads the number.
func (c *Count) UnmarshalJSON(data []byte) error {
	var f float64
	if err := json.Unmarshal(data, &f); err != nil || f != math.Trunc(f) || f < 0 || f > math.MaxInt32 {
		return fmt.Errorf("%s is not a whole number from 0 to %d", data, math.MaxInt32)
	}
	*c = Count(f)
	return nil
}

// Cluster is what exists when the load starts.
type Cluster struct {
	Keys              Count             `json:"keys"`
	Pool              Count             `json:"pool"`
	PoolStart         *Count            `json:"pool_start"`
	Sites             map[string]Nodes  `json:"sites"`
	RoundTrips        map[string]Millis `json:"rtt_ms"`
	Network           *Network          `json:"network"`                // nil means no real packets
	TLS               bool              `json:"tls"`                    // between callers and coordinators
	CoordinatorMemory Count             `json:"coordinator_memory_mib"` // zero means the default
	PartyCores        Count             `json:"party_cores"`            // that all the parties share; zero means all
}

// Network says that the links between nodes are real packets.
type Network struct {
	MTU        Count   `json:"mtu"`
	Loss       float64 `json:"loss"` // between sites
	Congestion string  `json:"congestion"`
}

// API is the way requests reach a coordinator.
type API string

// The APIs.
const (
	Batches API = "stream"  // batches on a gRPC stream
	SDK     API = "sdk"     // the whole SDK, with its retries and failover
	GRPC    API = "grpc"    // one gRPC call for each signature
	JSON    API = "json"    // one HTTP call for each signature
	JSON2   API = "json-h2" // the same from Go's own HTTP client, which offers HTTP/2 as well
)

// APIs lists them all.
var APIs = []API{Batches, SDK, GRPC, JSON, JSON2}

// Stream is one population of clients.
type Stream struct {
	Name     string      `json:"name"`
	Client   Count       `json:"client"` // from 1
	API      API         `json:"api"`    // empty means that of the run
	Sessions Count       `json:"sessions"`
	Via      Nodes       `json:"via"`
	At       []string    `json:"at"`   // sites, which take its sessions in turn; with none, they are at no distance
	Rate     [][]float64 `json:"rate"` // second, requests a second
	Clump    Count       `json:"clump"`
	Keys     Keys        `json:"keys"`
	Bytes    [][]float64 `json:"bytes"` // weight, min, max
	Copy     float64     `json:"copy"`
	Retries  []Retry     `json:"retries"`
	// Persists has callers repeat a call that is refused or slow, as the manual tells them to.
	Persists bool `json:"persists"`
}

// MaxClients is the number of client keys that a workload may use.
const MaxClients = 4

// Clients is the highest client number among the streams.
func (w *Workload) Clients() (n int) {
	for i := range w.Streams {
		n = max(n, int(w.Streams[i].Client))
	}
	return n
}

// Keys says how a stream picks keys.
type Keys struct {
	Zipf      float64 `json:"zipf"`
	Hot       float64 `json:"hot"` // the share of requests that go to the first key, before the rest pick theirs
	Among     Count   `json:"among"`
	Reshuffle Seconds `json:"reshuffle_s"` // zero means never
	// Derived gives each request a path of its own, and so signs with a new child of its key.
	Derived bool `json:"derived"`
	// Path, unless empty, is every request's path instead. A * in it stands for a number of the request's own.
	Path string `json:"path"`
}

// Aim says which coordinator a retry goes to.
type Aim string

// The aims.
const (
	Same  Aim = "same"
	Other Aim = "other"
	Any   Aim = "any"
)

// Retry is a rule for sending some requests again under the same ID.
type Retry struct {
	Share        float64  `json:"share"`
	After        []Millis `json:"after_ms"` // min, max
	Times        *Count   `json:"times"`
	To           Aim      `json:"to"`
	Changed      float64  `json:"changed"`
	OnlyUnsigned bool     `json:"only_unsigned"`
}

// Check names a promise that covers the whole run.
type Check string

// The checks.
const (
	NoNonceReuse Check = "no_nonce_reuse"
	Valid        Check = "valid"
	OneSignature Check = "one_signature"
	StaleWaits   Check = "stale_waits"
	NoWholeKey   Check = "no_whole_key"
	// NoneLost has the signatures that were given around a power loss asked for again, after the load.
	NoneLost Check = "none_lost"
	// These two demand that the witnesses were put to the test.
	RefusedDraws Check = "refused_draws"
	RivalBatches Check = "rival_batches"
)

// Checks lists them all.
var Checks = []Check{NoNonceReuse, Valid, OneSignature, StaleWaits, NoWholeKey, NoneLost, RefusedDraws, RivalBatches}

// Span is a stretch of the run, From included and To not.
type Span struct {
	From Seconds `json:"from_s"`
	To   Seconds `json:"to_s"`
}

// Has reports whether t lies in the span.
func (s Span) Has(t time.Duration) bool { return s.From.Duration() <= t && t < s.To.Duration() }

// Waiver excuses violations of one check for a while.
type Waiver struct {
	Check Check `json:"check"`
	Span
}

// Subject is what a window judges.
type Subject string

// The subjects.
const (
	Requests Subject = "requests" // each by its first valid signature, from any attempt
	Retries  Subject = "retries"  // the attempts that retry rules send, each by its own answer
	Capacity Subject = "capacity" // the requests, as a share of what the run's best two seconds show that the cluster can sign
)

// Window is a span whose requests must be served.
type Window struct {
	Span
	Of       Subject  `json:"of"` // empty means Requests
	Via      Nodes    `json:"via"`
	Client   Count    `json:"client"`    // zero means any
	Stream   string   `json:"stream"`    // empty means any
	Every    Seconds  `json:"every_s"`   // splits it into windows of this length, which take its place
	Sliding  Count    `json:"sliding_s"` // has it judged by its worst stretch of this many whole seconds
	Fraction *float64 `json:"fraction"`
}

// Takes reports whether the window judges a stream's request or retry.
func (w *Window) Takes(of Subject, due time.Duration, via Node, s *Stream) bool {
	return w.Has(due) && (w.Of == Retries) == (of == Retries) && w.Via.Has(via) &&
		(w.Client == 0 || w.Client == s.Client) && (w.Stream == "" || w.Stream == s.Name)
}

// Pass is what a run must show.
type Pass struct {
	Always   []Check  `json:"always"`
	Waive    []Waiver `json:"waive"`
	Answer   Millis   `json:"answer_ms"` // zero means unchecked
	Fraction *float64 `json:"fraction"`
	Within   Millis   `json:"within_ms"`
	Serve    []Window `json:"serve"`
	Unsigned *Count   `json:"unsigned"` // nil means no limit
}

// Waives reports whether a violation whose earliest signature arrived at t is excused.
func (p *Pass) Waives(check Check, t time.Duration) bool {
	for _, w := range p.Waive {
		if w.Check == check && w.Has(t) {
			return true
		}
	}
	return false
}

// Load reads a file.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse reads and checks a workload.
func Parse(data []byte) (*Workload, error) {
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	w := new(Workload)
	if err := decoder.Decode(w); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntax.Offset], []byte("\n")), err)
		}
		return nil, err
	}
	if len(bytes.TrimSpace(data[decoder.InputOffset():])) > 0 {
		return nil, errors.New("text follows the workload's closing brace")
	}
	return w, w.check()
}

// Scale multiplies all rates, session counts and pool sizes. Counts are rounded
// up, so a stream keeps a session.
func (w *Workload) Scale(factor float64) error {
	if !(factor > 0 && factor <= 100) {
		return fmt.Errorf("the scale must be above 0 and at most 100, not %v", factor)
	}
	scale := func(c *Count) { *c = Count(math.Ceil(float64(*c)*factor - 1e-6)) }
	scale(&w.Cluster.Pool)
	scale(w.Cluster.PoolStart)
	for i := range w.Streams {
		scale(&w.Streams[i].Sessions)
		w.Streams[i].Sessions = max(w.Streams[i].Sessions, 1)
		for _, point := range w.Streams[i].Rate {
			point[1] *= factor
		}
	}
	return nil
}

// Shorten ends the load early, and drops the windows that would then be empty.
func (w *Workload) Shorten(length Seconds) {
	w.Duration = min(w.Duration, length)
	w.Pass.Serve = slices.DeleteFunc(w.Pass.Serve, func(window Window) bool { return window.From >= w.Duration })
}

// SetKeys changes the number of keys. A stream that used them all still does.
func (w *Workload) SetKeys(n Count) {
	for i := range w.Streams {
		keys := &w.Streams[i].Keys
		if keys.Among == w.Cluster.Keys || keys.Among > n {
			keys.Among = n
		}
	}
	w.Cluster.Keys = n
}
