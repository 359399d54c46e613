package rows

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/journal"
)

// request is what a client asked to have signed. It has one row, however often it was tried.
type request struct {
	id      ident.RequestID
	client  ident.Client
	signer  signer
	message ident.Digest
}

// claim is one party's record of a batch.
type claim struct {
	party  ident.Party
	digest ident.Digest
}

type history struct {
	sighting
	attempts []attempt
}

// attempt is a request's place in one batch.
type attempt struct {
	claim       ident.Digest
	item        int
	coordinator uint16
	signers     ident.PartySet
	recorded    ident.PartySet // the parties whose journals have it
	admitted    ident.PartySet
}

func (s *Scan) addClaims(g *journal.Group, at time.Time) {
	for _, e := range g.Entries {
		s.open[e.Claim] = s.covers(at, skew) && s.addRequests(e, at)
	}
	for _, r := range g.Releases {
		matched, ours := s.open[r.Claim]
		delete(s.open, r.Claim)
		if matched || !ours { // then its claim is in an earlier export, which may be read later
			s.found.mu.Lock()
			s.found.releases[claim{s.party, r.Claim}] = slices.Clone(r.Items)
			s.found.mu.Unlock()
		}
	}
}

// addRequests reports whether any of a claim's matched.
func (s *Scan) addRequests(e *journal.Entry, at time.Time) bool {
	var items []int
	var signers []signer
	for i := range e.Items {
		if it := &e.Items[i]; s.mayWant(s.cell, it) {
			items = append(items, i)
			signers = append(signers, signer{it.Key, it.Path})
		}
	}
	matched := s.matching(signers)
	for _, i := range matched {
		s.addAttempt(e, items[i], at)
	}
	return len(matched) > 0
}

func (s *Scan) addAttempt(e *journal.Entry, item int, at time.Time) {
	it := &e.Items[item]
	r := request{id: requestID(s.cell, it), client: it.Client, signer: signer{it.Key, it.Path}, message: it.MessageHash}
	s.found.mu.Lock()
	defer s.found.mu.Unlock()
	h := s.found.requests[r]
	if h == nil {
		h = new(history)
		s.found.requests[r] = h
	}
	s.see(&h.sighting, at)
	i := slices.IndexFunc(h.attempts, func(a attempt) bool {
		// A party that says otherwise than its co-signers gets an attempt of its own, and cannot spoil theirs.
		return a.claim == e.Claim && a.item == item && a.signers == e.Signers && a.coordinator == e.Coordinator.Coordinator
	})
	if i < 0 {
		i = len(h.attempts)
		h.attempts = append(h.attempts, attempt{claim: e.Claim, item: item, coordinator: e.Coordinator.Coordinator, signers: e.Signers})
	}
	a := &h.attempts[i]
	a.recorded = a.recorded.With(s.party)
	if it.Admitted {
		a.admitted = a.admitted.With(s.party)
	}
}

// outcome is the attempt of a request that got furthest.
type outcome struct {
	attempt
	released ident.PartySet
}

// outcome reports false if every party that recorded the request is known to have withheld its share.
// One party's word that it withheld hides nothing.
func (f *Found) outcome(h *history) (best outcome, possible bool) {
	slices.SortFunc(h.attempts, func(a, b attempt) int { return bytes.Compare(a.claim[:], b.claim[:]) })
	for _, a := range h.attempts {
		o := outcome{attempt: a}
		unrecorded := false
		for p := range a.recorded.All() {
			items, recorded := f.releases[claim{p, a.claim}]
			if items.Has(a.item) {
				o.released = o.released.With(p)
			}
			unrecorded = unrecorded || !recorded && a.admitted.Has(p)
		}
		if o.released.Len() > best.released.Len() || unrecorded && !possible {
			best = o
			possible = true
		}
	}
	return best, possible
}

func (o *outcome) state() string {
	if o.released == o.signers && o.released.Len() > 1 {
		return "signed"
	}
	return "possible"
}

func (f *Found) signatureTable() Table {
	type row struct {
		request
		*history
	}
	var rows []row
	for r, h := range f.requests {
		if _, possible := f.outcome(h); possible && h.covered {
			rows = append(rows, row{r, h})
		}
	}
	slices.SortFunc(rows, func(a, b row) int {
		if a.first != b.first {
			return cmp.Compare(a.first, b.first)
		}
		return cmp.Or(cmp.Compare(a.id.Name, b.id.Name), bytes.Compare(a.message[:], b.message[:]))
	})
	signers := make([]signer, len(rows))
	for i := range rows {
		signers[i] = rows[i].signer
	}
	derived := f.query.addresses(signers...)
	return Table{
		Columns: []string{"time", "state", "client", "coordinator", "signers", "released", "key", "path", "address", "message_hash", "request_id"},
		Len:     len(rows),
		Row: func(i int) []any {
			r := &rows[i]
			o, _ := f.outcome(r.history)
			var child ident.Key
			if r.signer.path != "" {
				child = derived[i]
			}
			return []any{
				r.time(), o.state(), r.client.String(), int(o.coordinator), o.signers, o.released,
				r.signer.key.String(), r.signer.path, unlessZero(child), hex.EncodeToString(r.message[:]), r.id.String(),
			}
		},
	}
}
