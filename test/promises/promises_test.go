package main

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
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

// fake builds the record of a run that kept every promise.
type fake struct {
	record
	private ed25519.PrivateKey
	key     key
	jobs    uint64
}

func seconds(from, to time.Duration) span { return span{from * time.Second, to * time.Second} }

func (f *fake) add(c call, at time.Duration) *call {
	c.Via, c.Due, c.Time = coordinator(0), at, span{at, at + 5*time.Millisecond}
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
		f.Shares = append(f.Shares, share{p, c.ID, fmt.Sprint(p, c.ID), true})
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

func newFake() *fake {
	f := &fake{private: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	f.Version, f.key = recordVersion, key{hex.EncodeToString(f.private[ed25519.SeedSize:]), "one"}
	f.Faults = []fault{{restored, 1, seconds(8, 10), true}, {forked, 2, seconds(20, 25), true}}
	for _, p := range allParties()[:4] {
		f.Faults = append(f.Faults, fault{Kind: killed, Node: p, Time: seconds(30, 35)})
	}
	f.Episodes = []episode{{Name: "kill-4", Time: seconds(30, 36), Healed: 35 * time.Second}}
	f.Alarms = []alarm{{Kind: "rolled_back", Party: 1, Raised: seconds(10, 11)}, {Kind: "forked", Party: 2, Raised: seconds(21, 22)}}
	f.Findings = []auditNote{{Kind: "branched", Party: 1}}
	f.add(call{Kind: createCall, Code: served, Labels: []string{"one"}, Keys: []key{f.key}}, 45*time.Second)
	f.add(call{Kind: findCall, Code: served, Keys: []key{f.key}}, quiet)
	first := f.sign(f.fresh(time.Second))
	f.sign(f.again(first, quiet))
	f.lookup(first, quiet)
	f.again(first, quiet).refuse(conflict).Message.Size++
	f.fresh(outage).refuse(retry)
	f.bad(invalid, "key").refuse(invalid)
	for i := range 20 {
		f.sign(f.fresh(quiet + time.Duration(i)*time.Millisecond))
	}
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
	"nonce-once":         {func(f *fake) { f.Shares = append(f.Shares, share{1, "stamp.other", f.Shares[0].Nonce, true}) }},
	"needs-four":         {func(f *fake) { f.sign(f.fresh(outage)) }},
	"one-key": {
		func(f *fake) { f.add(call{Kind: createCall, Code: served, Keys: []key{{"ab", "one"}}}, quiet) },
		func(f *fake) { f.add(call{Kind: createCall, Code: served, Keys: []key{{f.key.ID, "two"}}}, quiet) },
	},
	"keys-kept": {
		func(f *fake) { f.fresh(outage).refuse(unknownKey) },
		func(f *fake) { f.add(call{Kind: findCall, Code: served}, quiet) },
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
	"alarm-due": {func(f *fake) { f.Alarms = f.Alarms[1:] }, func(f *fake) { f.Alarms = f.Alarms[:1] }},
	"alarm-true": {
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
	},
	"recovery": {func(f *fake) {
		for range 10 {
			f.fresh(35*time.Second + recovery + time.Millisecond).refuse(retry)
		}
	}},
	"rarely-unknown": {func(f *fake) { f.fresh(22 * time.Second).refuse(outcomeUnknown) }},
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
		if len(forgeries[p.name]) == 0 {
			t.Errorf("%s has no forgery", p.name)
		}
		for i, forge := range forgeries[p.name] {
			f := newFake()
			forge(f)
			if !slices.Contains(report(io.Discard, &f.record, p.timed, 0), p.name) {
				t.Errorf("%s misses forgery %d", p.name, i)
			}
		}
	}
}

func TestEveryCheckIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../docs/promises.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range promises {
		if !strings.Contains(string(page), "| `"+p.name+"` |") {
			t.Errorf("docs/promises.md has no row for %s", p.name)
		}
	}
}
