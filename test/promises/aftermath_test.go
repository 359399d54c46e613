package main

import (
	"io"
	"slices"
	"testing"
	"time"
)

// closed is a time at which every stamp of the made-up run has closed.
const closed = 500 * time.Second

func (f *fake) about(kind callKind, c *call, at time.Duration) *call {
	asked := f.again(c, at)
	asked.Kind, asked.Path = kind, c.Path
	return asked
}

func (c *call) give(s *call) *call {
	c.Code, c.GotID, c.Signature = served, c.ID, s.Signature
	return c
}

func (f *fake) cancel(c *call, at time.Duration, end outcome) *call {
	asked := f.about(cancelCall, c, at)
	asked.Code, asked.Outcome = served, end
	return asked
}

// unsent adds an ID that is cancelled before anyone asks to sign it.
func (f *fake) unsent(at time.Duration, end outcome) *call {
	c := f.fresh(at)
	c.Kind, c.Fresh, c.Code, c.Outcome = cancelCall, false, served, end
	return c
}

func (f *fake) afterClosing(s *call) *call {
	c := f.about(signCall, s, closed).give(s)
	c.FollowUp, c.Closed, c.Final = true, true, true
	return c
}

func (f *fake) probe() *call {
	c := f.fresh(closed)
	c.Fresh, c.FollowUp, c.Probe, c.Final = false, true, true, true
	return c
}

func (f *fake) find(k key) *call {
	return f.add(call{Kind: findCall, Code: served, FollowUp: true, Labels: []string{k.Label}, Keys: []key{k}}, closed)
}

func (f *fake) addAftermath() {
	f.again(f.unsent(quiet, neverSigned), quiet+time.Second).refuse(cancelled)
	f.cancel(f.first(), quiet, wasSigned).give(f.first())
	f.about(matchCall, f.first(), quiet).give(f.first())
	f.again(f.first(), quiet).give(f.first()).Via = sdk
	f.probe().refuse(outcomeUnknown)
	h := index(&record{Calls: slices.Clone(f.Calls)})
	for _, s := range h.signature {
		f.afterClosing(s)
	}
	for label, s := range h.confirmed {
		f.find(key{s.id, label})
	}
}

// forget adds a signature that is returned just before the faults strike, and is unknown once its stamp has closed.
func (f *fake) forget(via node, faults ...fault) {
	s := f.sign(f.fresh(100*time.Second - 100*time.Millisecond))
	s.Via, f.Faults = via, append(f.Faults, faults...)
	f.afterClosing(s).refuse(outcomeUnknown).Signature = nil
}

// deny adds a signature that is made in a calm, and refused at the first coordinator 205 s into the run.
func (f *fake) deny(faults ...fault) {
	f.Faults = append(f.Faults, faults...)
	f.again(f.sign(f.fresh(100*time.Second)), 205*time.Second).refuse(outcomeUnknown).Via = coordinator(0)
}

// stall stops the machine for a second, and returns when.
func (f *fake) stall() time.Duration {
	f.Weather = []weather{{Time: span{quiet, quiet}, Stall: prompt}}
	return quiet
}

func hit(kind faultKind, from, to time.Duration, nodes ...node) (faults []fault) {
	for _, n := range nodes {
		faults = append(faults, fault{Kind: kind, Node: n, Time: seconds(from, to)})
	}
	return faults
}

func planned(faults []fault) []fault {
	for i := range faults {
		faults[i].Drained = true
	}
	return faults
}

func (f *fake) blameAnotherCell() {
	f.Faults = append(f.Faults, fault{Kind: emptied, Cell: 1, Time: seconds(100, 100)})
	f.Alarms = append(f.Alarms, alarm{Kind: "rolled_back", Cell: 2, Party: 1, Raised: seconds(101, 102)})
}

var aftermathForgeries = map[string][]func(*fake){
	"valid": {
		func(f *fake) { f.cancel(f.first(), quiet, wasSigned).GotID = f.first().ID },
		func(f *fake) { f.about(matchCall, f.first(), quiet).give(f.sign(f.fresh(quiet))) },
	},
	"one-signature": {
		func(f *fake) { f.cancel(f.first(), quiet, wasSigned).give(f.sign(f.fresh(quiet))) },
		func(f *fake) { f.about(matchCall, f.first(), quiet).give(f.sign(f.fresh(quiet))).Via = sdk },
		func(f *fake) { f.afterClosing(f.first()).give(f.sign(f.fresh(quiet))) },
	},
	"lookup-never-signs": {
		func(f *fake) { f.sign(f.unsent(quiet, wasSigned)) },
		func(f *fake) { f.sign(f.fresh(quiet)).Kind = matchCall },
	},
	"never-signed": {
		func(f *fake) { f.cancel(f.first(), outage, neverSigned) },
		func(f *fake) { f.afterClosing(f.unsent(outage, neverSigned)).give(f.first()) },
		func(f *fake) { f.lookup(f.unsent(outage, neverSigned), quiet).give(f.first()) },
	},
	"cancel-final": {func(f *fake) { f.sign(f.again(f.unsent(outage, unknownOutcome), quiet)) }},
	"cancel-answers": {
		func(f *fake) { f.unsent(quiet, unknownOutcome) },
		func(f *fake) { f.unsent(outage, "maybe") },
		func(f *fake) { f.again(f.unsent(quiet, neverSigned), quiet+time.Second).refuse(outcomeUnknown) },
	},
	"audit": {func(f *fake) { f.sign(f.unsent(quiet, neverSigned)).Signature = nil }},
	"refusal-true": {
		func(f *fake) { f.fresh(outage).refuse(cancelled) },
		func(f *fake) { f.about(matchCall, f.first(), outage).refuse(needed) },
		func(f *fake) { f.about(matchCall, f.first(), outage).refuse(notFound) },
		func(f *fake) { f.lookup(f.first(), outage).refuse(notFound) },
		func(f *fake) { f.fresh(f.stall()).refuse(outcomeUnknown) },
	},
	"open-id-signs": {func(f *fake) { f.again(f.fresh(f.stall()).refuse(retry), quiet+fast).refuse(outcomeUnknown) }},
	"refusal-form":  {func(f *fake) { f.lookup(f.first(), outage).refuse(needed).Status = 404 }},
	"results-kept": {
		func(f *fake) { f.cancel(f.first(), quiet, unknownOutcome) },
		func(f *fake) { f.again(f.first(), quiet).refuse(cancelled) },
		func(f *fake) { f.about(matchCall, f.first(), quiet).refuse(outcomeUnknown) },
		func(f *fake) { f.lookup(f.first(), quiet).refuse(needed) },
		func(f *fake) { f.lookup(f.first(), quiet).refuse(needed).Time.To += prompt },
		func(f *fake) { f.lookup(f.sign(f.fresh(quiet)), quiet+fast).refuse(needed) },
		func(f *fake) { f.again(f.sign(f.fresh(quiet)), quiet+fast).refuse(cancelled) },
		func(f *fake) { f.lookup(f.sign(f.fresh(f.lose(paused, way{from: 1}))), 120*time.Second).refuse(needed) },
		func(f *fake) { f.again(f.first(), f.lose(killed, way{from: 1})).refuse(outcomeUnknown) },
		func(f *fake) {
			f.again(f.first(), f.lose(severed, outward(allParties()[:4], allNodes())...)).refuse(outcomeUnknown)
		},
		func(f *fake) { f.again(f.first(), f.stall()).refuse(outcomeUnknown) },
		func(f *fake) { f.deny(hit(killed, 200, 210, 1, 2, 7)...) }, // two signers are up
		func(f *fake) { f.deny(hit(forked, 200, 210, coordinator(1))...) },
		func(f *fake) { f.deny(fault{Kind: reshaped, Time: seconds(200, 210), Drained: true, Stalled: true}) },
		func(f *fake) { // three signers have the message
			s := f.sign(f.fresh(100 * time.Second))
			f.Faults = append(f.Faults, hit(killed, 100, 101, 4, 5, 6, 7)...)
			f.lookup(s, 200*time.Second).refuse(dropped)
		},
	},
	"results-outlive": {
		func(f *fake) { f.sign(f.fresh(quiet)) }, // and never asked for again
		func(f *fake) { f.forget(sdk) },
		func(f *fake) { f.forget(sdk, fault{Kind: reshaped, Time: seconds(100, 101)}) },
		func(f *fake) { f.forget(sdk, hit(killed, 100, 101, allNodes()...)...) },
		func(f *fake) { f.forget(coordinator(0), hit(killed, 100, 101, 1, coordinator(0))...) },
		func(f *fake) { f.forget(sdk, hit(killed, 100, 110, append(allCoordinators(), 1)...)...) },
		func(f *fake) {
			f.forget(sdk, slices.Concat(hit(restored, 90, 200, 1), hit(killed, 100, 101, allNodes()...))...)
		},
		func(f *fake) { f.forget(sdk, hit(restored, 90, 200, 1, 2, 3)...) },
		func(f *fake) { f.forget(sdk, hit(restored, 90, 200, 3, 4, 5, 6, 7)...) },    // two signers kept their disks
		func(f *fake) { f.forget(sdk, hit(restored, 90, 200, 2, 3, 4, 5, 6, 7)...) }, // one did
		func(f *fake) { // three did, and the coordinator crashed
			f.forget(sdk, slices.Concat(hit(restored, 90, 200, 4, 5, 6, 7), hit(killed, 100, 101, coordinator(0)))...)
		},
		func(f *fake) { // all did, and crashed
			f.forget(sdk, slices.Concat(hit(restored, 90, 200, 5, 6), hit(killed, 100, 101, 1, 2, 3, 4))...)
		},
		func(f *fake) { f.forget(coordinator(0), planned(hit(killed, 100, 101, allNodes()...))...) },
		func(f *fake) { f.forget(coordinator(0), hit(killed, 100, 101, allCoordinators()...)...) },
		func(f *fake) { f.forget(coordinator(0), hit(paused, 100, 104, allNodes()...)...) },
		func(f *fake) { f.forget(coordinator(0), hit(killed, 100, 101, 1, 2, 3)...) },
		func(f *fake) { f.forget(coordinator(0), hit(killed, 102, 103, allNodes()...)...) },
		func(f *fake) { f.forget(coordinator(0), hit(killed, 100, 101, 1, coordinator(1))...) },
		func(f *fake) { f.forget(sdk, hit(killed, 100, 101, 1, coordinator(0))...) },
		func(f *fake) { // the signers had the time to rebuild it
			f.forget(coordinator(0), slices.Concat(hit(killed, 100, 101, coordinator(0)), hit(killed, 115, 116, 1))...)
		},
	},
	"alarm-true": {
		func(f *fake) { // its disk was old, but whole
			f.Alarms = append(f.Alarms, alarm{Kind: "storage_damaged", Party: 1, Raised: seconds(10, 11)})
		},
		func(f *fake) { // it has long had room again
			f.Alarms = append(f.Alarms, alarm{Kind: "short_retention", Party: 1, Raised: seconds(400, 401)})
		},
		(*fake).blameAnotherCell,
	},
	"alarm-due":    {(*fake).blameAnotherCell},
	"stamp-closes": {func(f *fake) { f.sign(f.probe()) }},
	"every-cell": {
		func(f *fake) { f.Calls[len(f.Calls)-1].Keys = nil },
		func(f *fake) { f.Cells = 2 },
		func(f *fake) { // the second finds the keys, and signs with none
			f.Cells = 2
			for _, k := range f.Calls[len(f.Calls)-2:] {
				f.find(k.Keys[0]).Via = coordinator(1)
			}
		},
	},
	"retries-250-ms": {func(f *fake) { f.again(f.first(), f.lose(killed, way{from: 1})).refuse(retry) }},
	"sdk-retries-250-ms": {
		func(f *fake) { f.again(f.first(), f.lose(limping, way{from: coordinator(0)})).refuse(retry).Via = sdk },
	},
	"250-ms": {func(f *fake) { f.fresh(f.lose(limping, way{from: 1}, way{from: 2}, way{from: 3})).refuse(retry) }},
}

func TestTheManualsLossesAreAllowed(t *testing.T) {
	for name, lose := range map[string]func(*fake){
		"four disks are put back": func(f *fake) { f.forget(sdk, hit(restored, 90, 200, 1, 2, 3, 4)...) },
		"two are, and the other signers crash": func(f *fake) {
			f.forget(sdk, slices.Concat(hit(restored, 90, 200, 1, 2), hit(killed, 100, 101, 3, 4))...)
		},
		"its cell's disks are emptied": func(f *fake) { f.forget(sdk); f.Discarded = []digest{digestOf(f.Calls[len(f.Calls)-1].ID)} },
	} {
		f := newFake()
		if lose(f); slices.Contains(report(io.Discard, &f.record, false, 0), "results-outlive") {
			t.Errorf("%s: the loss was not allowed", name)
		}
	}
}
