package main

import (
	"crypto/ed25519"
	"time"
)

func (c *call) doubt(unheard ...int) *call {
	c.refuse(retry)
	c.InDoubt = true
	c.Unheard = unheard
	return c
}

// stranded adds an ID that was refused in the outage, and returns its last try on the healed cluster.
func (f *fake) stranded() *call {
	c := f.again(f.fresh(outage).refuse(retry), closed-time.Minute)
	c.FollowUp = true
	c.Final = true
	return c
}

// job adds a job whose two workers get its signature within a second of a time.
func (f *fake) job(at time.Duration) *storedJob {
	s := &storedJob{Name: "job", Key: f.key.ID, Message: message{1, 32}, IDs: []string{"stamp.job/1"}}
	for range 2 {
		signed := call{Code: served, Signature: ed25519.Sign(f.private, s.Message.bytes())}
		s.Workers = append(s.Workers, jobWorker{Time: span{at, at + time.Second}, Last: signed})
	}
	f.Jobs = append(f.Jobs, s)
	return s
}

func (s *storedJob) cancel(end outcome) *storedJob {
	s.Workers[0].Last = call{Code: cancelled}
	s.Workers[1].Cancels = true
	s.Workers[1].Last = call{Code: served, Outcome: end}
	return s
}

// doubtWithout adds a signature that is made in a calm, and later called in doubt while some parties are down.
func (f *fake) doubtWithout(down ...int) *call {
	for _, p := range down {
		f.Faults = append(f.Faults, hit(killed, 200, 210, node(p))...)
	}
	return f.again(f.sign(f.fresh(100*time.Second)), 205*time.Second).doubt(down...)
}

// untilDeadline makes it a call of the SDK that took all its time.
func (c *call) untilDeadline() { c.Via, c.Time.To = sdk, c.Time.From+sdkLimit }

func (f *fake) addDoubt() {
	f.again(f.first(), outage).doubt(1, 2, 3, 4)
	f.afterClosing(f.stranded().doubt()).refuse(outcomeUnknown)
	f.job(quiet)
	f.job(quiet).cancel(neverSigned)
	f.job(outage).Workers[0].Time.To += jobLimit
}

var doubtForgeries = map[string][]func(*fake){
	"settles": {
		func(f *fake) { f.afterClosing(f.stranded().doubt(7)).refuse(outcomeUnknown) },
		func(f *fake) { f.afterClosing(f.stranded().doubt()).doubt() },
		func(f *fake) { f.stranded().doubt() },
	},
	"refusal-form": {
		func(f *fake) { f.fresh(outage).doubt().refuse(outcomeUnknown) },
		func(f *fake) { f.fresh(outage).doubt(parties + 1) },
		func(f *fake) { f.fresh(outage).doubt(1).InDoubt = false },
	},
	"refusal-true":   {func(f *fake) { f.fresh(quiet).doubt() }},
	"open-id-signs":  {func(f *fake) { f.again(f.fresh(quiet).refuse(retry), quiet+fast).doubt() }},
	"cancel-final":   {func(f *fake) { f.sign(f.again(f.unsent(outage, "").doubt(), quiet)) }},
	"moves-freely":   {func(f *fake) { f.moving().doubt() }},
	"stamp-lasts":    {func(f *fake) { f.aged(handedOut).doubt() }},
	"rarely-unknown": {func(f *fake) { f.fresh(22 * time.Second).doubt() }},
	"retries-250-ms": {
		func(f *fake) { f.again(f.first(), f.lose(killed, way{from: 1})).doubt(1).Time.To += fast },
		func(f *fake) { f.again(f.sign(f.fresh(quiet)), f.lose(killed, way{from: 7})).doubt(7) },
	},
	"sdk-retries-250-ms": {
		func(f *fake) { f.doubtWithout(7).untilDeadline() },
		func(f *fake) { f.again(f.fresh(quiet).refuse(retry), quiet+fast).doubt().untilDeadline() },
	},
	"results-kept": {
		func(f *fake) { f.again(f.first(), quiet).doubt() },
		func(f *fake) { f.deny(hit(killed, 200, 210, 1, 2, 3)...) },
		func(f *fake) { f.deny(hit(paused, 150, 210, 1, 2, 3)...) },
		func(f *fake) { f.doubtWithout(7) },
		func(f *fake) { f.doubtWithout(1, 2, 7) }, // two signers were heard
	},
	"final-stays": {
		func(f *fake) { f.sign(f.again(f.fresh(outage).refuse(outcomeUnknown), quiet)) },
		func(f *fake) { f.cancel(f.unsent(outage, unknownOutcome), quiet, neverSigned) },
		func(f *fake) { f.lookup(f.fresh(outage).refuse(outcomeUnknown), quiet).refuse(notFound) },
		func(f *fake) { f.again(f.fresh(outage).refuse(outcomeUnknown), quiet).refuse(cancelled) },
		func(f *fake) { f.sign(f.again(f.fresh(22*time.Second).refuse(cancelled), quiet)) }, // no fork excuses it
		func(f *fake) { f.sign(f.again(f.fresh(outage).refuse(conflict), quiet)) },
		func(f *fake) { f.lookup(f.first(), outage).refuse(dropped) },
	},
	"cancel-answers": {
		func(f *fake) { f.unsent(quiet, "").doubt() },
		func(f *fake) { f.again(f.unsent(quiet, neverSigned), quiet+time.Second).doubt() },
	},
	"job-ends": {
		func(f *fake) { f.job(outage).Workers[0].Last = call{Code: retry} },
		func(f *fake) { f.job(quiet).Workers[1].Last = call{Code: outcomeUnknown} },
	},
	"unheard-true": {func(f *fake) { f.again(f.first(), quiet).doubt(5) }},
	"job-in-time": {
		func(f *fake) { // it ends only when the three parties return
			f.Faults = append(f.Faults, hit(killed, 100, 130, 1, 2, 3)...)
			f.job(100 * time.Second).Workers[0].Time.To += 30 * time.Second
		},
	},
	"job-once": {
		func(f *fake) { f.job(quiet).Workers[1].Last.Signature[0] ^= 1 },
		func(f *fake) { f.job(quiet).Message.Seed++ },
		func(f *fake) { f.job(quiet).Workers[1].Last = call{Code: served, Outcome: neverSigned} },
		func(f *fake) { f.job(quiet).cancel(neverSigned).Workers[1] = jobWorker{Last: call{Code: cancelled}} },
		func(f *fake) { f.job(quiet).cancel(neverSigned).IDs[0] = f.first().ID },
	},
}
