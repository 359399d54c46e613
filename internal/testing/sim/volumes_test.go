package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A question about its status makes a party list its transcripts. That one job hangs, as if only keys/ did.
func TestAHungVolumeOfKeysRaisesTheAlarm(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.settle()
		hung := w.first(1)
		hung.step(func(p *process) {
			p.slowness[host.IO] = 1000 * time.Hour
			p.machine.Receive(c1.peer, &wire.StatusQuery{})
			p.slowness[host.IO] = 0
		})
		w.run(12 * time.Second)
		s := hung.party.Status()
		raised := slices.ContainsFunc(s.Alarms, func(a status.Alarm) bool { return a.Kind == status.DiskFailing })
		w.require(raised && strings.Contains(s.Reason, "has not answered"), "it raises %v, and is unready for %q", s.Alarms, s.Reason)
		w.heal(set(1, 2, 3, 4))
		w.demandProgress(recovery)
	})
}
