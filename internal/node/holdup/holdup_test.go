package holdup

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/process"
	"keelway.example/oncesig/internal/host/transport"
)

const long = 3 * Limit / 2

// station is a real process, with a stand-in for its links.
type station struct {
	*process.Process
	link time.Duration
}

func (*station) Cell() ident.Cell { return 3 }

func (s *station) LinkHoldUp() (peer ident.Peer, took time.Duration) {
	took, s.link = s.link, 0
	return ident.Peer{Party: 5}, took
}

func dawdle() { time.Sleep(long) }

func (s *station) work(class host.Class, jobs ...func()) {
	done := make(chan bool, len(jobs))
	s.Step(func() {
		for _, job := range jobs {
			s.Work(class, job, func() { done <- true })
		}
	})
	for range jobs {
		<-done
	}
}

func start(t *testing.T) (*Watch, *station, *slog.Logger, *strings.Builder) {
	var logged strings.Builder
	log, w := slog.New(slog.NewTextHandler(&logged, nil)), new(Watch)
	s := &station{Process: process.New(transport.New(ident.Peer{}, nil, nil, log), log)}
	s.SetCores(1)
	t.Cleanup(s.Stop)
	t.Cleanup(w.Add(s))
	return w, s, log, &logged
}

func TestEachPlaceIsNamedOnce(t *testing.T) {
	everything := func(s *station) { s.Step(dawdle); s.work(host.IO, dawdle); s.link = long }
	for name, c := range map[string]struct {
		hold func(*station)
		look Look
		want string
	}{
		"step":      {func(s *station) { s.Step(dawdle); s.link = long }, Look{}, `where=step`},
		"its name":  {func(s *station) { s.Step(dawdle) }, Look{}, `what=holdup.dawdle`},
		"disk":      {func(s *station) { s.work(host.IO, dawdle) }, Look{}, `where=disk`},
		"cores":     {func(s *station) { s.work(host.Sign, dawdle, func() {}) }, Look{}, `where=cores`},
		"link":      {func(s *station) { s.link = long }, Look{}, `where=link for=150ms what="to p5`},
		"idle":      {func(*station) {}, Look{Overslept: long}, `where=machine for=150ms`},
		"frozen":    {everything, Look{Overslept: time.Minute}, `where=machine`},
		"collector": {everything, Look{Collecting: time.Minute}, `where=collector`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, s, log, logged := start(t)
			c.hold(s)
			w.Look(log, c.look)
			w.Look(log, Look{Now: Limit})
			if got := logged.String(); strings.Count(got, "\n") != 1 || !strings.Contains(got, c.want) {
				t.Errorf("it logged %q", got)
			}
		})
	}
}

func TestLateEffectsAndRepeatsAreNotLogged(t *testing.T) {
	w, s, log, logged := start(t)
	w.Look(log, Look{Overslept: Limit - 1})
	w.Look(log, Look{Overslept: long})
	for _, now := range []time.Duration{echoes / 2, echoes, 2 * echoes, echoes + logPause} {
		s.link = long
		w.Look(log, Look{Now: now})
	}
	lines := strings.Split(strings.TrimSpace(logged.String()), "\n")
	if len(lines) != 3 || !strings.HasSuffix(lines[2], "times=2") || w.Counts()[Link] != 3 || w.Counts()[Machine] != 1 {
		t.Errorf("it counted %v and logged\n%s", w.Counts(), logged)
	}
}

func TestStepsAreTimed(t *testing.T) {
	w, s, _, _ := start(t)
	var waited <-chan struct{}
	var lately time.Duration
	s.Step(func() {
		waited = s.Post(func() { lately = s.Wait() })
		dawdle()
	})
	<-waited
	s.Step(func() {})
	if got := w.Steps()[3]; got.Steps < 2 || got.Busy < long || got.Wait < long || lately < long/2 {
		t.Errorf("%+v, and lately %v", got, lately)
	}
}
