package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// Verb is what a fault does.
type Verb string

// The verbs.
const (
	Kill      Verb = "kill"
	Pause     Verb = "pause"
	Snapshot  Verb = "snapshot"
	Restore   Verb = "restore"
	Wipe      Verb = "wipe"
	Fork      Verb = "fork"
	Clone     Verb = "clone"
	Partition Verb = "partition"
	SlowLink  Verb = "slow_link"
	SlowDisk  Verb = "slow_disk"
	BlockUDP  Verb = "block_udp"
	Pester    Verb = "pester"
	// WithholdCPU stops a node again and again, briefly, as a host with other tenants does.
	WithholdCPU Verb = "withhold_cpu"
)

// Nuisance is a way in which callers misbehave. Those that are keyed have a client key that no party knows.
type Nuisance string

// The nuisances.
const (
	HalfGRPC      Nuisance = "half-grpc"
	HalfGRPCKeyed Nuisance = "half-grpc-keyed"
	HalfHTTP      Nuisance = "half-http"
	HalfHTTPKeyed Nuisance = "half-http-keyed"
	Vouch         Nuisance = "vouch"
	Strangers     Nuisance = "strangers"
	DisabledKey   Nuisance = "disabled-key"
	UnknownKeys   Nuisance = "unknown-keys"
)

var nuisances = []Nuisance{HalfGRPC, HalfGRPCKeyed, HalfHTTP, HalfHTTPKeyed, Vouch, Strangers, DisabledKey, UnknownKeys}

// OnLinks reports whether the verb acts on the network, and not on processes or disks.
func (v Verb) OnLinks() bool { return v == Partition || v == SlowLink || v == BlockUDP }

// Fault is something that the hosts do to the cluster.
type Fault struct {
	At    *Seconds `json:"at_s"`
	Do    Verb     `json:"do"`
	On    Nodes    `json:"on"`
	For   *Seconds `json:"for_s"` // nil means that it lasts
	Times *Count   `json:"times"`
	Every Seconds  `json:"every_s"`
	Cell  *int     `json:"cell"` // nil means all

	LoseUnsynced bool     `json:"lose_unsynced"`
	As           string   `json:"as"`
	From         string   `json:"from"`
	Serves       Nodes    `json:"serves"`
	Shares       Nodes    `json:"shares"` // reach both a fork and its original
	Sides        []Nodes  `json:"sides"`
	OneWay       bool     `json:"one_way"`
	Delay        Millis   `json:"delay_ms"`
	Loss         *float64 `json:"loss"`
	Sync         Millis   `json:"sync_ms"`
	By           Nuisance `json:"by"`
	Share        float64  `json:"share"`
	Stall        Millis   `json:"stall_ms"`
}

func (f *Fault) String() string {
	if f.Do == Partition {
		var sides []string
		for _, side := range f.Sides {
			sides = append(sides, side.String())
		}
		between := " | "
		if f.OneWay {
			between = " to "
		}
		return "partition " + strings.Join(sides, between)
	}
	return fmt.Sprintf("%s %v", f.Do, f.On)
}

// NextStall draws how long a node runs, and then stalls, under a fault that withholds a share of its CPU.
// Stalls come at random moments, and every length up to the longest is as likely.
func NextStall(random *rand.Rand, share float64, longest time.Duration) (run, stall time.Duration) {
	meanRun := float64(longest) / 2 * (1 - share) / share
	return time.Duration(random.ExpFloat64() * meanRun), time.Duration(random.Float64() * float64(longest))
}

// Occurrence is one repetition of a fault.
type Occurrence struct {
	*Fault
	Start time.Duration
}

// Event is an occurrence or its undoing.
type Event struct {
	*Occurrence
	Time time.Duration
	Undo bool
}

// Timeline lists the events up to the end of the load, ties in file order.
func (w *Workload) Timeline() []Event {
	var events []Event
	end := w.Duration.Duration()
	for i := range w.Faults {
		f := &w.Faults[i]
		for n := range int(*f.Times) {
			o := &Occurrence{Fault: f, Start: (*f.At + Seconds(n)*f.Every).Duration()}
			if o.Start > end {
				break
			}
			events = append(events, Event{o, o.Start, false})
			if f.For != nil && f.Do != Snapshot && o.Start+f.For.Duration() <= end {
				events = append(events, Event{o, o.Start + f.For.Duration(), true})
			}
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	return events
}

// CloneOf is the fault that clones a party's memory, or nil.
func (w *Workload) CloneOf(n Node) *Fault {
	for i := range w.Faults {
		if f := &w.Faults[i]; f.Do == Clone && f.On.Has(n) {
			return f
		}
	}
	return nil
}

// CoordinatorNode is what a workload calls a coordinator, in whichever cell.
func CoordinatorNode(number uint16) Node {
	return Node{Coordinator: true, Number: int(number-1)%Parties + 1}
}

// WatchesSyncs reports whether some fault must see or delay a node's syncs.
func (w *Workload) WatchesSyncs(n Node) bool {
	return !n.Coordinator && slices.ContainsFunc(w.Faults, func(f Fault) bool {
		return (f.LoseUnsynced || f.Do == SlowDisk) && f.On.Has(n)
	})
}
