package main

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/edwards25519"
)

// slow is a time at which a disk of the made-up run is slow.
const slow = 65 * time.Second

func (f *fake) in(shape form) *call {
	c := f.sign(f.fresh(quiet))
	c.Form, c.Label, c.GotKey = shape, f.key.Label, f.key.ID
	return c
}

// child signs with a derived key, whose secret is the parent's plus the tweak.
func (f *fake) child(path string) *call {
	c := f.sign(f.fresh(quiet))
	wide := func(parts ...[]byte) *edwards25519.Scalar {
		sum := sha512.Sum512(slices.Concat(parts...))
		return must(edwards25519.NewScalar().SetUniformBytes(sum[:]))
	}
	seed := sha512.Sum512(f.private.Seed())
	secret := must(edwards25519.NewScalar().SetBytesWithClamping(seed[:32]))
	secret.Add(secret, wide([]byte("oncesig child key v1"), f.private[ed25519.SeedSize:], []byte{byte(len(path))}, []byte(path)))
	nonce := wide([]byte(c.ID))
	r := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	s := edwards25519.NewScalar().MultiplyAdd(wide(r, derive(c.Key, path), c.Message.bytes()), secret, nonce)
	c.Path, c.Signature = path, append(r, s.Bytes()...)
	return c
}

func (f *fake) revoked() *call {
	c := f.barred()
	c.Barred = revokedClient
	return c
}

func (f *fake) verify(valid bool) *call {
	c := f.first()
	return f.add(call{Kind: verifyCall, Form: transit, Code: served, Key: c.Key, Message: c.Message, Signature: slices.Clone(c.Signature), Valid: valid}, quiet)
}

// dropped adds a request whose message went while room was short, and returns it sent again.
func (f *fake) dropped() *call {
	c := f.sign(f.fresh(41 * time.Second))
	f.lookup(c, 44*time.Second).refuse(dropped)
	return f.again(c, 45*time.Second)
}

func (f *fake) addFeatures() {
	f.Faults = append(f.Faults, fault{Kind: squeezed, Node: 1, Time: seconds(40, 42)}, fault{Kind: dragged, Node: 1, Time: seconds(60, 70)})
	for _, shape := range []form{byHeader, byLabel, inBatch, transit} {
		f.in(shape)
	}
	f.child("a")
	f.verify(true)
	f.revoked().refuse(denied)
	f.add(call{Kind: findCall, Code: served, Labels: []string{"one"}, Keys: []key{f.key}, Barred: disabledKey, Disabled: true}, quiet)
	f.sign(f.dropped())
	f.sign(f.fresh(slow))
}

var featureForgeries = map[string][]func(*fake){
	"derived": {
		func(f *fake) { f.sign(f.fresh(quiet)).Path = "a" }, // the parent signed
		func(f *fake) { f.child("a").Path = "b" },
		func(f *fake) {
			f.add(call{Kind: childCall, Code: served, Key: f.key.ID, Path: "a", GotKey: f.key.ID}, quiet)
		},
	},
	"one-message": {func(f *fake) {
		c := f.child("a")
		f.sign(f.again(c, quiet)).Signature = c.Signature
	}},
	"lookup-never-signs": {func(f *fake) { f.lookup(f.first(), quiet).GotPath = "a" }},
	"idempotency-key":    {func(f *fake) { f.in(byHeader).refuse(retry).GotID = "stamp.made-up" }},
	"labels":             {func(f *fake) { f.in(byLabel).Label = "two" }},
	"batch": {
		func(f *fake) { f.in(inBatch).GotID = f.first().ID },
		func(f *fake) { f.in(inBatch).refuse(retry) }, // beside its signature
		func(f *fake) { f.in(inBatch).Misshapen = "4 results" },
	},
	"transit": {
		func(f *fake) { f.verify(false) },
		func(f *fake) { f.verify(true).Signature[0] ^= 1 },
		func(f *fake) {
			c := f.in(transit)
			c.Status = 500
			c.takeVault(vaultReply{Errors: []string{"a cause"}})
		},
	},
	"retention": {func(f *fake) { f.dropped().refuse(outcomeUnknown) }},
	"results-kept": {
		func(f *fake) { f.lookup(f.sign(f.fresh(46*time.Second)), quiet).refuse(dropped) }, // there was room
		func(f *fake) { // it was signed after the four had surely died
			for _, p := range allParties()[:threshold] {
				f.Faults = append(f.Faults, fault{Kind: killed, Node: p, Time: seconds(100, 110), Blur: time.Second})
			}
			f.again(f.sign(f.fresh(102*time.Second)), 120*time.Second).refuse(outcomeUnknown)
		},
	},
	"refusal-true": {func(f *fake) { f.again(f.first(), quiet).refuse(dropped) }},
	"revocation":   {func(f *fake) { f.sign(f.revoked()).Time = span{outage, outage} }, func(f *fake) { f.revoked().refuse(retry) }},
	"policy": {func(f *fake) {
		c := f.create(outage, "one")
		c.Earns, c.Barred = denied, disabledKey
	}},
	"disabled-shown": {
		func(f *fake) {
			f.add(call{Kind: findCall, Code: served, Labels: []string{"one"}, Barred: disabledKey}, quiet)
		},
		func(f *fake) {
			f.add(call{Kind: findCall, Code: served, Labels: []string{"one"}, Disabled: true}, quiet)
		},
	},
	"audit": {func(f *fake) {
		c := f.revoked().refuse(denied)
		c.Disputed, f.Shares = true, append(f.Shares, share{1, digestOf(c.ID), digest{}, digestOf("a nonce"), true, lane})
	}},
	"alarm-true": {func(f *fake) {
		f.lose(unmended, way{from: 1})
		f.Alarms = append(f.Alarms, alarm{Kind: "stale_policy", Party: 1, Raised: seconds(114, 115)})
	}},
	"slow-disk": {func(f *fake) { f.sign(f.fresh(slow)).Time.To += fast }},
	"sdk-250-ms": {func(f *fake) { // 2% of 10 s, which is under 1% of 30 s
		for i := range 300 {
			c := f.sign(f.fresh(200*time.Second + time.Duration(i)*100*time.Millisecond))
			if c.Via = sdk; i == 150 || i == 151 {
				c.Time.To += fast
			}
		}
	}},
}

func TestChildrenMatchTheManual(t *testing.T) {
	got := derive("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a", "Zoë")
	if want := "58b06a03cdbdf9b24799e3a772e64ee30968db0d9843bea771545e294be4954e"; hex.EncodeToString(got) != want {
		t.Errorf("got %x, want %s", got, want)
	}
}

func TestACutLosesDatagramsAndADelayHoldsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w network
		arrived, began := make(chan string, 4), time.Now()
		send := func(text string, delay time.Duration) {
			w.delays[1][2].Store(int64(delay))
			w.pass(way{1, 2}, []byte(text), func(b []byte) (int, error) {
				arrived <- fmt.Sprint(string(b), " ", time.Since(began))
				return len(b), nil
			})
		}
		send("cut", never)
		send("slow", slowLink)
		send("plain", 0)
		w.tcpOnly.Store(true)
		send("blocked", 0)
		time.Sleep(time.Hour)
		if got := fmt.Sprint(len(arrived), <-arrived, ", ", <-arrived); got != "2plain 0s, slow 150ms" {
			t.Errorf("got %s", got)
		}
	})
}

func TestAFaultLogDecidesWhatIsOwed(t *testing.T) {
	r := &record{Start: time.Unix(1000, 0), Coordinators: 7}
	err := r.addFaults("killed p1,p2,p3 1010 1030 0\r\n\nsevered p4,c4/p5,c5 1020 1025.5 3\nrestored p1 1000 1009 0 alarm\ndied p7\n")
	if err != nil || len(r.Faults) != 7 || len(r.Deaths) != 1 || !r.Faults[0].AlarmDue {
		t.Fatalf("%+v, %v", r, err)
	}
	for at, owed := range map[time.Duration]bool{15: true, 22: false, 28: false, 29: true} {
		if got := index(r).owed(sdk, seconds(at, at)); got != owed {
			t.Errorf("at %d s, owed is %v", at, got)
		}
	}
	for _, bad := range []string{"killed p1 1", "killed p8 1 2 0", "lost p1 1 2 0", "severed p1 1 2 0", "killed p1 2 1 0", "killed p1 x 2 0"} {
		if r.addFaults(bad) == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestExportsOfTwoDisksShowAReusedNonce(t *testing.T) {
	export := func(id, message, nonce string) string {
		const text = `{"export":{"party":1}} {"request":{"share":"released","request_id":%q,"key":"k","signers":"{1,2,3,4}","message_hash":%q,"nonce":%q}}`
		path := filepath.Join(t.TempDir(), "export")
		check(os.WriteFile(path, fmt.Appendf(nil, text, id, message, nonce), 0o600))
		return path
	}
	if err := judgeExports(io.Discard, []string{export("a", "m", "1"), export("a", "m", "1"), export("b", "m", "2")}); err != nil {
		t.Error(err)
	}
	if judgeExports(io.Discard, []string{export("a", "m", "1"), export("b", "m", "1")}) == nil {
		t.Error("the reuse for another ID was missed")
	}
	if judgeExports(io.Discard, []string{export("a", "m", "1"), export("a", "n", "1")}) == nil {
		t.Error("the reuse for another message was missed")
	}
}
