package sim

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
)

// machine is cores that parties compute on. Like a kernel, it knows nothing of
// a job's class, and serves them in the order in which they come.
type machine struct {
	freeAt []time.Duration // for each core
	cost   [host.IO]time.Duration
}

// onMachine is a party's host, if its jobs take a machine's time.
type onMachine struct {
	*process
	machine *machine
}

// hostOf is the host to build a party on.
func (w *world) hostOf(p *process) host.Host {
	if m := w.machines[p.peer.Party]; m != nil {
		return onMachine{p, m}
	}
	return p
}

// Work implements host.Host.
func (h onMachine) Work(class host.Class, job, done func()) {
	if class == host.IO {
		h.process.Work(class, job, done)
		return
	}
	m, now := h.machine, h.w.now
	core := slices.Index(m.freeAt, slices.Min(m.freeAt))
	m.freeAt[core] = max(m.freeAt[core], now) + m.cost[class]
	h.plan(m.freeAt[core]-now, func() {
		job()
		done()
	})
}
