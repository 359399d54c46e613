package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"keelway.example/oncesig/client"
)

const (
	// storedEvery is how many jobs there are for each that goes through SignJob and a store.
	storedEvery = 10
	// jobPatience is the SDK's setting. It is shorter than a fault, so that jobs must end during one.
	jobPatience = time.Second
	// jobLimit is how long a job may go on while it is owed service: the patience, the call
	// in which that ends, and one call each to cancel the ID and to sign under the next.
	jobLimit = jobPatience + 3*sdkLimit
	// jobAbandoned is when a worker stops, so that a job which never ends does not hang the run.
	jobAbandoned = 4 * patience
)

// storedJob is what became of a job that workers raced for. It is also their store.
type storedJob struct {
	Name    string
	Key     string
	Message message
	IDs     []string // every request ID that it has had
	Workers []jobWorker

	mu    sync.Mutex
	state client.JobState
}

// jobWorker is one worker's calls of SignJob or CancelJob, which it repeats after ErrRetry.
type jobWorker struct {
	Cancels bool
	Time    span
	Last    call // of which only the answer is set
}

// Swap implements client.JobStore.
func (s *storedJob) Swap(_ context.Context, _ string, was client.RequestID, next client.JobState) (client.JobState, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state.RequestID == "" || s.state.RequestID == was && len(s.state.Signature) == 0 {
		s.state = next
		stamp, _, _ := strings.Cut(string(next.RequestID), ".")
		if givenUp := strings.Contains(stamp, "!"); !givenUp && !slices.Contains(s.IDs, string(next.RequestID)) {
			s.IDs = append(s.IDs, string(next.RequestID))
		}
	}
	return s.state, nil
}

var errWorkerDied = errors.New("the worker died")

// stored has two workers race for a job. Half of the jobs were taken up seconds before, by a worker
// that died, so that faults have had the time to take seats from their IDs.
func (j *job) stored() {
	k, _ := recent(j.load, &j.keys, 10, j.random)
	s := &storedJob{Name: fmt.Sprint(j.cluster.name, "stored-", j.number), Key: k.ID, Message: j.message()}
	task := client.Job{ID: s.Name, Key: must(client.ParseKeyID(k.ID)), Message: s.Message.bytes()}
	s.Workers = []jobWorker{{}, {Cancels: j.random.IntN(4) == 0}}
	sdk := j.anySDK()
	if j.random.IntN(2) == 0 {
		dying := task
		dying.Approve = func(context.Context, client.Request) ([]byte, error) { return nil, errWorkerDied }
		_, _ = sdk.SignJob(context.Background(), s, dying) // it cannot succeed
		time.Sleep(time.Duration(j.random.Int64N(int64(2 * hold))))
	}
	delays := []time.Duration{j.moment(), j.moment()}
	each([]int{0, 1}, func(i int) {
		time.Sleep(delays[i])
		s.Workers[i].work(j.cluster.rec, sdk, s, task)
	})
	j.cluster.rec.edit(func(r *record) { r.Jobs = append(r.Jobs, s) })
}

func (w *jobWorker) work(rec *recorder, sdk *client.Client, store client.JobStore, task client.Job) {
	w.Time.From = rec.now()
	for w.Last.Code = retry; w.Last.Code == retry && w.Time.length() < jobAbandoned; w.Time.To = rec.now() {
		var end client.Cancellation
		var err error
		if w.Cancels {
			end, err = sdk.CancelJob(context.Background(), store, task)
		} else {
			end.Signature, err = sdk.SignJob(context.Background(), store, task)
		}
		w.Last = call{Code: served, Outcome: outcome(end.Outcome), Signature: end.Signature}
		if err != nil {
			w.Last.refuseAs(err)
		}
	}
}

func (s *storedJob) String() string {
	text := fmt.Sprint(s.Name, " with the IDs ", s.IDs)
	for _, w := range s.Workers {
		text += fmt.Sprintf("; from %v to %v, cancels: %t, %s %s %q", rounded(w.Time.From), rounded(w.Time.To), w.Cancels, w.Last.Code, w.Last.Outcome, w.Last.Text)
	}
	return text
}

// jobsEnd demands that each worker got an outcome.
func jobsEnd(h *history, v *verdict) {
	for _, s := range h.Jobs {
		for _, w := range s.Workers {
			v.require(w.Last.Code == served || w.Last.Code == cancelled, "%v", s)
		}
	}
}

// jobsEndInTime demands that no worker outlasts jobLimit of service, whichever parties are away.
func jobsEndInTime(h *history, v *verdict) {
	for _, s := range h.Jobs {
		for _, w := range s.Workers {
			for from := w.Time.From; from+jobLimit < w.Time.To; from += time.Second {
				wait := span{from, from + jobLimit}
				v.require(!h.owed(sdk, wait), "it was owed service from %v: %v", rounded(from), s)
			}
		}
	}
}

// jobsEndOnce demands that a job's workers agree on a valid signature, or else on a cancel that one of them asked for.
func jobsEndOnce(h *history, v *verdict) {
	releasers := map[digest]set{}
	for _, s := range h.Jobs {
		for _, id := range s.IDs {
			releasers[digestOf(id)] = 0
		}
	}
	for _, share := range h.Shares {
		if _, asked := releasers[share.ID]; asked && share.Released {
			releasers[share.ID] |= setOf(share.Party)
		}
	}
	for _, s := range h.Jobs {
		ended := slices.DeleteFunc(slices.Clone(s.Workers), func(w jobWorker) bool { return !w.Last.Code.final() })
		for _, w := range ended {
			v.require(bytes.Equal(w.Last.Signature, ended[0].Last.Signature), "its workers differ: %v", s)
			if w.Last.Code == served && (!w.Cancels || w.Last.Outcome == wasSigned) {
				v.require(ed25519.Verify(derive(s.Key, ""), s.Message.bytes(), w.Last.Signature), "its signature is invalid: %v", s)
			}
			if w.Last.Code == cancelled {
				v.require(slices.ContainsFunc(s.Workers, func(o jobWorker) bool { return o.Cancels }), "nobody had cancelled it: %v", s)
			}
			if w.Last.Outcome == neverSigned {
				signed := slices.ContainsFunc(s.IDs, func(id string) bool { return releasers[digestOf(id)].size() >= threshold })
				v.require(!signed, "four parties released shares: %v", s)
			}
		}
	}
}
