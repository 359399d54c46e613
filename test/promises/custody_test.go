package main

import (
	"strings"
	"testing"
	"time"
)

// The made-up run goes on: c1 is down from 200 to 205 s, and the parties are short of room from 300 to 309 s.
const (
	moved   = 202 * time.Second
	newborn = 206 * time.Second
	crowded = 301 * time.Second
)

func (f *fake) aged(age time.Duration) *call {
	c := f.fresh(crowded)
	c.Fresh, c.Probe, c.FollowUp, c.StampAge = false, true, true, age
	return c
}

// moving adds an SDK call under a young stamp, while its coordinator is down.
func (f *fake) moving() *call {
	c := f.fresh(moved)
	c.Via, c.ID = sdk, "young-"+c.ID
	return c
}

func (f *fake) racing(at time.Duration) *call {
	c := f.fresh(at)
	c.Fresh, c.Racing = false, true
	return c
}

// abandon adds a request that its caller gave up, and returns a lookup of it.
func (f *fake) abandon() *call {
	c := f.fresh(quiet)
	c.Via, c.Fresh, c.Code = sdk, false, withdrawn
	return f.about(matchCall, c, quiet+time.Second)
}

func (f *fake) addCustody() {
	f.Faults = append(f.Faults, fault{Kind: killed, Node: coordinator(0), Time: seconds(200, 205)},
		fault{Kind: squeezed, Node: 1, Time: seconds(300, 309), Crowded: true})
	f.sign(f.moving())
	f.again(f.sign(f.fresh(moved-recovery)), newborn).give(f.Calls[len(f.Calls)-2])
	f.sign(f.aged(time.Second))
	f.sign(f.aged(time.Minute))
	f.fresh(crowded + recovery).refuse(retry).Text = "lower retention"
	f.again(f.first(), crowded+recovery).give(f.first())
	f.Alarms = append(f.Alarms, alarm{Kind: "room_low", Party: 1, Raised: seconds(302, 303)})
	f.sign(f.racing(quiet))
	f.abandon().refuse(notFound)
}

// crowdOut adds a signature that is unknown some seconds after it was made, while the parties are short of room.
func (f *fake) crowdOut(stamp string, after time.Duration) {
	c := f.fresh(crowded)
	c.ID = stamp + ".crowded"
	f.again(f.sign(c), crowded+after).refuse(outcomeUnknown)
}

var custodyForgeries = map[string][]func(*fake){
	"restart-denies-none": {
		func(f *fake) { f.again(f.first(), newborn).refuse(outcomeUnknown) },
		func(f *fake) { f.about(matchCall, f.first(), newborn).refuse(notFound) },
	},
	"moves-freely": {func(f *fake) { f.moving().refuse(outcomeUnknown) }},
	"stamp-lasts":  {func(f *fake) { f.aged(time.Minute).refuse(outcomeUnknown) }},
	"room-ends-aloud": {
		func(f *fake) { f.Faults[len(f.Faults)-1].Time.To = crowded + recovery },
		func(f *fake) { f.Alarms[len(f.Alarms)-1].Raised = seconds(306, 307) },
		func(f *fake) { f.again(f.first(), crowded+recovery).refuse(retry).Text = "lower retention" },
	},
	"results-kept": {
		func(f *fake) { f.crowdOut("young", time.Second) },
		func(f *fake) { f.crowdOut("stamp", time.Minute) },
	},
	"results-outlive": {
		func(f *fake) { f.forget(sdk, hit(killed, 100, 104, append(allCoordinators(), 1, 2, 3)...)...) },
		func(f *fake) {
			f.forget(sdk, append(hit(killed, 100, 101, 1, 2, 3), fault{Kind: severed, Node: coordinator(0), Peer: 4, Time: seconds(100, 104)})...)
		},
	},
	"refusal-true": {func(f *fake) {
		f.cancel(f.first(), quiet, wasSigned).give(f.first())
		f.lookup(f.first(), quiet+time.Second).refuse(cancelled)
	}},
	"alarm-due": {func(f *fake) { f.lose(emptied, way{}) }},
	"alarm-true": {
		func(f *fake) {
			at := f.lose(emptied, way{}) + time.Minute
			f.Alarms = append(f.Alarms, alarm{Kind: "rolled_back", Party: 3, Raised: span{at, at}})
		},
		func(f *fake) {
			f.Alarms = append(f.Alarms, alarm{Kind: "storage_full", Party: 2, Raised: seconds(301, 302)})
		},
		func(f *fake) {
			f.Alarms = append(f.Alarms, alarm{Kind: "short_retention", Party: 1, Raised: seconds(290, 291)})
		},
	},
	"retries-250-ms":   {func(f *fake) { f.again(f.first(), crowded).refuse(retry) }},
	"keys-found":       {func(f *fake) { f.add(call{Kind: findCall}, crowded).refuse(retry) }},
	"races-250-ms":     {func(f *fake) { f.sign(f.racing(f.lose(killed, way{from: 1}))).Time.To += fast }},
	"abandoned-250-ms": {func(f *fake) { f.abandon().refuse(retry) }},
}

func TestABrokenCheckSaysWhenAndWhere(t *testing.T) {
	f := newFake()
	f.Probes[1].Ready = true
	var out strings.Builder
	report(&out, &f.record, true, 5)
	if want := "where: 1 via c1 from 32s to 33s; in force: [killed [p1 p2 p3 p4]] (during kill-4"; !strings.Contains(out.String(), want) {
		t.Errorf("the verdict lacks %q:\n%s", want, &out)
	}
}
