package load

import (
	"maps"
	"slices"

	"keelway.example/oncesig/client"
)

// noticeSilence tells each session to leave whose request has waited for the SDK's Failover
// at a coordinator that is killed or paused, and answers nobody. A paused one breaks no
// connection, and a killed one only once the kernel has freed its memory. Real clients
// of a stream tell by its heartbeats, which these spare the coordinator. It needs the lock.
func (d *Driver) noticeSilence() {
	now, some := d.now(), false
	for _, t := range d.targets {
		t.silent = d.cfg.API == Stream && now-t.heard >= client.DefaultFailover && d.cfg.Down(t.Name, now, now)
		some = some || t.silent
	}
	if !some {
		return
	}
	for _, s := range d.streams {
		if len(s.reachable(nil)) == 0 {
			continue
		}
		for _, l := range s.homes {
			if !l.target.silent {
				continue
			}
			for _, a := range l.pending {
				if now-a.sent >= client.DefaultFailover {
					signal(l.leave)
					break
				}
			}
		}
	}
}

// abandon resends what a session has not been answered, as after a break. The old connection
// stays open, since whatever the coordinator says when it wakes must be checked too.
func (d *Driver) abandon(l *line) {
	link := l.link
	old := &line{target: l.target, link: link, heard: l.heard, pending: l.pending, abandoned: true}
	l.tie.line, l.link, l.pending = old, nil, nil
	d.record.Left++
	for _, ref := range slices.Sorted(maps.Keys(old.pending)) {
		if a := old.pending[ref]; a.follows {
			a.request.open++
			a.request.stream.park(new(*a))
			a.follows = false
			d.record.Resent++
		}
	}
	if len(old.pending) == 0 {
		link.Close()
	}
	d.keepers.Go(func() { d.hold(old, link) })
}
