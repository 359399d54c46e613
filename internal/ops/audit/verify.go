package audit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/files"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/trust/manifest"
)

// member is one party in one cell, and so one chain.
type member struct {
	cell  ident.Cell
	party ident.Party
}

func (m member) compare(o member) int {
	return cmp.Or(cmp.Compare(m.cell, o.cell), cmp.Compare(m.party, o.party))
}

// history is all that the exports show of one member, every branch included.
type history struct {
	member
	exports  []*export
	groups   []*group              // by number, each once, and those that follow one group together
	hashes   map[ident.Digest]bool // of the groups
	reach    uint64                // the journal's greatest length in them
	claims   []*claim
	byDigest map[ident.Digest]*claim
	byPlace  map[uint64]*claim // by the journal's length up to and including it
}

type verifier struct {
	manifest           *manifest.Manifest
	histories          []*history // in order of member
	byMember           map[member]*history
	findings, unproven notes
}

// Verify checks exports, or directories of them, of any parties, from any times and in any
// order. A file that is no valid export is a finding; one that cannot be read is an error.
func Verify(ctx context.Context, m *manifest.Manifest, paths []string) (*verdict.Report, error) {
	found, err := files.Find(paths)
	if err != nil {
		return nil, err
	}
	v := &verifier{manifest: m, byMember: map[member]*history{}, findings: newNotes(), unproven: newNotes()}
	v.unproven.addSkipped(found)
	if err := v.loadAll(ctx, m, found.Exports); err != nil {
		return nil, err
	}
	report := &verdict.Report{Parties: []verdict.Coverage{}}
	for _, h := range v.histories {
		h.index()
		report.Parties = append(report.Parties, h.coverage())
	}
	for _, h := range v.histories {
		v.checkGaps(h)
		v.checkChain(h)
		v.checkOrder(h)
	}
	v.checkReceipts()
	v.checkNonces()
	v.checkRequests()
	v.unproven.addAbsent(m, func(who member) bool { return v.byMember[who] != nil })
	report.Findings, report.Unproven = v.findings.list, v.unproven.list
	return report, nil
}

func (v *verifier) loadAll(ctx context.Context, m *manifest.Manifest, paths []string) error {
	exports, errs := make([]*export, len(paths)), make([]error, len(paths))
	shared := &batches{known: map[ident.Digest]*batch{}}
	var loaders errgroup.Group
	loaders.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		loaders.Go(func() error {
			if exports[i], errs[i] = load(ctx, path, m, shared); errors.Is(errs[i], files.ErrBadExport) {
				return ctx.Err()
			}
			return errs[i]
		})
	}
	if err := loaders.Wait(); err != nil {
		return err
	}
	for i, x := range exports {
		if errs[i] != nil {
			v.findings.addf(verdict.BadExport, member{}, "%s: %v", paths[i], errs[i])
			continue
		}
		who := member{x.header.Cell, x.header.Party}
		if v.byMember[who] == nil {
			v.byMember[who] = &history{member: who}
		}
		v.byMember[who].exports = append(v.byMember[who].exports, x)
	}
	v.histories = slices.SortedFunc(maps.Values(v.byMember), func(a, b *history) int { return a.compare(b.member) })
	return nil
}

// index merges the exports, which may overlap, and gives each claim its release.
func (h *history) index() {
	releases := map[ident.Digest]*journal.Release{}
	h.hashes = map[ident.Digest]bool{}
	for _, x := range h.exports {
		for _, g := range x.groups {
			if !h.hashes[g.hash] {
				h.hashes[g.hash], h.reach = true, max(h.reach, g.start+uint64(len(g.claims)))
				h.groups = append(h.groups, g)
			}
		}
		x.groups = nil
	}
	slices.SortStableFunc(h.groups, func(a, b *group) int {
		return cmp.Or(cmp.Compare(a.number, b.number), bytes.Compare(a.previous[:], b.previous[:]))
	})
	for _, g := range h.groups {
		for i := range g.releases {
			r := &g.releases[i]
			// Clones may both have released for one claim.
			if earlier := releases[r.Claim]; earlier != nil {
				r.Items = union(r.Items, earlier.Items)
			}
			releases[r.Claim] = r
		}
	}
	h.byDigest, h.byPlace = map[ident.Digest]*claim{}, map[uint64]*claim{}
	for _, g := range h.groups {
		for i, c := range g.claims {
			c.release = releases[c.digest]
			h.claims = append(h.claims, c)
			h.byDigest[c.digest], h.byPlace[g.start+uint64(i)+1] = c, c
		}
	}
}

func (c *claim) released(i int) bool { return c.release != nil && c.release.Items.Has(i) }

func (c *claim) unrecorded(i int) bool { return c.release == nil && c.admitted.Has(i) }

func (h *history) coverage() verdict.Coverage {
	total := verdict.Coverage{Cell: h.cell, Party: h.party, Exports: len(h.exports), Groups: len(h.groups), Claims: len(h.claims)}
	if len(h.groups) > 0 {
		total.From, total.Until = time.UnixMilli(h.groups[0].unixMS).UTC(), time.UnixMilli(h.groups[len(h.groups)-1].unixMS).UTC()
	}
	for _, g := range h.groups {
		for _, text := range g.exports {
			total.Events = append(total.Events, verdict.Event{Time: time.UnixMilli(g.unixMS).UTC(), Text: text})
		}
		if g.successor != nil {
			total.Successors = append(total.Successors, hex.EncodeToString(g.successor[:]))
		}
	}
	total.Events = slices.CompactFunc(total.Events, func(a, b verdict.Event) bool { return a.Text == b.Text })
	total.Successors = slices.Compact(total.Successors)
	for _, c := range h.claims {
		for i := range c.requests {
			if c.released(i) {
				total.Released++
			} else if c.unrecorded(i) {
				total.Unrecorded++
			}
		}
	}
	return total
}
