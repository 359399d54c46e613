package router

import (
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/marking"
	"keelway.example/oncesig/internal/coordinator/seen"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/mark"
	"keelway.example/oncesig/internal/trust/policy"
)

// scripted is a station whose parties the test plays.
type scripted struct {
	unlinked
	mu *sync.Mutex
}

func (s scripted) Step(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

type able struct{ fitness }

func (able) Ready() bool   { return true }
func (able) Cramped() bool { return false }
func (able) Hung() bool    { return false }

// linkedEpochs returns the cells too, with the newest epoch's first.
func linkedEpochs(m *manifest.Manifest, number uint16) (e *Epochs, cells []*cell) {
	open := func(ident.Peer, *manifest.Manifest) Station {
		return scripted{unlinked{hosttest.New(1)}, new(sync.Mutex)}
	}
	e = NewEpochs(Config{Number: number, Open: open, Log: slog.New(slog.DiscardHandler), Note: &seen.Note{Facts: new(facts.Memo)}})
	e.Adopt(m)
	return e, link(e.chain.Load().epochs)
}

func link(epochs []*epoch) (cells []*cell) {
	for _, x := range epochs {
		v := x.view.Load()
		for _, c := range v.all {
			for p := range ident.Party(v.cluster.Parties) {
				c.machine.LinkUp(ident.Peer{Cell: c.number, Party: p + 1})
			}
			c.fitness, cells = able{c.fitness}, append(cells, c)
			list(c)
		}
	}
	return cells
}

// list has a cell's parties say which manifests they have.
func list(c *cell, manifests ...ident.Edition) {
	for _, p := range c.machine.Relay().Parties() {
		c.machine.Receive(p, &wire.Listing{Has: policy.Holding{Manifests: manifests}})
	}
}

// answerAll has a cell's parties reply to the messages of one type, unless reply gives nil, and counts those.
func answerAll[M wire.Message](c *cell, reply func(M) wire.Message) (asked int) {
	synctest.Wait()
	c.Step(func() {
		h := c.Station.(scripted).Host
		outbox := h.Outbox
		h.Outbox = nil
		for _, sent := range outbox {
			if m, ok := sent.Message.(M); ok {
				if asked++; reply != nil {
					c.machine.Receive(sent.To, reply(m))
				}
			}
		}
	})
	synctest.Wait()
	return asked
}

func TestAnEarlierEpochsMarksAreCarriedToItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, cells := linkedEpochs(successorOf(t, fixture.Seeded(1)).Manifest, 1)
		cells[0].Station.(scripted).Advance(2 * time.Second) // for which it awaits the old epoch's freezes
		list(cells[0])
		cells[1].Station.(scripted).Advance(time.Second / 2)
		answerAll(cells[1], func(*wire.FetchMarks) wire.Message { return &wire.MarkCopy{Upto: 1, Marks: make([]wire.KeptMark, 1)} })
		if answerAll[*wire.MarkCopy](cells[0], nil) == 0 {
			t.Error("the successor was given none")
		}
	})
}

func withCells(t *testing.T, cells int) *manifest.Manifest {
	cluster := fixture.Seeded(1)
	if err := cluster.Revise(func(c *manifest.Contents) {
		for n := 1; n < cells; n++ {
			cell := manifest.Cell{Number: ident.Cell(n)}
			for port := range 7 {
				cell.Addresses = append(cell.Addresses, fmt.Sprintf("c%d:%d", n, port+1))
			}
			c.Cells = append(c.Cells, cell)
		}
	}); err != nil {
		t.Fatal(err)
	}
	return cluster.Manifest
}

func synced(m *wire.ShowMarks) wire.Message {
	return &wire.MarksKept{Ticket: m.Ticket, Keeping: wire.MarksSynced}
}

func showMarks(t *testing.T, e *Epochs) chan error {
	ended := make(chan error, 1)
	go func() {
		ended <- e.ShowMarks(t.Context(), &marking.Gateway{Key: mark.NewKey("ours")}, nil, func() marking.Ear { return func([]mark.Tagged) {} })
	}()
	return ended
}

func TestMarksWaitForTheNextCellIfTheLowestRefuses(t *testing.T) {
	three := withCells(t, 3)
	synctest.Test(t, func(t *testing.T) {
		e, cells := linkedEpochs(three, 1)
		ended := showMarks(t, e)
		answerAll(cells[2], synced)
		answerAll(cells[0], func(m *wire.ShowMarks) wire.Message {
			return &wire.MarksKept{Ticket: m.Ticket, Keeping: wire.MarksRefused}
		})
		if len(ended) > 0 {
			t.Fatal("the highest cell was enough at once")
		}
		if answerAll(cells[1], synced); len(ended) == 0 || <-ended != nil {
			t.Error("the next was not enough")
		}
	})
}

func TestMarksGoToEveryCellAndWaitAWhileForTheLowest(t *testing.T) {
	two := withCells(t, 2)
	for number := range uint16(2) { // whose homes differ
		synctest.Test(t, func(t *testing.T) {
			e, cells := linkedEpochs(two, number+1)
			const far = 300 * time.Millisecond
			cells[0].machine.Marking().Trip = func() time.Duration { return far }
			for _, lowestAnswers := range []bool{true, false, false, true} {
				ended := showMarks(t, e)
				began, asked := time.Now(), answerAll(cells[1], synced)
				time.Sleep(far)
				if asked == 0 || len(ended) > 0 {
					t.Fatal("the other cell was not asked, or was enough at once")
				}
				want := far + anchorWait
				if lowestAnswers {
					answerAll(cells[0], synced)
					want = far
				}
				if err := <-ended; err != nil || time.Since(began) != want {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
				cells[0].Step(func() { cells[0].Station.(scripted).Advance(time.Second) }) // which ends a poll that it has not answered
			}
		})
	}
}

// hearOf tells a coordinator of a successor, as the old parties do.
func hearOf(e *Epochs, successor *manifest.Manifest) {
	e.cfg.Note.Memo().AddFiles([]*manifest.Manifest{e.chain.Load().epochs[0].manifest, successor}, nil)
}

func TestMarksWaitForASuccessorWhoseManifestIsNotInstalled(t *testing.T) {
	old := fixture.Seeded(1)
	next := successorOf(t, old)
	synctest.Test(t, func(t *testing.T) {
		e, cells := linkedEpochs(old.Manifest, 1)
		hearOf(e, next.Manifest)
		ended := showMarks(t, e)
		if answerAll(cells[0], synced); <-ended == nil {
			t.Error("a gateway that has just started did without the successor")
		}
		e.lookAhead()
		ahead := link(e.chain.Load().ahead.epochs)
		ahead[0].Station.(scripted).Advance(2 * time.Second) // for which it awaits the old epoch's freezes
		list(ahead[0])
		for _, order := range [][]*cell{{cells[0], ahead[0]}, {ahead[0], cells[0]}} {
			ended = showMarks(t, e)
			if answerAll(order[0], synced) == 0 || len(ended) > 0 {
				t.Fatal("one epoch was not asked, or was enough at once")
			}
			if answerAll(order[1], synced) == 0 || len(ended) == 0 || <-ended != nil {
				t.Fatal("both were not enough")
			}
		}

		cells[0].Station.(scripted).Advance(time.Second / 2)
		answerAll(cells[0], func(*wire.FetchMarks) wire.Message { return &wire.MarkCopy{Upto: 1, Marks: make([]wire.KeptMark, 1)} })
		if answerAll[*wire.MarkCopy](ahead[0], nil) == 0 {
			t.Error("the successor was given no earlier marks")
		}
	})
}

func TestAGatewayThatHasLongBeenRunningLinksToASuccessorBeforeItPolls(t *testing.T) {
	old := fixture.Seeded(1)
	next := successorOf(t, old)
	synctest.Test(t, func(t *testing.T) {
		e, cells := linkedEpochs(old.Manifest, 1)
		time.Sleep(time.Minute)
		for _, step := range []func(){func() { hearOf(e, next.Manifest) }, e.lookAhead} {
			step()
			ended := showMarks(t, e)
			if answerAll(cells[0], synced); !strings.Contains(fmt.Sprint(<-ended), "linking") {
				t.Error("it did without the successor")
			}
		}
	})
}

func TestAPollCountsOnlyPartiesWhoseManifestsTheGatewayHas(t *testing.T) {
	old := fixture.Seeded(1)
	next := successorOf(t, old)
	for ahead := range ident.Party(8) {
		synctest.Test(t, func(t *testing.T) {
			e, cells := linkedEpochs(old.Manifest, 1)
			for p := range ahead {
				peer := ident.Peer{Party: p + 1}
				cells[0].machine.LinkDown(peer)
				cells[0].machine.LinkUp(peer)
			}
			list(cells[0], next.Manifest.Edition())
			ended := showMarks(t, e)
			answerAll(cells[0], synced)
			if err := <-ended; (err == nil) != (ahead <= 3) {
				t.Errorf("while %d new links list a manifest that it lacks: %v", ahead, err)
			}
		})
	}
}

func TestAPollFailsIfASuccessorIsHeardOfBeforeItEnds(t *testing.T) {
	old := fixture.Seeded(1)
	next := successorOf(t, old)
	synctest.Test(t, func(t *testing.T) {
		e, cells := linkedEpochs(old.Manifest, 1)
		ended := showMarks(t, e)
		synctest.Wait()
		hearOf(e, next.Manifest)
		if answerAll(cells[0], synced); !strings.Contains(fmt.Sprint(<-ended), "linking") {
			t.Error("it did without the successor")
		}
	})
}

func TestJobsGoOnWhileASuccessorIsDownButNotWhereItCouldNeverHearOfThem(t *testing.T) {
	old := fixture.Seeded(1)
	next := successorOf(t, old)
	if err := next.Revise(func(c *manifest.Contents) { c.Coordinators = c.Coordinators[:1] }); err != nil {
		t.Fatal(err)
	}
	for number, want := range map[uint16]string{1: "<nil>", 2: "add this coordinator"} {
		synctest.Test(t, func(t *testing.T) {
			e, cells := linkedEpochs(old.Manifest, number)
			hearOf(e, next.Manifest)
			e.lookAhead()
			time.Sleep(settling)
			ended := showMarks(t, e)
			answerAll(cells[0], synced)
			if err := <-ended; !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("coordinator %d got %v", number, err)
			}
		})
	}
}
