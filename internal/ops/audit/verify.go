package audit

import (
	"cmp"
	"context"
	"maps"
	"os"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/ops/audit/files"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Verify keeps nothing in memory for a group, a claim or a request. It sorts them on disk (sorting.go),
// so that whatever is to be compared lies side by side. Its passes are:
//
//  1. Check each export by itself, and write its summary.      load.go, summary.go
//  2. Follow each journal's groups by number.                  chains.go
//  3. Compare the records of each claim.                       claims.go
//  4. Look for two claims on one nonce.                        nonces.go
//  5. Look for two messages under one request ID.              requests.go

// member is one party in one cell, and so one chain.
type member struct {
	cell  ident.Cell
	party ident.Party
}

func (m member) compare(o member) int {
	return cmp.Or(cmp.Compare(m.cell, o.cell), cmp.Compare(m.party, o.party))
}

// history is what the exports show of one member, every branch included.
type history struct {
	member
	exports  []*export
	coverage verdict.Coverage
	reach    uint64 // the journal's greatest length in them
	places   places // at which they show a claim
	latest   runEnd // of its newest branch
	longPast func(*claim) bool

	unseen int  // claims that only co-signers show
	stale  bool // it has had the time to export one of those
}

// Verifier checks exports. The zero value is ready for use.
type Verifier struct {
	// Resume is a directory that keeps the exports' summaries, so that a later run need not make them
	// again. Whoever can write there can hide a finding. Without one, they go to a temporary directory.
	Resume string
	// Progress, if set, is told how far each pass has come, from any goroutine.
	Progress func(doing string, done, total int)
	// SortMemory is the bytes that each sort holds, or zero for the default.
	SortMemory int
}

type verifier struct {
	Verifier
	sorters
	manifest           *manifest.Manifest
	dir                string // of the summaries
	exports            []*export
	histories          []*history // in order of member
	byMember           map[member]*history
	trails             trails
	findings, unproven notes
}

// Verify is that of a zero [Verifier].
func Verify(ctx context.Context, m *manifest.Manifest, paths []string) (*verdict.Report, error) {
	return Verifier{}.Verify(ctx, m, paths)
}

// Verify checks exports, or directories of them, of any parties, from any times and in any
// order. A file that is no valid export is a finding; one that cannot be read is an error.
func (o Verifier) Verify(ctx context.Context, m *manifest.Manifest, paths []string) (*verdict.Report, error) {
	found, err := files.Find(paths)
	if err != nil {
		return nil, err
	}
	if o.Progress == nil {
		o.Progress = func(string, int, int) {}
	}
	v := &verifier{Verifier: o, manifest: m, byMember: map[member]*history{}, trails: trails{}, findings: newNotes(), unproven: newNotes()}
	leave, err := v.takeDir()
	if err != nil {
		return nil, err
	}
	defer leave()
	for _, s := range v.all() {
		s.Memory = o.SortMemory
		defer s.Close()
	}
	v.unproven.addSkipped(found)
	if err := v.loadAll(ctx, found.Exports); err != nil {
		return nil, err
	}
	v.gatherHistories()
	for _, pass := range []func(context.Context) error{v.checkChains, v.checkClaims, v.checkNonces, v.listRequests, v.checkRequests} {
		if err := pass(ctx); err != nil {
			return nil, err
		}
	}
	v.unproven.addAbsent(absent(m, m.Cells, v.trails))
	report := &verdict.Report{Parties: []verdict.Coverage{}, Findings: v.findings.list, Unproven: v.unproven.list}
	for _, h := range v.histories {
		report.Parties = append(report.Parties, h.coverage)
	}
	return report, nil
}

func (v *verifier) takeDir() (leave func(), err error) {
	if v.Resume == "" {
		v.dir, err = os.MkdirTemp("", "oncesig-audit-")
		return func() { os.RemoveAll(v.dir) }, err
	}
	v.dir = v.Resume
	if err := os.MkdirAll(v.dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(v.dir)
	return func() { lock.Close() }, err
}

func (v *verifier) gatherHistories() {
	for _, x := range v.exports {
		if x.invalid != nil {
			continue
		}
		who := x.member()
		v.trails.add(x.header, &x.covered)
		if v.byMember[who] == nil {
			v.byMember[who] = &history{member: who}
		}
		v.byMember[who].exports = append(v.byMember[who].exports, x)
	}
	v.histories = slices.SortedFunc(maps.Values(v.byMember), func(a, b *history) int { return a.compare(b.member) })
	for _, h := range v.histories {
		h.coverage = verdict.Coverage{Cell: h.cell, Party: h.party, Exports: len(h.exports)}
		h.longPast = longPast(h.exports)
		v.trails[h.member].lay()
		if ends := v.trails[h.member].ends; len(ends) > 0 {
			h.latest = slices.MaxFunc(ends, func(a, b runEnd) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.length, b.length)) })
		}
	}
}
