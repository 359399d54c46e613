package main

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// The made-up run: p1 is restored at 10 s, p2 forked from 20 to 25 s, four parties are down from 30 to 35 s,
// and the last fault has healed at 36 s.
const (
	outage = 32 * time.Second
	quiet  = 50 * time.Second
)

// lane is the signers of every signature.
var lane = setOf(allParties()[:threshold]...)

// fake builds the record of a run that kept every promise.
type fake struct {
	record
	private ed25519.PrivateKey
	key     key
	jobs    uint64
}

func seconds(from, to time.Duration) span { return span{from * time.Second, to * time.Second} }

func (f *fake) add(c call, at time.Duration) *call {
	c.Via, c.Stamped, c.Due, c.Time = coordinator(0), true, at, span{at, at + 5*time.Millisecond}
	f.Calls = append(f.Calls, &c)
	return &c
}

func (f *fake) fresh(at time.Duration) *call {
	f.jobs++
	return f.add(call{Kind: signCall, Fresh: true, ID: fmt.Sprint("stamp.", f.jobs), Key: f.key.ID, Message: message{f.jobs, 32}}, at)
}

func (f *fake) again(c *call, at time.Duration) *call {
	return f.add(call{Kind: signCall, ID: c.ID, Key: c.Key, Message: c.Message}, at)
}

func (f *fake) sign(c *call) *call {
	c.Code, c.GotID, c.Signature = served, c.ID, ed25519.Sign(f.private, c.Message.bytes())
	for _, p := range allParties()[:threshold] {
		f.Shares = append(f.Shares, share{p, digestOf(c.ID), digest{}, digestOf(fmt.Sprint(p, c.ID)), true, lane})
	}
	return c
}

func (c *call) refuse(why code) *call {
	c.Code, c.Status, c.Text, c.RetryAfter = why, statusOf[why][0], "a cause", why == retry
	return c
}

func (f *fake) lookup(c *call, at time.Duration) *call {
	return f.add(call{Kind: lookupCall, ID: c.ID, Code: served, GotID: c.ID, GotKey: c.Key, GotMessage: c.Message.bytes(), Signature: c.Signature}, at)
}

func (f *fake) bad(earns code, flaw string) *call {
	c := f.fresh(quiet)
	c.Fresh, c.Earns, c.Flaw, c.Field = false, earns, flaw, flaw
	return c
}

func (f *fake) barred() *call {
	c := f.bad(denied, "")
	c.Barred = disabledKey
	return c
}

func (f *fake) create(at time.Duration, label string) *call {
	return f.add(call{Kind: createCall, Code: served, Labels: []string{label}}, at)
}

// gaveUp adds an SDK call that ended with "retry" in the outage.
func (f *fake) gaveUp(after time.Duration) {
	c := f.fresh(outage).refuse(retry)
	c.Via, c.Time.To = sdk, outage+after
}

// lose adds a fault of 10 s, and returns a time in the middle of it.
func (f *fake) lose(kind faultKind, ways ...way) time.Duration {
	for _, w := range ways {
		f.Faults = append(f.Faults, fault{Kind: kind, Node: w.from, Peer: w.to, Time: seconds(100, 110)})
	}
	return 105 * time.Second
}

func newFake() *fake {
	f := &fake{private: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	f.Version, f.key = recordVersion, key{hex.EncodeToString(f.private[ed25519.SeedSize:]), "one"}
	f.Coordinators, f.Failover, f.Cells = coordinators, failover, 1
	f.Faults = []fault{
		{Kind: restored, Node: 1, Time: seconds(8, 10), AlarmDue: true},
		{Kind: forked, Node: 2, Time: seconds(20, 25), AlarmDue: true},
	}
	for _, p := range allParties()[:4] {
		f.Faults = append(f.Faults, fault{Kind: killed, Node: p, Time: seconds(30, 35)})
	}
	f.Episodes = []episode{{Name: "kill-4", Time: seconds(30, 36), Healed: 35 * time.Second, Gentle: seconds(49, 51)}}
	f.Alarms = []alarm{{Kind: "rolled_back", Party: 1, Raised: seconds(10, 11)}, {Kind: "forked", Party: 2, Raised: seconds(21, 22)}}
	f.Findings = []auditNote{{Kind: "branched", Party: 1}}
	f.add(call{Kind: createCall, Code: served, Labels: []string{"one"}, Keys: []key{f.key}}, 45*time.Second)
	f.add(call{Kind: findCall, Code: served, Keys: []key{f.key}}, quiet)
	first := f.sign(f.fresh(time.Second))
	f.sign(f.again(first, quiet))
	f.lookup(first, quiet)
	f.again(first, quiet).refuse(conflict).Message.Size++
	f.fresh(outage).refuse(retry)
	f.gaveUp(sdkLimit)
	f.create(outage, "late").refuse(retry)
	f.sign(f.again(f.sign(f.fresh(quiet)), quiet))
	f.bad(invalid, "key").refuse(invalid)
	f.barred().refuse(denied)
	f.sign(f.again(first, quiet)).Final = true
	f.sign(f.fresh(quiet)).Via = sdk
	f.Probes = []probe{{coordinator(0), span{quiet, quiet}, true, ""}, {coordinator(0), span{outage, outage}, false, "too few"}}
	f.Loners, f.Commands, f.Searches = []loner{{Party: 1}}, []command{{Line: "backup export"}}, []search{{File: "p1.log"}}
	for i := range 20 {
		f.sign(f.fresh(quiet + time.Duration(i)*time.Millisecond))
	}
	other := ed25519.NewKeyFromSeed(message{Size: ed25519.SeedSize}.bytes())
	second := key{hex.EncodeToString(other[ed25519.SeedSize:]), "two"}
	f.add(call{Kind: findCall, Code: served, Keys: []key{f.key, second}}, quiet)
	last := f.sign(f.fresh(quiet))
	last.Key, last.Signature = second.ID, ed25519.Sign(other, last.Message.bytes())
	f.addFeatures()
	f.addCustody()
	f.addDoubt()
	f.addAftermath()
	return f
}

func (f *fake) first() *call { return f.Calls[2] }

// forgeries are ways to break each promise.
var forgeries = map[string][]func(*fake){
	"valid": {
		func(f *fake) { f.sign(f.fresh(quiet)).Signature[40] ^= 1 },
		func(f *fake) { f.sign(f.fresh(quiet)).GotID = "restamped" },
		func(f *fake) { f.lookup(f.first(), quiet).GotMessage[0] ^= 1 },
	},
	"one-signature": {func(f *fake) { f.sign(f.again(f.first(), quiet)).Signature[0] ^= 1 }},
	"one-message": {func(f *fake) {
		c := f.again(f.first(), quiet)
		c.Message.Seed += 1000
		f.sign(c)
	}},
	"lookup-never-signs": {func(f *fake) { f.lookup(f.sign(f.fresh(quiet)), quiet-time.Second) }},
	"fresh-r":            {func(f *fake) { copy(f.sign(f.fresh(quiet)).Signature, f.first().Signature[:32]) }},
	"nonce-once": {
		func(f *fake) {
			f.Shares = append(f.Shares, share{1, digestOf("stamp.other"), digest{}, f.Shares[0].Nonce, true, lane})
		},
		func(f *fake) {
			f.Shares = append(f.Shares, share{1, f.Shares[0].ID, digestOf("another message"), f.Shares[0].Nonce, true, lane})
		},
	},
	"needs-four": {
		func(f *fake) { f.sign(f.fresh(outage)) },
		func(f *fake) { f.sign(f.fresh(f.lose(severed, outward(allParties()[:4], allNodes())...))) },
		func(f *fake) {
			f.sign(f.fresh(f.lose(unwritable, way{from: 1}, way{from: 2}, way{from: 3}, way{from: 4})))
		},
	},
	"stale-waits": {func(f *fake) { f.Loners[0].Ready = true }, func(f *fake) { f.Loners[0].Shares = 1 }},
	"policy": {
		func(f *fake) { f.sign(f.barred()).Time = span{outage, outage} },
		func(f *fake) { f.barred().refuse(retry) },
	},
	"no-leak":     {func(f *fake) { f.Searches[0].Found = "the token" }},
	"key-order":   {func(f *fake) { f.Calls[1].Keys = append(f.Calls[1].Keys, key{"ab", "a"}) }},
	"stamp-given": {func(f *fake) { f.sign(f.fresh(quiet)).Stamped = false }},
	"settles":     {func(f *fake) { f.again(f.first(), quiet).refuse(retry).Final = true }},
	"commands":    {func(f *fake) { f.Commands[0].Failure = "exit status 1" }},
	"one-key": {
		func(f *fake) { f.add(call{Kind: createCall, Code: served, Keys: []key{{"ab", "one"}}}, quiet) },
		func(f *fake) { f.add(call{Kind: createCall, Code: served, Keys: []key{{f.key.ID, "two"}}}, quiet) },
	},
	"needs-seven": {
		func(f *fake) { f.create(f.lose(killed, way{from: 7}), "new") },
		func(f *fake) { f.create(f.lose(unwritable, way{from: 7}), "new") },
		func(f *fake) { f.create(f.lose(severed, outward([]node{7}, allNodes())...), "new") },
		func(f *fake) { f.create(outage+time.Second, "late") },
	},
	"open-id-signs": {
		func(f *fake) { f.again(f.sign(f.fresh(quiet)), quiet).refuse(outcomeUnknown) },
		func(f *fake) { f.fresh(quiet).refuse(outcomeUnknown).Fresh = false },
	},
	"sdk-persists": {func(f *fake) { f.gaveUp(time.Second) }},
	"keys-found": {
		func(f *fake) { f.add(call{Kind: findCall}, quiet).refuse(retry) },
		func(f *fake) {
			f.add(call{Kind: findCall}, f.lose(killed, way{from: 1}, way{from: 2}, way{from: 3})).refuse(retry)
		},
	},
	"keys-kept": {
		func(f *fake) { f.fresh(outage).refuse(unknownKey) },
		func(f *fake) { f.add(call{Kind: findCall, Code: served}, quiet) },
		func(f *fake) { f.add(call{Kind: findCall, Code: served, Labels: []string{"one"}}, quiet) },
	},
	"results-kept": {
		func(f *fake) { f.again(f.first(), quiet).refuse(outcomeUnknown) },
		func(f *fake) { f.lookup(f.first(), quiet).refuse(notFound) },
		func(f *fake) { f.again(f.first(), quiet).refuse(outcomeUnknown).Message.Size++ },
	},
	"refusal-form": {
		func(f *fake) { f.fresh(outage).refuse(retry).RetryAfter = false },
		func(f *fake) { f.fresh(outage).refuse(retry).Status = http.StatusInternalServerError },
	},
	"refusal-true": {
		func(f *fake) { f.fresh(outage).refuse(conflict) },
		func(f *fake) { f.again(f.first(), quiet+time.Second).refuse(conflict) },
		func(f *fake) { f.fresh(outage).refuse(denied) },
		func(f *fake) { f.fresh(quiet).refuse(outcomeUnknown) },
	},
	"bad-input": {
		func(f *fake) { f.sign(f.bad(denied, "")) },
		func(f *fake) { f.bad(invalid, "key").refuse(invalid).Field = "message" },
		func(f *fake) { f.bad(invalid, "request_id").refuse(invalid).ID = "bare" },
	},
	"alarm-due": {
		func(f *fake) { f.Alarms = f.Alarms[1:] },
		func(f *fake) { f.Alarms = f.Alarms[:1] },
		func(f *fake) {
			f.Faults = append(f.Faults, fault{Kind: unwritable, Node: 1, Time: seconds(8, 10), AlarmDue: true})
		},
		func(f *fake) {
			f.Faults = append(f.Faults, fault{Kind: outdated, Node: 1, Time: seconds(8, 10), AlarmDue: true})
		},
	},
	"alarm-true": {
		func(f *fake) {
			at := f.lose(severed, way{1, 2}) // long after its peers heard the restored party
			f.Alarms = append(f.Alarms, alarm{Kind: "rolled_back", Party: 1, Raised: span{at, at}})
		},
		func(f *fake) {
			at := f.lose(severed, way{1, 2})
			f.Alarms = append(f.Alarms, alarm{Kind: "forked", Party: 1, Raised: span{at, at}})
		},
		func(f *fake) {
			f.Alarms = append(f.Alarms, alarm{Kind: "rolled_back", Party: 3, Raised: seconds(35, 36)})
		},
		func(f *fake) { f.Alarms = append(f.Alarms, alarm{Kind: "forked", Party: 2, Raised: seconds(35, 36)}) },
	},
	"audit": {
		func(f *fake) { f.Findings = append(f.Findings, auditNote{Kind: "repeated-nonce", Party: 1}) },
		func(f *fake) { f.Findings = append(f.Findings, auditNote{Kind: "branched", Party: 3}) },
		func(f *fake) { f.Findings = nil },
		func(f *fake) { f.Shares = f.Shares[:len(f.Shares)-1] },
		func(f *fake) { f.sign(f.bad(invalid, "key")).refuse(invalid) },
	},
	"no-hang": {func(f *fake) { f.fresh(outage).Code = unanswered }},
	"heals": {
		func(f *fake) { f.Deaths = []string{"p1"} },
		func(f *fake) { f.Episodes[0].Stuck = "p1 lacks keys" },
		func(f *fake) { f.Calls[0].refuse(retry) },
		func(f *fake) { f.Calls[1].Keys = append(f.Calls[1].Keys, key{"ab", "mute"}) },
	},
	"one-second": {func(f *fake) { f.fresh(outage).refuse(retry).Time.To += prompt }},
	"250-ms": {
		func(f *fake) { f.sign(f.fresh(quiet)).Time.To += fast },
		func(f *fake) { f.sign(f.fresh(quiet)).Due -= fast },
		func(f *fake) { f.fresh(quiet).refuse(retry) },
		func(f *fake) { f.fresh(f.lose(severed, between(allParties()[:3], allNodes())...)).refuse(retry) },
		func(f *fake) {
			f.fresh(quiet).refuse(retry)
			for range 200 {
				f.sign(f.fresh(quiet)).Via = sdk
			}
		},
		func(f *fake) {
			c := f.sign(f.fresh(quiet))
			c.Due, c.Lag = c.Due-fast, fast
			f.Weather = []weather{{Time: span{0, never}, Ticks: ticks{All: 1, Stolen: 1}, Stall: fast}}
		},
	},
	"sdk-250-ms": {
		func(f *fake) { f.fresh(25 * time.Second).refuse(retry).Via = sdk }, // as one clone is killed
		func(f *fake) { f.fresh(quiet).refuse(retry).Via = sdk },
		func(f *fake) { f.fresh(f.lose(killed, way{from: coordinator(0)})).refuse(retry).Via = sdk },
	},
	"repeats-250-ms": {
		func(f *fake) {
			at := f.lose(severed, between(allParties()[:3], allParties()[3:])...)
			f.lookup(f.sign(f.fresh(at)), at+30*time.Second).refuse(retry)
		},
		func(f *fake) { f.lookup(f.first(), quiet).refuse(retry) },
		func(f *fake) { f.lookup(f.sign(f.fresh(29*time.Second)), quiet).refuse(retry).Time.To += fast },
		func(f *fake) { f.again(f.first(), quiet).refuse(retry) },
		func(f *fake) { f.lookup(f.first(), quiet).Time.To += fast },
	},
	"ready-true":     {func(f *fake) { f.Probes[0].Ready = false }, func(f *fake) { f.Probes[1].Ready = true }},
	"gentle-restart": {func(f *fake) { f.fresh(quiet).refuse(retry) }},
	"recovery": {func(f *fake) {
		for range 10 {
			f.fresh(35*time.Second + recovery + time.Millisecond).refuse(retry)
		}
	}},
	"rarely-unknown": {
		func(f *fake) { f.fresh(22 * time.Second).refuse(outcomeUnknown) },
		func(f *fake) { f.fresh(22 * time.Second).refuse(outcomeUnknown).Via = sdk },
	},
}

func TestAnHonestRecordKeepsEveryPromise(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	if err := newFake().save(path); err != nil {
		t.Fatal(err)
	}
	r, err := loadRecord(path)
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	if broken := report(&out, r, true, 5); broken != nil || strings.Contains(out.String(), "no case") {
		t.Errorf("a promise is broken or has no case:\n%s", &out)
	}
}

func TestEveryCheckCanFail(t *testing.T) {
	for _, p := range promises {
		ways := slices.Concat(forgeries[p.name], featureForgeries[p.name], aftermathForgeries[p.name], custodyForgeries[p.name], doubtForgeries[p.name])
		if len(ways) == 0 {
			t.Errorf("%s has no forgery", p.name)
		}
		for i, forge := range ways {
			f := newFake()
			forge(f)
			if !slices.Contains(report(io.Discard, &f.record, p.timed, 0), p.name) {
				t.Errorf("%s misses forgery %d", p.name, i)
			}
		}
	}
}

func TestAStallOfTheMachineEndsOnlyTheCalmAroundIt(t *testing.T) {
	h := index(&record{Weather: []weather{{Time: seconds(10, 11), Stall: prompt}, {Time: seconds(20, 21), Stall: fast}}})
	for s, want := range map[span]bool{seconds(8, 9): true, seconds(9, 12): false, seconds(13, 14): false, seconds(15, 25): true} {
		if h.calm(s) != want || !h.faultless(s) {
			t.Errorf("%v is calm: %t, and faultless: %t", s, h.calm(s), h.faultless(s))
		}
	}
}

func TestServiceIsOwedOnlyOverFourConnectedParties(t *testing.T) {
	all, c := allParties(), coordinator(0)
	for name, test := range map[string]struct {
		cut  []way
		owed bool
	}{
		"three and four":             {between(all[:3], all[3:]), true},
		"three, three and one":       {append(between(all[:3], all[3:]), way{4, 5}), false},
		"coordinator sees four":      {outward([]node{c}, all[:3]), true},
		"coordinator sees three":     {outward([]node{c}, all[:4]), false},
		"coordinator with the three": {append(between(all[:3], all[3:]), way{c, 7}), false},
	} {
		f := newFake()
		at := f.lose(severed, test.cut...)
		if got := index(&f.record).owed(c, span{at, at}); got != test.owed {
			t.Errorf("%s: owed is %v", name, got)
		}
	}
}

func TestEveryCheckIsDocumented(t *testing.T) {
	page, err := os.ReadFile("doc.go")
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range promises {
		if !regexp.MustCompile(`(?m)^//   - ([a-z0-9-]+, )*` + p.name + "[,:]").Match(page) {
			t.Errorf("doc.go has no item for %s", p.name)
		}
	}
}

func TestOnlyTwoSignersThatWereKilledAtOnceMayLackAClaim(t *testing.T) {
	for _, x := range []struct {
		lacking int
		killed  []node
		after   time.Duration
		holds   bool
	}{{2, []node{3, 4}, 0, true}, {2, []node{4}, 0, false}, {2, []node{4, 5}, 0, false}, {3, []node{2, 3, 4}, 0, false}, {1, []node{4}, recovery, false}} {
		f := newFake()
		c := f.sign(f.fresh(quiet))
		for _, p := range x.killed {
			f.Faults = append(f.Faults, fault{Kind: killed, Node: p, Time: span{c.Time.To + x.after, never}})
		}
		f.Shares = f.Shares[:len(f.Shares)-x.lacking]
		if broken := report(io.Discard, &f.record, true, 5); slices.Contains(broken, "audit") == x.holds {
			t.Errorf("%+v breaks %v", x, broken)
		}
	}
}
