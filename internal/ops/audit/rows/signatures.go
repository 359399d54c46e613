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

// attempt is a request's place in one batch.
type attempt struct {
	sighting
	claim       ident.Digest
	item        int
	coordinator uint16
	signers     ident.PartySet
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
	attempts := s.found.requests[r]
	i := slices.IndexFunc(attempts, func(a attempt) bool {
		// A party that says otherwise than its co-signers gets an attempt of its own, and cannot spoil theirs.
		return a.claim == e.Claim && a.item == item && a.signers == e.Signers && a.coordinator == e.Coordinator.Coordinator
	})
	if i < 0 {
		i = len(attempts)
		attempts = append(attempts, attempt{claim: e.Claim, item: item, coordinator: e.Coordinator.Coordinator, signers: e.Signers})
		s.found.requests[r] = attempts
	}
	a := &attempts[i]
	if s.see(&a.sighting, at); it.Admitted {
		a.admitted = a.admitted.With(s.party)
	}
}

// outcome is the first attempt of a request, within the span, that got furthest.
type outcome struct {
	attempt
	released ident.PartySet
}

// outcome reports false if every party that recorded the request is known to have withheld its share.
// One party's word that it withheld hides nothing.
func (f *Found) outcome(attempts []attempt) (best outcome, possible bool) {
	slices.SortFunc(attempts, func(a, b attempt) int {
		return cmp.Or(cmp.Compare(a.first, b.first), bytes.Compare(a.claim[:], b.claim[:]))
	})
	for _, a := range attempts {
		if !a.covered {
			continue
		}
		o := outcome{attempt: a}
		unrecorded := false
		for p := range a.parties.All() {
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
		outcome
	}
	var rows []row
	for r, attempts := range f.requests {
		if o, possible := f.outcome(attempts); possible {
			rows = append(rows, row{r, o})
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
			var child ident.Key
			if r.signer.path != "" {
				child = derived[i]
			}
			return []any{
				r.time(), r.state(), r.client.String(), int(r.coordinator), r.signers, r.released,
				r.signer.key.String(), r.signer.path, unlessZero(child), hex.EncodeToString(r.message[:]), r.id.String(),
			}
		},
	}
}
