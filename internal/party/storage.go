package party

import (
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/space"
	"keelway.example/oncesig/internal/protocol/status"
)

func (p *Party) keepSpace(d host.Disk) {
	p.space = space.Keep(space.Config{
		Host: p.host, Disk: d, Journal: p.journal, Results: p.results, JournalQuota: p.cfg.Tuning.JournalQuota, Retention: p.cfg.Tuning.Retention,
		Raise: func(kind status.AlarmKind, detail string) { p.alarms.Raise(kind, p.self.Party, detail) },
	})
}

// notSigning says why the party serves no spend, or nothing if it does. One that
// only lacks room still answers for the results that it has.
func (p *Party) notSigning() string {
	if why := p.unready(); why != "" {
		return why
	}
	if p.finishing {
		return "it is stopping"
	}
	return p.space.Full()
}
