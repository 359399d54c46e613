package desk

import (
	"cmp"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// List looks up a page of keys.
func (d *Desk) List(r service.ListKeys, a service.Approval, done func(service.KeyPage, *service.Refusal)) {
	refusal := r.Check()
	after, err := wire.ParseCursor(r.Cursor)
	if err != nil {
		refusal = refuse(service.Invalid, "%v", err)
	}
	if refusal != nil {
		done(service.KeyPage{}, refusal)
		return
	}
	d.ask(wire.QueryList, codec.Append(nil, r.Fields), a, func(answers []*wire.KeyAnswer, _ bool, refusal *service.Refusal) {
		if refusal = cmp.Or(refusal, d.Doubt()); refusal != nil {
			done(service.KeyPage{}, refusal)
			return
		}
		// Full pages take a tenth of a second to merge, for which no step may last (rule 33).
		var page service.KeyPage
		var decided bool
		d.host.Work(host.Background, func() { page, decided = mergePages(answers, after, d.cluster.Threshold, r.PageSize()) }, func() {
			if decided {
				done(page, nil)
			} else {
				done(service.KeyPage{}, refuse(service.Retry, "the parties do not agree on which keys there are yet"))
			}
		})
	})
}

// page is one party's answer: all its keys after the cursor, up to the last, or to the end if !more.
type page struct {
	keys []wire.KeyEntry
	more bool
}

func (p page) covers(key wire.KeyEntry) bool {
	return !p.more || key.Compare(p.keys[len(p.keys)-1]) <= 0
}

// mergePages lists the keys that a quorum lists, as far as a quorum of pages reaches. Pages differ while keys
// are being made, where policies do, and when parties lie. So a key is left out only if a quorum leaves it out,
// and the page ends before one that is undecided. It reports false if that leaves nothing.
func mergePages(answers []*wire.KeyAnswer, after wire.KeyEntry, quorum, limit int) (merged service.KeyPage, decided bool) {
	var pages []page
	var all []wire.KeyEntry
	disabled, frozen := map[ident.Key]bool{}, map[ident.Key]bool{} // on any page, so that a change under way hides no key
	for _, a := range answers {
		for i := range a.Keys {
			if key := &a.Keys[i]; key.Disabled {
				disabled[key.ID], key.Disabled = true, false
			}
			if key := &a.Keys[i]; key.Frozen {
				frozen[key.ID], key.Frozen = true, false
			}
		}
		slices.SortFunc(a.Keys, wire.KeyEntry.Compare)
		keys := slices.DeleteFunc(slices.Compact(a.Keys), func(key wire.KeyEntry) bool { return key.Compare(after) <= 0 }) // one vote each
		if len(keys) > 0 || !a.More {
			pages, all = append(pages, page{keys, a.More}), append(all, keys...)
		}
	}
	slices.SortFunc(all, wire.KeyEntry.Compare)
	stop := func(at wire.KeyEntry) (service.KeyPage, bool) {
		merged.Next = wire.FormatCursor(at)
		return merged, at != after
	}
	last := after
	for len(all) > 0 {
		key, listed := all[0], 1
		for listed < len(all) && all[listed] == key {
			listed++
		}
		switch all = all[listed:]; {
		case listed >= quorum && len(merged.Keys) < limit:
			info := service.KeyInfo(key)
			info.Disabled, info.Frozen = disabled[key.ID], frozen[key.ID]
			merged.Keys = append(merged.Keys, info)
		case listed >= quorum || count(pages, func(p page) bool { return p.covers(key) })-listed < quorum:
			return stop(last)
		}
		last = key
	}
	if count(pages, func(p page) bool { return !p.more }) < quorum {
		return stop(last)
	}
	return merged, true
}

func count(pages []page, test func(page) bool) (n int) {
	for _, p := range pages {
		if test(p) {
			n++
		}
	}
	return n
}
