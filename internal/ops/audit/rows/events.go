package rows

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"path"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/event"
)

// happening is an event, as far as it concerns one key or none.
type happening struct {
	kind               event.Kind
	id                 ident.Digest
	client             ident.Client
	signer             signer
	group, label, text string
}

func (s *Scan) addEvents(g *journal.Group, at time.Time) {
	if !s.covers(at, skew) {
		return
	}
	if g.HandsOver() && s.Client == nil { // it concerns every key
		s.addHappening(happening{kind: event.Handover, id: ident.Digest(g.Successor), text: "every key is dealt to the successor"}, at)
	}
	for i := range g.Events {
		if e := &g.Events[i]; !differs(s.Client, e.Client) {
			s.addEvent(e, at)
		}
	}
}

func (s *Scan) addEvent(e *event.Event, at time.Time) {
	keys := e.Keys
	if len(keys) == 0 {
		keys = []event.Key{{}}
	}
	signers := make([]signer, len(keys))
	var aliased []int
	if s.Binding == frost.BIP445 { // a Taproot output is frozen and disabled by the key that it comes from
		for i, k := range keys {
			signers[i] = signer{k.ID, path.Join(k.Path, "tr")}
		}
		aliased = s.matching(signers)
	}
	for i, k := range keys {
		signers[i] = signer{k.ID, k.Path}
		if slices.Contains(s.found.aliases, signers[i]) {
			aliased = append(aliased, i)
		}
	}
	for _, i := range append(s.matching(signers), aliased...) {
		s.addHappening(happening{kind: e.Kind, id: e.CommonID(), client: e.Client, signer: signers[i], group: e.Group, label: keys[i].Label, text: e.Text}, at)
	}
}

func (s *Scan) addHappening(h happening, at time.Time) {
	s.found.mu.Lock()
	defer s.found.mu.Unlock()
	if s.found.events[h] == nil {
		s.found.events[h] = new(sighting)
	}
	s.see(s.found.events[h], at)
}

func (f *Found) eventTable() Table {
	type row struct {
		happening
		*sighting
	}
	var rows []row
	for h, seen := range f.events {
		if seen.covered {
			rows = append(rows, row{h, seen})
		}
	}
	slices.SortFunc(rows, func(a, b row) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.text, b.text), cmp.Compare(a.label, b.label),
			bytes.Compare(a.signer.key[:], b.signer.key[:]), cmp.Compare(a.signer.path, b.signer.path))
	})
	return Table{
		Columns: []string{"time", "event", "parties", "client", "group", "label", "key", "path", "id", "detail"},
		Len:     len(rows),
		Row: func(i int) []any {
			r := &rows[i]
			return []any{
				r.time(), string(r.kind), r.parties, unlessZero(r.client), r.group, r.label,
				unlessZero(r.signer.key), r.signer.path, hex.EncodeToString(r.id[:]), r.text,
			}
		},
	}
}

func unlessZero[T interface {
	comparable
	fmt.Stringer
}](id T) string {
	var zero T
	if id == zero {
		return ""
	}
	return id.String()
}
