package router

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// unlinked is a station whose parties are all down.
type unlinked struct{ *hosttest.Host }

func (unlinked) Step(f func())             { f() }
func (unlinked) Start(host.Machine)        {}
func (unlinked) Follow(*manifest.Manifest) {}
func (unlinked) Disconnect()               {}
func (u unlinked) Clock() time.Duration    { return u.Now() }
func (unlinked) Stop()                     {}

// idleRouter also returns a maker of manifests that list the given cells.
func idleRouter(t *testing.T) (*Router, func(...ident.Cell) *manifest.Manifest) {
	c := fixture.Seeded(1)
	open := func(ident.Peer, *manifest.Manifest) Station { return unlinked{hosttest.New(1)} }
	return New(Config{Number: 2, Open: open, Log: slog.New(slog.DiscardHandler), Refused: new(service.Tally)}), func(numbers ...ident.Cell) *manifest.Manifest {
		var cells []manifest.Cell
		for _, n := range numbers {
			cell := manifest.Cell{Number: n}
			for p := range c.Parties {
				cell.Addresses = append(cell.Addresses, fmt.Sprintf("p%d.cell%d.example:7000", p, n))
			}
			cells = append(cells, cell)
		}
		if err := c.SetCells(cells...); err != nil {
			t.Fatal(err)
		}
		return c.Manifest
	}
}

type answers chan *service.Call

func (a answers) Answer(call *service.Call) { a <- call }

func TestCellsSettleRetireAndAreForgotten(t *testing.T) {
	r, listing := idleRouter(t)
	prefers := func(want ...ident.Cell) {
		t.Helper()
		var got []ident.Cell
		for _, c := range r.view.Load().stamps {
			got = append(got, c.number)
		}
		if !slices.Equal(got, want) {
			t.Errorf("it prefers the cells %v, want %v", got, want)
		}
	}
	serves := func(want ...bool) {
		t.Helper()
		var calls []*service.Call
		answered := make(answers, len(want))
		for cell := range want {
			calls = append(calls, &service.Call{ID: ident.RequestID{Stamp: ident.Stamp{Cell: ident.Cell(cell)}, Name: "n"}, Caller: answered})
		}
		r.Submit(calls)
		for range calls {
			call := <-answered
			if call.Refusal == nil || call.Refusal.Code != service.Retry || strings.Contains(call.Refusal.Message, "coordinator lacks") == want[call.ID.Stamp.Cell] {
				t.Errorf("cell %d: %v", call.ID.Stamp.Cell, call.Refusal)
			}
		}
	}

	r.Adopt(listing(0))
	r.Adopt(listing(0, 1, 2))
	prefers(0, 1, 2)
	r.tendOnce(time.Now().Add(settling))
	prefers(1, 2, 0)

	r.Adopt(listing(0, 2))
	r.tendOnce(time.Now().Add(retirement / 2))
	prefers(2, 0)
	serves(true, true, true, false)
	r.tendOnce(time.Now().Add(retirement + time.Second))
	prefers(2, 0)
	serves(true, false, true)

	// Another cell's coming and going leaves this coordinator where it is.
	r.Adopt(listing(0, 2, 3))
	r.Adopt(listing(2, 3))
	r.tendOnce(time.Now().Add(settling))
	prefers(2, 3)
}

func TestALookupThatReachedNoPartyIsNeverNotFound(t *testing.T) {
	r, listing := idleRouter(t)
	lookUp := func(cell ident.Cell, want service.Code) {
		t.Helper()
		answered := make(answers, 1)
		r.Submit([]*service.Call{{Op: service.Lookup, ID: ident.RequestID{Stamp: ident.Stamp{Cell: cell}, Name: "n"}, Caller: answered}})
		if got := (<-answered).Refusal; got == nil || got.Code != want {
			t.Errorf("cell %d: got %v, want %s", cell, got, want)
		}
	}
	r.Adopt(listing(0))
	lookUp(0, service.Retry)
	lookUp(1, service.Retry)
	r.Submit([]*service.Call{{ID: ident.RequestID{Stamp: ident.Stamp{Cell: 1}, Name: "n"}, Stranger: true, Caller: make(answers, 1)}})
	if got := r.cfg.Refused.Counts(); len(got) != 1 || got[service.Retry] != 1 {
		t.Errorf("of the refusals that no cell counts, it counts %v", got)
	}

	// A retired epoch's cells have gone, and may have signed it.
	next := successorOf(t, fixture.Seeded(1))
	if err := next.Revise(func(c *manifest.Contents) { c.Retired = true }); err != nil {
		t.Fatal(err)
	}
	r, _ = idleRouter(t)
	r.Adopt(next.Manifest)
	lookUp(0, service.OutcomeUnknown)
}

func TestAnIDOfAnUnlistedCellEndsOnlyOnceNoCoordinatorMayServeIt(t *testing.T) {
	for _, c := range []struct {
		gone, lately, inDoubt bool
		want                  service.Code
	}{{false, true, false, service.Retry}, {false, false, false, service.Retry}, {true, true, true, service.Retry}, {true, false, false, service.OutcomeUnknown}} {
		if got := unlisted(1, c.gone, c.lately); got.Code != c.want || got.InDoubt != c.inDoubt {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestARemovedCellsIDsAreInDoubtAndThenUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, cells := linkedEpochs(withCells(t, 1), 1)
		r := e.chain.Load().stamping
		r.cfg.Refused = new(service.Tally)
		cells[0].Station.(scripted).Advance(time.Second / 2)
		answerAll(cells[0], func(m *wire.KeyQuery) wire.Message { return &wire.KeyAnswer{Ticket: m.Ticket} }) // about tallies
		for _, want := range []service.Refusal{{Code: service.Retry, InDoubt: true}, {Code: service.OutcomeUnknown}} {
			answered := make(answers, 1)
			r.Submit([]*service.Call{{ID: ident.RequestID{Stamp: ident.Stamp{Cell: 1}, Name: "n"}, Caller: answered}})
			answerAll(cells[0], func(m *wire.KeyQuery) wire.Message { return &wire.KeyAnswer{Ticket: m.Ticket} })
			if got := (<-answered).Refusal; got.Code != want.Code || got.InDoubt != want.InDoubt {
				t.Errorf("want %s, and got %v", want.Code, got)
			}
			time.Sleep(retirement)
		}
	})
}
