package router

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// idleEpochs also returns a function that lets a second pass at each of its stations.
func idleEpochs(m *manifest.Manifest) (_ *Epochs, wait func()) {
	var hosts []*hosttest.Host
	open := func(ident.Peer, *manifest.Manifest) Station {
		hosts = append(hosts, hosttest.New(1))
		return unlinked{hosts[len(hosts)-1]}
	}
	e := NewEpochs(Config{Number: 2, Open: open, Log: slog.New(slog.DiscardHandler)})
	e.Adopt(m)
	return e, func() {
		for _, h := range hosts {
			for h.Skip(time.Second); h.Step(); {
			}
		}
	}
}

func successorOf(t *testing.T, old *fixture.Cluster) *fixture.Cluster {
	next, err := old.Succeed(rand.NewChaCha8([32]byte{2}), 2, 3, old.Manifest.Cluster().Everyone())
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestAnIDOfAnEpochThatIsOutOfReachGetsRetry(t *testing.T) {
	check := func(m *manifest.Manifest, cell ident.Cell, want service.Code) {
		t.Helper()
		e, wait := idleEpochs(m)
		answered := make(answers, 1)
		e.Submit([]*service.Call{{ID: ident.RequestID{Stamp: ident.Stamp{Cell: cell}, Name: "n"}, Caller: answered}})
		for i := 0; len(answered) == 0 && i < 10; i++ {
			wait()
		}
		if len(answered) == 0 || (<-answered).Refusal.Code != want {
			t.Errorf("epoch %d does not answer an ID of cell %d with %s", m.Epoch(), cell, want)
		}
	}
	old := fixture.Seeded(1)
	check(old.Manifest, 1, service.Retry)
	check(old.Manifest, 100, service.Retry)
	check(old.Manifest, 200, service.Retry)

	replacement := fixture.Seeded(2).Manifest.Coordinators[1]
	next := successorOf(t, old)
	if err := next.Revise(func(c *manifest.Contents) { c.Coordinators[1] = replacement }); err != nil {
		t.Fatal(err)
	}
	check(next.Manifest, 0, service.Retry)
	check(next.Manifest, 1, service.Retry) // the old epoch may have added it since the draft

	if err := next.Revise(func(c *manifest.Contents) { c.Retired = true }); err != nil {
		t.Fatal(err)
	}
	check(next.Manifest, 0, service.OutcomeUnknown)
}

func TestNoKeyIsMadeInAnEpochThatGivesNoStampsYet(t *testing.T) {
	old := fixture.Seeded(1)
	e, _ := idleEpochs(old.Manifest)
	next := successorOf(t, old).Manifest
	e.Adopt(next)
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // or a desk that was asked would be waited for
	_, err := e.Keys().Create(ctx, service.CreateKeys{Group: "g", Labels: []string{"a"}}, service.Approval{Epoch: next.FirstCell})
	if !isRetry(err) || !strings.Contains(err.Error(), "gets the new request IDs") {
		t.Errorf("got %v", err)
	}
}

func TestACoordinatorThatStartsOnASuccessorGivesNoOldStamp(t *testing.T) {
	next := successorOf(t, fixture.Seeded(1)).Manifest
	e, _ := idleEpochs(next)
	if e.tendOnce(time.Now()); e.chain.Load().stamping.firstCell != next.FirstCell {
		t.Error("new IDs go to the old epoch")
	}
}

func TestAnEpochThatWasPassedOverIsNotServed(t *testing.T) {
	unfinished := successorOf(t, fixture.Seeded(1))
	cards, err := unfinished.Succeed(rand.NewChaCha8([32]byte{3}), 2, 3, unfinished.Manifest.Cluster().Everyone())
	if err != nil {
		t.Fatal(err)
	}
	contents := cards.Manifest.Contents
	contents.Unfinished = true
	further, err := unfinished.Manifest.Succeed(contents)
	if err != nil {
		t.Fatal(err)
	}
	e, _ := idleEpochs(further)
	var served []int
	for _, cell := range e.Local() {
		served = append(served, cell.Cell)
	}
	if !slices.Equal(served, []int{0, 200}) {
		t.Errorf("freezes and guards wait for cells %v", served)
	}
}
