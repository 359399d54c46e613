package keys

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	remindEvery   = 5 * time.Second // all that idle peers exchange is a count, this often
	fetchTimeout  = 3 * time.Second
	hopeEvery     = time.Minute // a peer that has never caught the party up is waited for this often
	fetchRetry    = 2 * time.Second
	fetchAgain    = time.Second // a fetch is repeated this often, in case it or its answer was lost
	fetchesAtOnce = 2           // for each source
	serveQuota    = 4 * fetchesAtOnce
	keysPerFetch  = 2 * dkg.MaxKeys
	recordsPerJob = 32          // small transcripts cost half a millisecond each, so one answer is work for many cores
	certifyWait   = time.Second // for a coordinator to bring a certificate, before a peer is asked
)

// source is a linked party, and how much of its catalog this party has.
type source struct {
	peer       ident.Peer
	heard      bool
	read       int // entries of its catalog
	total      int
	imminent   bool
	told       int // entries of this party's catalog that it has been sent
	tellAfter  time.Duration
	askAfter   time.Duration
	wanted     []wish
	holds      []bool // by position in this party's catalog; for twins only
	fetches    []*fetch
	quietUntil time.Duration // it failed to answer
	hopeUntil  time.Duration // it is new, or has lately delivered
}

// wish is a transcript that a source listed and this party needs.
type wish struct {
	wire.CatalogEntry
	listed    bool // or else the source is only being tried
	refused   bool // the source was asked, and did not deliver
	notBefore time.Duration
}

type fetch struct {
	ticket   wire.Ticket
	ids      []ident.Digest
	deadline time.Duration
	againAt  time.Duration
	answered bool
}

// acquaintance is how far the party has caught up with any incarnation of a peer.
type acquaintance struct {
	settled   bool          // it had all that the peer could deliver
	complete  bool          // it had all that the peer listed, when last in touch
	hopeUntil time.Duration // the end of the last wait for a new link to it
}

// catchUp copies transcripts from peers in this cell and twins in the others.
type catchUp struct {
	sources     []*source
	met         map[ident.Peer]acquaintance
	remindAfter time.Duration
	missedAfter time.Duration
	announced   [2]bool // the Imminent last sent to this cell, and to others
}

// Missed notes that a spend named a key which the party lacks. It is a step.
func (k *Holder) Missed() {
	if now := k.host.Now(); now >= k.missedAfter {
		k.missedAfter = now + tickEvery
		for _, s := range k.sources {
			k.host.Send(s.peer, &wire.CatalogQuery{From: s.total})
		}
	}
}

func (k *Holder) source(peer ident.Peer) *source {
	if i := slices.IndexFunc(k.sources, func(s *source) bool { return s.peer == peer }); i >= 0 {
		return k.sources[i]
	}
	return nil
}

func (k *Holder) addSource(peer ident.Peer) {
	k.dropSource(peer)
	// A host that keeps reconnecting must not keep the party waiting (rule 15).
	met := k.met[peer.Identity()]
	if now := k.host.Now(); met.hopeUntil == 0 || now > met.hopeUntil+hopeEvery {
		met.hopeUntil = now + fetchTimeout
		k.met[peer.Identity()] = met
	}
	k.sources = append(k.sources, &source{peer: peer, told: len(k.runs), hopeUntil: met.hopeUntil})
	k.advance()
}

func (k *Holder) dropSource(peer ident.Peer) {
	if s := k.source(peer); s != nil {
		for _, f := range slices.Clone(s.fetches) {
			if !f.answered {
				k.endFetch(s, f)
			}
		}
		k.sources = slices.DeleteFunc(k.sources, func(o *source) bool { return o == s })
	}
}

// imminence says whether this cell and other cells should expect more keys.
// Another cell must hear of a run before it is confirmed, or it would call the
// new keys unknown.
func (k *Holder) imminence() [2]bool {
	rebuilding := k.rebuilding+len(k.toRebuild) > 0
	return [2]bool{rebuilding, rebuilding || len(k.sessions) > 0}
}

func (k *Holder) sendCatalog(to ident.Peer, from int) {
	from = min(from, len(k.runs))
	m := &wire.Catalog{Total: len(k.runs), From: from, Imminent: k.imminence()[0]}
	if to.Cell != k.self.Cell {
		// A cell that is not in this party's manifest must not count on it as its heir.
		m.Imminent = k.imminence()[1] || !slices.Contains(k.cells, to.Cell)
	}
	for _, r := range k.runs[from:min(from+wire.MaxCatalogPage, len(k.runs))] {
		m.Entries = append(m.Entries, r.CatalogEntry)
	}
	k.host.Send(to, m)
}

// announce tells every source what is new.
func (k *Holder) announce() {
	for _, s := range k.sources {
		k.tell(s)
	}
	k.announced = k.imminence()
}

func (k *Holder) tell(s *source) {
	k.sendCatalog(s.peer, s.told)
	s.told, s.tellAfter = len(k.runs), k.host.Now()+tickEvery
}

// remind makes up for lost announcements.
func (k *Holder) remind() {
	if now := k.host.Now(); now >= k.remindAfter {
		k.remindAfter = now + remindEvery
		k.announce()
	}
}

func (k *Holder) needs(id ident.Digest) bool { r := k.byID[id]; return r == nil || r.lost }

func (k *Holder) readCatalog(from ident.Peer, m *wire.Catalog) {
	s := k.source(from)
	if s == nil {
		return
	}
	if m.Total >= s.total {
		s.heard, s.total, s.imminent = true, m.Total, m.Imminent
	}
	if seen := s.read - m.From; seen >= 0 && seen < len(m.Entries) && len(s.wanted) < wire.MaxCatalogPage {
		for _, e := range m.Entries[seen:] {
			if k.needs(e.ID) {
				s.wanted = append(s.wanted, wish{CatalogEntry: e, listed: true})
			}
			k.noteListed(s, e.ID)
			s.read++
		}
		s.askAfter = 0
	}
	k.advance()
}

// want asks every source for a transcript whose file has been lost.
func (k *Holder) want(e wire.CatalogEntry) {
	for _, s := range k.sources {
		s.wanted = append(s.wanted, wish{CatalogEntry: e})
	}
}

// advance starts whatever can be started, and works out how current the party is.
func (k *Holder) advance() {
	k.rebuild()
	now := k.host.Now()
	for _, s := range k.sources {
		s.wanted = slices.DeleteFunc(s.wanted, func(w wish) bool {
			if w.listed {
				k.noteListed(s, w.ID)
			}
			return !k.needs(w.ID)
		})
		for _, f := range slices.Clone(s.fetches) {
			if !f.answered && now > f.deadline {
				s.quietUntil = now + fetchRetry
				k.endFetch(s, f)
			} else if !f.answered && now >= f.againAt {
				f.againAt = now + fetchAgain
				k.host.Send(s.peer, &wire.Fetch{Ticket: f.ticket, IDs: f.ids})
			}
		}
		if (!s.heard || s.read < s.total) && len(s.wanted) < wire.MaxCatalogPage && now >= s.askAfter {
			s.askAfter = now + tickEvery
			k.host.Send(s.peer, &wire.CatalogQuery{From: s.read})
		}
	}
	// Peers in this cell go first, as they are likely nearer than twins.
	for _, near := range []bool{true, false} {
		for _, s := range k.sources {
			if (s.peer.Cell == k.self.Cell) == near {
				k.startFetches(s, now)
			}
		}
	}
	if k.imminence() != k.announced {
		k.announce()
	}
	// Peers take part in this cell's runs, and news of each would double the messages that it takes.
	for _, s := range k.sources {
		if s.told < len(k.runs) && (s.peer.Cell != k.self.Cell || len(k.sessions) == 0 || now >= s.tellAfter) {
			k.tell(s)
		}
	}
	k.assess()
}

func (k *Holder) startFetches(s *source, now time.Duration) {
	diskBehind := k.unsavedBytes > maxUnsaved && k.saveErr == nil
	for len(s.fetches) < fetchesAtOnce && now >= s.quietUntil && !diskBehind {
		f, keys := &fetch{deadline: now + fetchTimeout, againAt: now + fetchAgain}, 0
		for _, w := range s.wanted {
			if l := k.locks[w.ID]; k.coming[w.ID] || now < w.notBefore || l != nil && now < l.fetchAfter {
				continue
			}
			if keys += w.Keys; keys > dkg.MaxKeys || len(f.ids) == wire.MaxFetch {
				break
			}
			f.ids, k.coming[w.ID] = append(f.ids, w.ID), true
		}
		if len(f.ids) == 0 {
			return
		}
		f.ticket, s.fetches = host.NewTicket(k.host), append(s.fetches, f)
		k.host.Send(s.peer, &wire.Fetch{Ticket: f.ticket, IDs: f.ids})
	}
}

// endFetch leaves whatever the source did not deliver to the others for a while.
func (k *Holder) endFetch(s *source, f *fetch) {
	s.fetches = slices.DeleteFunc(s.fetches, func(o *fetch) bool { return o == f })
	missing := map[ident.Digest]bool{}
	for _, id := range f.ids {
		if delete(k.coming, id); k.needs(id) {
			missing[id] = true
		}
	}
	for i := range s.wanted {
		if w := &s.wanted[i]; missing[w.ID] {
			w.refused, w.notBefore = true, k.host.Now()+fetchRetry
		}
	}
}

func (k *Holder) serve(to ident.Peer, m *wire.Fetch) {
	if !k.admit(to, serveQuota) {
		return
	}
	var runs []*run
	keys := 0
	for _, id := range m.IDs {
		if r := k.byID[id]; r != nil && !r.lost && keys+r.Keys <= keysPerFetch {
			runs, keys = append(runs, r), keys+r.Keys
		}
	}
	k.readRuns(runs, func(records []*dkg.Record) {
		reply := &wire.Fetched{Ticket: m.Ticket}
		for _, rec := range records {
			if rec != nil {
				reply.Records = append(reply.Records, *rec)
			}
		}
		k.respond(to, reply)
	})
}

func (k *Holder) fetched(from ident.Peer, m *wire.Fetched) {
	s := k.source(from)
	if s == nil {
		return
	}
	i := slices.IndexFunc(s.fetches, func(f *fetch) bool { return f.ticket == m.Ticket && !f.answered })
	if i < 0 {
		return
	}
	f := s.fetches[i]
	f.answered = true
	jobs := 1
	done := func() {
		if jobs--; jobs == 0 {
			k.endFetch(s, f)
			k.advance()
		}
	}
	for records := range slices.Chunk(m.Records[:min(len(m.Records), len(f.ids))], recordsPerJob) {
		jobs++
		k.takeIn(s, records, done)
	}
	done()
}

// takeIn installs those of a source's records that come before any false one.
func (k *Holder) takeIn(s *source, records []dkg.Record, done func()) {
	log := k.host.Log()
	var good []*Recovered
	// Until it has caught up the party cannot sign, so this is no background work.
	k.host.Work(host.Refill, func() {
		for i := range records {
			got, err := k.vault.Recover(&records[i])
			if err != nil {
				log.Warn("a peer sent a false key transcript", "peer", s.peer.String(), "err", err)
				return
			}
			good = append(good, got)
		}
	}, func() {
		for _, got := range good {
			if k.needs(got.shares.id) {
				s.hopeUntil = k.host.Now() + 2*fetchTimeout
			}
			k.install(got)
		}
		done()
	})
}

// assess sets usable and certain.
func (k *Holder) assess() {
	certain, fetched := !k.imminence()[0], true
	for _, s := range k.sources {
		if !s.heard {
			continue
		}
		settled := s.read >= s.total
		complete := settled && !s.imminent
		for _, w := range s.wanted {
			if k.byID[w.ID] == nil {
				if settled, complete = settled && w.refused, false; !settled {
					break
				}
			}
		}
		certain, fetched = certain && complete, fetched && settled
		met := k.met[s.peer.Identity()]
		met.settled, met.complete = met.settled || settled, complete
		k.met[s.peer.Identity()] = met
	}
	peers, inStep, everyone := 0, 0, true
	for p := range k.member.Cluster.Everyone().Without(k.self.Party).All() {
		met := k.met[ident.Peer{Cell: k.self.Cell, Party: p}]
		if everyone = everyone && met.complete; met.settled {
			peers++
		}
		if met.complete {
			inStep++
		}
	}
	for i, cell := range k.cells {
		if twin := (ident.Peer{Cell: cell, Party: k.self.Party}); cell != k.self.Cell {
			// The first cell may be making keys, so there only a live link will do.
			live := slices.ContainsFunc(k.sources, func(s *source) bool { return s.heard && s.peer.Identity() == twin })
			certain, everyone = certain && (i > 0 || live), everyone && k.met[twin].complete
		}
	}
	// Every confirmed key was on this disk and on each peer's. The absent can only have
	// more if all these have lost some, which is taken to be so when they have none.
	unheard := slices.ContainsFunc(k.sources, func(s *source) bool { return !s.heard })
	certain = certain && (everyone || inStep >= k.member.Cluster.Threshold-1 && !unheard && k.Count() > 0 && len(k.locks) == 0)
	k.ended = k.ended || k.closing != nil && (k.Count() >= k.estate || fetched && peers > 0)
	k.usable.Store(!k.Awaiting() && !k.awaitsCells() && peers >= k.member.Cluster.Threshold-1 && !k.imminence()[0])
	k.certain.Store(certain && !k.Awaiting())
}

// cellsWait is how long a party with no keys waits to hear from another cell.
const cellsWait = 2 * time.Second

// awaitsCells reports whether a party that started with no keys is still taking
// them from other cells. The peers of a new cell have none either, so it would
// otherwise pass for caught up, and be sent requests that it cannot sign.
func (k *Holder) awaitsCells() bool {
	if !k.newcomer {
		return false
	}
	now, met := k.host.Now(), len(k.cells) == 1
	for _, s := range k.sources {
		if s.peer.Cell == k.self.Cell {
			continue
		}
		if met = true; now < s.hopeUntil && !k.met[s.peer.Identity()].settled {
			return true
		}
	}
	k.newcomer = !met && now < cellsWait
	return k.newcomer
}

// current reports whether the party has all that its linked peers could give it
// when they came. It is weaker than Certain, which a dead or lying peer can hold back.
func (k *Holder) current() bool {
	return k.Usable() && !slices.ContainsFunc(k.sources, func(s *source) bool {
		return k.host.Now() < s.hopeUntil && !k.met[s.peer.Identity()].settled
	})
}
