package catchup

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/backoff"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// FetchTimeout is how long a source may take to deliver, before the others may be asked.
	FetchTimeout = 3 * time.Second
	fetchRetry   = 2 * time.Second
	fetchAgain   = time.Second // a fetch is repeated no sooner, in case it or its answer was lost
	// FetchesAtOnce is for each source.
	FetchesAtOnce = 2
	serveQuota    = 4 * FetchesAtOnce
	keysPerFetch  = 2 * dkg.MaxKeys
	recordsPerJob = 32 // small transcripts cost half a millisecond each, so one answer is work for many cores
)

// wish is a transcript that this party needs, and that a source may have.
type wish struct {
	wire.CatalogEntry
	position  int  // in the source's catalog, if it is listed there
	refused   bool // the source was asked, and did not deliver
	notBefore time.Duration
}

type fetch struct {
	ticket   wire.Ticket
	ids      []ident.Digest
	sentAt   time.Duration
	againAt  time.Duration
	wait     backoff.Wait
	answered bool
	overdue  bool // its transcripts are left to the others, but its answer is still used
}

// Want asks every source for a transcript whose file has been lost.
func (c *Copier) Want(r *store.Run) {
	for _, s := range c.sources {
		s.wanted = append(s.wanted, wish{CatalogEntry: r.CatalogEntry})
	}
}

// pursue repeats a source's unanswered fetches. An overdue one keeps its place while it is
// of use, so that no more is asked of a link than it has delivered (rule 33).
func (c *Copier) pursue(s *source, now time.Duration) {
	s.wanted = slices.DeleteFunc(s.wanted, func(w wish) bool { return !c.store.Needs(w.ID) })
	for _, f := range slices.Clone(s.fetches) {
		if !f.answered && !f.overdue && now > f.sentAt+FetchTimeout {
			c.release(s, f)
			f.overdue, s.quietUntil = true, now+fetchRetry
		}
		if !f.answered && f.overdue && !slices.ContainsFunc(f.ids, c.store.Needs) {
			c.endFetch(s, f)
		} else if !f.answered && now >= f.againAt {
			f.wait.Double()
			c.send(s, f)
		}
	}
}

func (c *Copier) send(s *source, f *fetch) {
	f.againAt = c.host.Now() + f.wait.Of(fetchAgain)
	c.host.Send(s.peer, &wire.Fetch{Ticket: f.ticket, IDs: f.ids})
}

func (c *Copier) startFetches(s *source, now time.Duration) {
	for len(s.wanted) > 0 && len(s.fetches) < FetchesAtOnce && now >= s.quietUntil && !c.store.Backlogged() {
		// What is overdue may yet come, so it is asked of a second source last.
		ids := c.choose(s, now, overdueFrom(c.sources...))
		if len(ids) == 0 {
			ids = c.choose(s, now, overdueFrom(s))
		}
		if len(ids) == 0 {
			return
		}
		f := &fetch{ticket: host.NewTicket(c.host), ids: ids, sentAt: now, wait: s.wait}
		s.fetches = append(s.fetches, f)
		c.send(s, f)
	}
}

// choose claims the transcripts of a source's next fetch.
func (c *Copier) choose(s *source, now time.Duration, except map[ident.Digest]bool) (ids []ident.Digest) {
	keys, last, earlier := 0, s.last(), false
	for _, w := range s.wanted {
		// A party's tally names its last run, so a source's must not overtake those before it (rule 41).
		waits := earlier && w.position == last
		expected := c.store.Expects(w.ID)
		earlier = earlier || !w.refused && !expected
		if waits || expected || c.coming[w.ID] || except[w.ID] || now < w.notBefore || c.store.Rebuilds(w.ID) {
			continue
		}
		if keys += w.Keys; keys > dkg.MaxKeys || len(ids) == wire.MaxFetch {
			break
		}
		ids, c.coming[w.ID] = append(ids, w.ID), true
	}
	return ids
}

// last is the position of the source's last confirmed run, or of its last if it may be copying them itself.
func (s *source) last() int {
	at := s.total - 1
	if s.state != nil && s.state.Whole {
		for _, u := range slices.Backward(s.state.Unconfirmed) {
			if u.Position == at {
				at--
			}
		}
	}
	return at
}

func overdueFrom(sources ...*source) map[ident.Digest]bool {
	ids := map[ident.Digest]bool{}
	for _, s := range sources {
		for _, f := range s.fetches {
			if f.overdue {
				for _, id := range f.ids {
					ids[id] = true
				}
			}
		}
	}
	return ids
}

func (c *Copier) endFetch(s *source, f *fetch) {
	s.fetches = slices.DeleteFunc(s.fetches, func(o *fetch) bool { return o == f })
	c.release(s, f)
}

// release leaves whatever the source did not deliver to the others for a while.
func (c *Copier) release(s *source, f *fetch) {
	missing := map[ident.Digest]bool{}
	for _, id := range f.ids {
		if missing[id] = c.store.Needs(id); !f.overdue { // or another fetch may have claimed it since
			delete(c.coming, id)
		}
	}
	for i := range s.wanted {
		if w := &s.wanted[i]; missing[w.ID] {
			w.refused, w.notBefore = true, c.host.Now()+fetchRetry
		}
	}
}

func (c *Copier) serve(to ident.Peer, m *wire.Fetch) {
	if c.serving[to.Identity()] >= serveQuota {
		return
	}
	c.serving[to.Identity()]++
	c.store.Look(store.Query{Runs: m.IDs}, func(v *store.View, err error) {
		var runs []*store.Run
		keys := 0
		for i := 0; i < len(m.IDs) && err == nil; i++ {
			if r := v.Run(m.IDs[i]); r != nil && !r.Lost() && keys+r.Keys <= keysPerFetch {
				runs = append(runs, r)
				keys += r.Keys
			}
		}
		c.deliver(to, m.Ticket, runs)
	})
}

func (c *Copier) deliver(to ident.Peer, ticket wire.Ticket, runs []*store.Run) {
	c.store.Read(runs, func(records []*dkg.Record) {
		reply := &wire.Fetched{Ticket: ticket}
		for _, rec := range records {
			if rec != nil {
				reply.Records = append(reply.Records, *rec)
			}
		}
		c.serving[to.Identity()]--
		c.host.Send(to, reply)
	})
}

func (c *Copier) takeFetched(from ident.Peer, m *wire.Fetched) {
	s := c.source(from)
	if s == nil {
		return
	}
	i := slices.IndexFunc(s.fetches, func(f *fetch) bool { return f.ticket == m.Ticket && !f.answered })
	if i < 0 {
		return
	}
	f := s.fetches[i]
	f.answered, s.wait = true, backoff.Fit(fetchAgain, c.host.Now()-f.sentAt)
	jobs := 1
	done := func() {
		if jobs--; jobs == 0 {
			c.endFetch(s, f)
			c.Progressed()
		}
	}
	for records := range slices.Chunk(m.Records[:min(len(m.Records), len(f.ids))], recordsPerJob) {
		jobs++
		c.takeIn(s, f, records, done)
	}
	done()
}

// takeIn installs those of a source's records that come before any false one.
func (c *Copier) takeIn(s *source, f *fetch, records []dkg.Record, done func()) {
	log := c.host.Log()
	var good []*store.Recovered
	// Until it has caught up the party cannot sign, so this is no background work.
	class := host.Refill
	if !c.Usable() && len(s.listings) > manyRuns {
		class = host.Brief // which may take every core
	}
	c.host.Work(class, func() {
		for i := range records {
			got, err := c.store.Files.Recover(&records[i])
			if err != nil {
				log.Warn("a peer sent a false key transcript", "peer", s.peer.String(), "err", err)
				return
			}
			good = append(good, got)
		}
	}, func() {
		for _, got := range good {
			if slices.Contains(f.ids, got.ID()) && c.store.Needs(got.ID()) {
				s.hopeUntil = c.host.Now() + 2*FetchTimeout
			}
		}
		c.store.Install(good, func([]*store.Run, error) { done() })
	})
}
