package journal_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/event"
)

func (r *rig) events() (all []event.Event) {
	r.disk.LoseUnsynced(nil)
	for _, g := range r.chain() {
		all = append(all, g.Events...)
	}
	return all
}

func TestEventsWaitOutADiskThatFails(t *testing.T) {
	r := newRig(t, 1<<30)
	r.disk.FailSyncs(errors.New("broken"))
	r.journal.Record(nil, event.Event{Kind: event.Create})
	r.host.Run()
	var outcome error
	r.journal.Record(func(err error) { outcome = err }, event.Event{Kind: event.Export})
	r.host.Run()
	if outcome == nil {
		t.Error("an event was called durable on a broken disk")
	}
	r.disk.FailSyncs(nil)
	r.host.Advance(time.Second)
	if got := r.events(); len(got) != 2 || got[0].Kind != event.Create {
		t.Errorf("the journal has %+v", got)
	}
}

func TestEventsPastTheBacklogAreRefused(t *testing.T) {
	r := newRig(t, 1<<30)
	large := []event.Event{{Kind: event.Policy, Text: strings.Repeat("x", 10_000)}}
	var outcome error
	r.journal.Record(func(err error) { outcome = err }, slices.Repeat(large, 4000)...)
	r.host.Advance(time.Minute)
	kept := len(r.events())
	if !errors.Is(outcome, journal.ErrBacklog) || kept == 0 || kept == 4000 {
		t.Fatalf("%d were kept, with %v", kept, outcome)
	}
	r.journal.Record(func(err error) { outcome = err }, slices.Repeat(large, 100)...)
	r.host.Advance(time.Minute)
	if got := len(r.events()); outcome != nil || got != kept+100 {
		t.Errorf("once the backlog had gone, %d more were kept, with %v", got-kept, outcome)
	}
}
