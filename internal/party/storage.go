package party

import (
	"cmp"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/party/freezes"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/marks"
	"keelway.example/oncesig/internal/party/reserve"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/space"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/protocol/status"
)

// openStores opens the journal, the results and the marks, and has them looked after.
func (p *Party) openStores(jobs *space.Jobs, d *space.Faults, box *seal.Box) {
	t := &p.cfg.Tuning
	log := wal.Open(jobs, d, box)
	p.journal = journal.Open(jobs, log, box, p.self, t.JournalQuota)
	p.results = results.Open(jobs, log, box, p.resultKeys(), t.ResultsQuota, t.Retention)
	p.results.LimitRecent(t.RecentMemory)
	p.marks = marks.Open(marks.Config{Host: jobs, Log: log, Box: box, Self: p.self, Threshold: p.cluster.Threshold, Serving: func() bool { return p.unready() == "" }})
	p.space = space.Keep(space.Config{
		Host: jobs, Disk: d, Journal: p.journal, Results: p.results, JournalQuota: t.JournalQuota, Retention: t.Retention,
		ReserveDir: reserve.Dir, ReserveBytes: func() int64 { return p.reserve.Bytes() },
		FreezesDir: freezes.Dir, KeysDirs: store.Growing, KeysBytes: func() int64 { return p.keys.Bytes() },
		Copies: p.policies.written,
		Raise:  func(kind status.AlarmKind, detail string) { p.alarms.Raise(kind, p.self.Party, detail) },
	})
}

// unfit says why the party does not count as ready. One whose disk hangs, or is cold, still signs if it is needed.
func (p *Party) unfit() string {
	why := cmp.Or(p.notSigning(), p.space.Hung())
	if why == "" && p.keys.Cold() {
		return "it is reading its index of keys into memory, for a minute at most"
	}
	return why
}

// notSigning says why the party serves no spend, or nothing if it does. One that
// only cannot store more still answers for the results that it has.
func (p *Party) notSigning() string {
	if why := p.unready(); why != "" {
		return why
	}
	if p.finishing {
		return "it is stopping"
	}
	if !p.mustered {
		return whyUnmustered
	}
	return p.space.Full()
}
