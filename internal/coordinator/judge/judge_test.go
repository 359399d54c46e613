package judge

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

// afterSilence is the state of party 1, once the first few of seven parties have been overdue for a lag.
// The longest stall that any has lately had is given.
func afterSilence(silent ident.Party, lag, stall time.Duration, load admit.Level) State {
	h := hosttest.New(1)
	links := presence.NewLinks(h, func(*presence.Link) wire.Beat { return wire.Beat{} })
	for p := range ident.Party(7) {
		links.Up(ident.Peer{Party: p + 1})
		next := time.Second
		if p < silent {
			next = 0
		}
		links.Take(links.Find(ident.Peer{Party: p + 1}), &wire.Beat{Sent: 1, Echo: 1, Next: next, Ready: true})
	}
	h.Advance(lag)
	j := New(h, links, ident.Cluster{Threshold: 4, Parties: 7})
	j.longest.Add(h.Now(), float64(stall-timing.Silence))
	j.Listen(load)
	return j.Lateness(links.All()[:1], ident.PartySet(0).With(1)).State
}

func TestWhatASilenceMeans(t *testing.T) {
	for _, c := range []struct {
		what   string
		silent ident.Party
		lag    time.Duration
		stall  time.Duration
		load   admit.Level
		want   State
	}{
		{"scheduling", 1, timing.Slack, timing.Silence, admit.Calm, Prompt},
		{"a stall", 1, timing.Silence, timing.Silence, admit.Calm, Late},
		{"a death", 1, timing.Silence + 1, timing.Silence, admit.Calm, Silent},
		{"a queue of this coordinator's making", 1, timing.Silence + 1, timing.Silence, admit.Crowded, Late},
		{"three at once", 3, timing.Slack + 1, timing.Silence, admit.Calm, Silent},
		{"three at once under overload", 3, timing.Silence, timing.Silence, admit.Crowded, Late},
		{"most at once, which is this process's own stall", 5, timing.Silence, timing.Silence, admit.Calm, Late},
		{"two, before anything is known of stalls", 2, timing.Silence, timing.Silence, admit.Calm, Late},
		{"scheduling, where none stalls", 1, 2 * timing.Slack, 0, admit.Calm, Late},
		{"a death, where none stalls", 1, 2*timing.Slack + 1, 0, admit.Calm, Silent},
		{"the same under overload", 1, timing.Silence, 0, admit.Crowded, Late},
		{"twice the last stall", 1, timing.Heartbeat, timing.Heartbeat / 2, admit.Calm, Late},
		{"more than that", 1, timing.Heartbeat + 1, timing.Heartbeat / 2, admit.Calm, Silent},
		{"two that are that together", 2, timing.Heartbeat/2 + 1, timing.Heartbeat / 2, admit.Calm, Silent},
		{"most, where none stalls", 5, timing.Silence, 0, admit.Calm, Late},
	} {
		if got := afterSilence(c.silent, c.lag, c.stall, c.load); got != c.want {
			t.Errorf("%s: the state is %d, not %d", c.what, got, c.want)
		}
	}
}

// cell is a coordinator's links to seven parties, whose beats a test writes.
type cell struct {
	*hosttest.Host
	*Judge
	echo [8]time.Duration
}

func newCell() *cell {
	h := hosttest.New(1)
	links := presence.NewLinks(h, func(*presence.Link) wire.Beat { return wire.Beat{} })
	for p := range ident.Party(7) {
		links.Up(ident.Peer{Party: p + 1})
	}
	c := &cell{Host: h, Judge: New(h, links, ident.Cluster{Threshold: 4, Parties: 7})}
	c.run(4*stallHalfLife, 0, 0)
	return c
}

// run has the parties beat, but for the dead. The deaf beat and hear nothing.
func (c *cell) run(length time.Duration, dead, deaf ident.PartySet) {
	const step = timing.Heartbeat / 4
	for end := c.Now() + length; c.Now() < end; c.Listen(admit.Calm) {
		sent := c.Now() + 1
		for _, l := range c.links.All() {
			c.links.Beat(l)
		}
		c.Advance(step)
		for _, l := range c.links.All() {
			p := l.Peer.Party
			if !deaf.Has(p) {
				c.echo[p] = sent
			}
			if !dead.Has(p) {
				c.links.Take(l, &wire.Beat{Sent: c.Now(), Echo: c.echo[p], Held: c.Now() - c.echo[p], Next: step, Ready: true})
			}
		}
	}
}

func parties(first, last ident.Party) (set ident.PartySet) {
	for p := first; p <= last; p++ {
		set = set.With(p)
	}
	return set
}

func TestPartiesThatDoNotHearAreSilentOnlyIfEnoughOthersDo(t *testing.T) {
	for deaf, want := range map[ident.PartySet]State{parties(1, 1): Silent, parties(1, 3): Silent, parties(1, 7): Prompt} {
		c := newCell()
		if c.run(2*timing.Silence, 0, deaf); c.Lateness(c.links.All()[:1], parties(1, 1)).State != want {
			t.Errorf("with %v deaf, the first is not in state %d", deaf, want)
		}
	}
}

func TestWhatCallersAreWarnedOf(t *testing.T) {
	for _, w := range []struct {
		what             string
		dead             ident.PartySet
		after            time.Duration
		shaken, isolated bool
	}{
		{"a beat that is a little late", parties(1, 1), timing.Heartbeat / 2, false, false},
		{"a silence of one, where none stalls", parties(1, 1), timing.Silence, true, false},
		{"the death of one", parties(1, 1), timing.Promise, true, false},
		{"the death of three", parties(1, 3), timing.Heartbeat, true, false},
		{"the same, long after", parties(1, 3), 5 * timing.Promise, false, false},
		{"a cut here", parties(2, 7), timing.Silence, false, true},
	} {
		c := newCell()
		if c.run(w.after, w.dead, 0); c.Shaken() != w.shaken || c.Isolated() != w.isolated {
			t.Errorf("%s: shaken is %v, and isolated %v", w.what, c.Shaken(), c.Isolated())
		}
	}
}

func TestOneWrongGuessMakesAJudgePatientForAWhile(t *testing.T) {
	c := newCell()
	suspects := func(p ident.Party) bool {
		c.run(timing.Heartbeat*3/2, parties(p, p), 0)
		defer c.run(time.Second, 0, 0)
		return c.Suspicious() || c.Shaken() || !c.Punctual().Has(p)
	}
	if first, second := suspects(1), suspects(2); !first || second {
		t.Errorf("the first stall was suspected: %v; the second: %v", first, second)
	}
	if c.run(3*stallHalfLife, 0, 0); !suspects(3) {
		t.Error("long after the stalls, a death is still noticed late")
	}
}

// The beats of a far party go on coming for a while after it has died.
func TestAPartyIsDoubtedUntilHeardFromSinceAnotherFailed(t *testing.T) {
	c := newCell()
	c.run(timing.Heartbeat, parties(1, 1), 0)
	all := c.links.All()
	all[1].Distance = 2 * timing.Heartbeat
	if late := c.Lateness(all[1:5], 0); late.State != Late || c.Prompt() != parties(3, 7) {
		t.Errorf("the far party's lane is in state %d, and %v are prompt", late.State, c.Prompt())
	}
	if late := c.Lateness(all[2:6], 0); late.State != Prompt {
		t.Errorf("the near parties' lane is in state %d", late.State)
	}
}

func TestASilenceCountsAgainstALaneForSomeSeconds(t *testing.T) {
	c := newCell()
	c.run(timing.Silence, parties(1, 1), 0)
	risk := func(first int) time.Duration { return c.Forecast(c.links.All()[first : first+4]).Risk }
	if c.run(timing.Heartbeat, 0, 0); risk(0) < timing.Silence || risk(1) != 0 {
		t.Errorf("the party that stalled has a risk of %v, and another %v", risk(0), risk(1))
	}
	if c.run(6*time.Second, 0, 0); risk(0) > timing.SameCost {
		t.Errorf("it still has a risk of %v", risk(0))
	}
}

// A party opens its links, and then reads its disk.
func TestTheTimeThatPartiesTakeToStartIsNotHeldAgainstThem(t *testing.T) {
	c := newCell()
	for p := range parties(1, 3).All() {
		c.links.Up(ident.Peer{Party: p})
	}
	c.run(timing.Promise, parties(1, 3), 0)
	c.run(timing.Heartbeat, 0, 0)
	if risk := c.Forecast(c.links.All()[3:]).Risk; risk != 0 || c.Shaken() || c.longestLikely() > 2*timing.Slack {
		t.Errorf("their lane has a risk of %v; shaken is %v, and a stall may last %v", risk, c.Shaken(), c.longestLikely())
	}
}

func TestWhereAllStallABriefSilenceMeansLittle(t *testing.T) {
	c := newCell()
	for p := range ident.Party(4) {
		c.run(timing.Heartbeat*5/4, parties(p+4, p+4), 0)
		c.run(timing.Heartbeat, 0, 0)
	}
	c.run(timing.Heartbeat*5/4, parties(1, 3), 0)
	if f := c.Forecast(c.links.All()[:3]); c.Outage() || c.Punctual() != parties(1, 7) || f.Risk != detour*f.Network {
		t.Error("three stalls at once passed for deaths")
	}
	c.run(timing.Heartbeat, parties(1, 3), 0)
	if !c.Outage() || c.Punctual() != parties(4, 7) {
		t.Error("three deaths passed for stalls")
	}
	c.run(stallMemory+time.Second, 0, 0)
	c.run(timing.Heartbeat, parties(1, 3), 0)
	if !c.Outage() {
		t.Error("long after the stalls, deaths are still noticed late")
	}
}

func TestAPartyThatIsOnlyLateIsNotNear(t *testing.T) {
	c := newCell()
	c.run(timing.SharedSilence, parties(1, 1), 0)
	for i, l := range c.links.All() {
		l.RoundTrip = time.Duration(i) * time.Millisecond
	}
	if c.Near() != 2*time.Millisecond {
		t.Errorf("the second nearest party is %v away", c.Near())
	}
}

// Three coordinators take turns at being slow, each for less time than it needs to recover.
func TestCoordinatorsThatAreSlowInTurnAreNeverAllBehind(t *testing.T) {
	cells, most := []*cell{newCell(), newCell(), newCell()}, 0
	for tick := range 100 {
		quickest, behind := min(cells[0].Felt(), cells[1].Felt(), cells[2].Felt()), 0
		for i, c := range cells {
			c.run(timing.Heartbeat, 0, 0)
			for _, l := range c.links.All() {
				l.Beat.Felt = quickest
			}
			latency := timing.Promise / 5
			if tick/5%len(cells) == i {
				latency = timing.Promise
			}
			if c.Look(latency) {
				behind++
			}
		}
		most = max(most, behind)
	}
	if most != len(cells)-1 {
		t.Errorf("%d were behind at once", most)
	}
}

func TestACoordinatorThatStallsStaysBehindInBetween(t *testing.T) {
	c := newCell()
	look := func(latency time.Duration) bool {
		for _, l := range c.links.All() {
			l.Beat.Felt = timing.Promise / 5
		}
		return c.Look(latency)
	}
	for range 5 {
		c.run(timing.Heartbeat, 0, 0)
		look(timing.Promise)
	}
	c.run(4*timing.Heartbeat, parties(1, 7), 0) // it neither reads nor looks
	look(timing.Promise)
	if c.run(timing.Heartbeat, 0, 0); !look(timing.Promise / 5) {
		t.Error("it put its own stall down to the parties")
	}
}

func TestAPartyThatHasFallenSilentIsNotNear(t *testing.T) {
	c := newCell()
	near := func() time.Duration {
		for i, l := range c.links.All() {
			l.RoundTrip = time.Duration(i) * time.Millisecond
		}
		return c.Near()
	}
	if got := near(); got != time.Millisecond {
		t.Errorf("the second nearest party is %v away", got)
	}
	if c.run(timing.Heartbeat, parties(1, 3), 0); near() != 4*time.Millisecond {
		t.Errorf("with the nearest three silent, it is %v away", near())
	}
}

// The four that are left take a failure's backlog, and are then a little late themselves.
func TestAnOutageStandsOutFromSurvivorsThatAreLate(t *testing.T) {
	c := newCell()
	c.run(timing.Silence, parties(1, 3), 0)
	c.run(timing.SharedSilence, parties(1, 4), 0)
	if !c.Outage() {
		t.Error("one survivor's lateness has ended the outage")
	}
	if state := c.Lateness(c.links.All()[3:4], parties(4, 4)).State; state != Late {
		t.Errorf("that survivor is in state %d", state)
	}
}

func TestALinkThatClosesAndTwoSilencesAreAnOutage(t *testing.T) {
	c := newCell()
	c.run(timing.Heartbeat, parties(1, 2), 0)
	if c.Outage() {
		t.Fatal("two silences are an outage")
	}
	closed := c.links.All()[2]
	c.Lost(closed)
	c.links.Down(closed.Peer)
	c.Listen(admit.Calm)
	if !c.Outage() {
		t.Error("the closed link does not count")
	}
}

// While stalls are usual, ballots on far lanes declare five seats, and so outlast fewer failures.
func TestPartiesThatWereAwayAreNotProneToStall(t *testing.T) {
	three := ident.PartySet(0).With(1).With(4).With(6)
	for away, want := range map[time.Duration]bool{2 * timing.Heartbeat: true, 2 * timing.Promise: false} {
		c := newCell()
		c.run(away, three, 0)
		c.run(timing.Promise, 0, 0)
		c.run(2*timing.Heartbeat, ident.PartySet(0).With(2), 0)
		c.run(timing.Heartbeat, 0, 0)
		if usual := c.Jitter() > 0; usual != want {
			t.Errorf("after three were away for %v and a fourth stalled, stalls are usual: %v", away, usual)
		}
	}
}
