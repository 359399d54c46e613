// Package catchup copies key transcripts from a party's peers in its cell, and from its
// twins, which are the same party in other cells. It works out how sure the party can be
// of having every key, and which keys clients may be told of (rules 20 and 29).
//
// If a cell is lost while it makes a key, looking for it gets retry until four parties of the next cell have
// settled it. If the making cell has changed twice since, or the label has a second unfinished
// key, that takes all seven parties of both cells.
//
// A party signs only once it has all that three peers can give it. Before it calls a key unknown, it must have all
// that every linked party lists, and have had word from every peer since it started.
// A party that cannot write confirms no new key, but signs with fetched ones.
//
// A run's ballot says when all seven parties last signed for it: a revision of the manifest, and a
// round under that revision. Its certificate is round 0 of the revision that it was made under.
// Unconfirmed rivals are ordered by ballot. Any party can check a ballot's signatures, so nobody's
// word changes that order.
//
// A new run is confirmed as soon as the twin has it. A run that may have a stranded rival first needs
// a higher ballot, and so all seven parties of both cells.
package catchup

import (
	"slices"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/backoff"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

const (
	// Period is how often Tick should be called.
	Period = 250 * time.Millisecond
	// RemindEvery is how often idle peers exchange a count, which is all that they do.
	RemindEvery  = 5 * time.Second
	askAgain     = time.Second // while the party waits for news that may have been lost
	hopeEvery    = time.Minute // a peer that has never caught the party up is waited for this often
	manyRuns     = 4 * wire.MaxFetch
	advanceEvery = 25 * time.Millisecond
	// restPerRun is some ten times what Advance spends on each unsettled run, and on each listing of one.
	restPerRun = 5 * time.Microsecond
)

// Config is what a Copier needs.
type Config struct {
	Self     ident.Peer
	Manifest *manifest.Manifest
	Store    *store.Store
	Member   *dkg.Member
	Gate     func() *policy.Gate // the current policy, or nil while it may be an old one
	// Weigh finds whether an import has room under its caps.
	Weigh    func(r *store.Run, done func())
	Edition  int         // how often this incarnation has loaded its keys before
	Busy     func() bool // whether runs are under way in this cell
	Full     func() bool // whether the keys have used up their memory
	Awaiting func() bool // whether the epoch still waits for its predecessor's keys
	// Lacking is an error while that predecessor may have a key that the party lacks.
	Lacking func() error
	// Succeeded reports whether the epoch has a successor, which may have keys that this one lacks.
	Succeeded func() bool
	Late      func(*store.Run) bool // whether only that successor may confirm a run
}

// Copier is a party's side of catching up. Its methods are steps, unless they say otherwise.
type Copier struct {
	host     host.Host
	self     ident.Peer
	cluster  ident.Cluster
	manifest *manifest.Manifest
	store    *store.Store
	member   *dkg.Member
	gate     func() *policy.Gate
	edition  int
	busy     func() bool
	full     func() bool
	awaiting func() bool

	lacking   func() error
	succeeded func() bool
	late      func(*store.Run) bool

	sources     []*source
	met         map[ident.Peer]acquaintance
	coming      map[ident.Digest]bool        // being fetched
	serving     map[ident.Peer]int           // unanswered fetches, for each identity
	listingFor  map[ident.Peer]int           // and queries of the catalog
	readings    map[ident.Peer]store.Reading // by identity
	serial      uint64                       // of the last KeyState sent
	refreshes   wire.Ticket                  // the echo of the last
	remindAfter time.Duration
	missedAfter time.Duration
	advancedAt  time.Duration
	unsettled   int                   // runs, at that time
	makingSince uint64                // the revision from which its cell has made keys throughout, if it makes them
	informedAt  uint64                // it has had word from all its peers under this revision or a later one; zero if not
	lastWhole   map[ident.Cell]uint64 // the last revision under which this process saw each twin whole

	filled    bool // it is not of a new cell that has yet to copy the keys
	founder   bool // it started with the mark of a new epoch
	refilled  bool // it has copied all from a twin that is whole
	waiting   bool // it has copied all from a whole peer, but one of the two has a lock
	relaying  bool // it has copied all from a restored twin, and says so to its peers
	doubted   bool // it has held the doubt about a restore at first hand
	newcomer  bool // it started with no keys, and has not been usable since
	rebuilt   bool // it began without every key, and has not yet been whole with every run settled
	noting    bool // a mark is being written
	examining bool // it is reading transcripts, to see which are imports

	weigh        func(*store.Run, func())
	weighing     bool
	weighedUnder *policy.Gate
	// barred has the positions of the runs that must not sign: true if they are withdrawn, and false while that is unknown.
	barred    atomic.Pointer[map[int]bool]
	advancing bool // soon
	fetched   bool
	assurance wire.Assurance
	usable    atomic.Bool

	asking
	voting
}

// source is a linked party, and how much of its catalog this party has.
type source struct {
	peer    ident.Peer
	state   *wire.KeyState // its latest; nil until it is heard
	edition int            // of its catalog
	total   int            // entries
	reading
	echoed wire.Ticket // the last refresh that it has answered

	told      int  // entries of this party's catalog that it has been sent
	toldOf    news // what it was last sent
	tellAfter time.Duration
	askAfter  time.Duration

	wanted     []wish
	fetches    []*fetch
	wait       backoff.Wait  // before a new fetch is repeated
	quietUntil time.Duration // it failed to answer
	hopeUntil  time.Duration // it is new, or has lately delivered

	listings []*listing // of runs that are not confirmed here
	listed   map[ident.Digest]*listing
	raised   []*listing // those of them whose ballot was raised
}

// news is what makes a KeyState worth sending, when it changes.
type news struct {
	version, revision, wholeAt uint64
	rebuilding, filled, ready  bool
	restored, refilled, whole  bool
	full, waiting, informed    bool
	doubts                     bool
}

// acquaintance is how far the party has caught up with any incarnation of a peer.
type acquaintance struct {
	settled    bool          // it had all that the peer could deliver
	complete   bool          // it had all that the peer listed, when last in touch
	completeAt uint64        // the peer's latest revision under which that has been so
	hopeUntil  time.Duration // the end of the last wait for a new link to it
}

// New returns the Copier of a store that has just been opened.
func New(h host.Host, cfg Config) *Copier {
	c := &Copier{
		host: h, self: cfg.Self, cluster: cfg.Manifest.Cluster(), manifest: cfg.Manifest, store: cfg.Store, busy: cfg.Busy, full: cfg.Full, awaiting: cfg.Awaiting,
		lacking: cfg.Lacking, succeeded: cfg.Succeeded, late: cfg.Late, member: cfg.Member, gate: cfg.Gate, weigh: cfg.Weigh,
		met: map[ident.Peer]acquaintance{}, coming: map[ident.Digest]bool{}, serving: map[ident.Peer]int{}, lastWhole: map[ident.Cell]uint64{},
		newcomer: cfg.Store.Count() == 0, filled: cfg.Store.Count() > 0 || cfg.Store.Rebuilding() || cfg.Manifest.Predecessor != nil,
		founder: cfg.Store.Marked(store.FirstStart),
	}
	c.edition = cfg.Edition
	c.refreshes = wire.Ticket(cfg.Edition) << 32 // so that no answer to an earlier edition's passes for fresh
	c.listingFor = map[ident.Peer]int{}
	c.readings = map[ident.Peer]store.Reading{}
	for _, r := range c.store.Readings() {
		c.readings[ident.Peer{Cell: r.Cell, Party: r.Party}] = r
	}
	c.voting = voting{tallies: map[*store.Run]*tally{}, answering: map[ident.Peer]bool{}, verifying: map[ident.Peer]bool{}}
	c.rebuilt = c.Makes() && (c.store.Marked(store.Rebuilt) || c.store.WholeAt() == 0 && !c.founder && !c.store.Unlogged())
	c.reviewTenure(c.store.Tenure())
	c.openWhole()
	return c
}

// SetManifest takes a later revision.
func (c *Copier) SetManifest(m *manifest.Manifest) {
	var tenure store.Tenure
	if c.Makes() {
		tenure = store.Tenure{From: c.makingSince, To: c.manifest.Revision}
	}
	c.manifest = m
	c.reviewTenure(tenure)
	c.Advance()
}

// Tick does what is due.
func (c *Copier) Tick() {
	if now := c.host.Now(); now >= c.remindAfter { // in case an announcement was lost
		c.remindAfter = now + RemindEvery
		for _, s := range c.sources {
			c.host.Send(s.peer, &wire.Catalog{Edition: c.edition, Total: c.store.Total()})
		}
	}
	for _, s := range c.sources {
		c.check(s)
	}
	c.reviewBookmarks()
	c.heard()
}

// Missed notes that a request named a key which the party lacks.
func (c *Copier) Missed() {
	if now := c.host.Now(); now >= c.missedAfter {
		c.missedAfter = now + Period
		for _, s := range c.sources {
			c.host.Send(s.peer, &wire.CatalogQuery{From: max(s.total, s.query(0).From)})
		}
	}
}

func (c *Copier) source(peer ident.Peer) *source {
	if i := slices.IndexFunc(c.sources, func(s *source) bool { return s.peer == peer }); i >= 0 {
		return c.sources[i]
	}
	return nil
}

func (c *Copier) isTwin(s *source) bool { return s.peer.Cell != c.self.Cell }

// LinkUp adds a source.
func (c *Copier) LinkUp(peer ident.Peer) {
	c.link(peer)
	c.Advance()
}

func (c *Copier) link(peer ident.Peer) *source {
	c.drop(peer)
	// A host that keeps reconnecting must not keep the party waiting (rule 15).
	met := c.met[peer.Identity()]
	if now := c.host.Now(); met.hopeUntil == 0 || now > met.hopeUntil+hopeEvery {
		met.hopeUntil = now + FetchTimeout
		c.met[peer.Identity()] = met
	}
	s := &source{peer: peer, told: c.store.Total(), toldOf: c.news(), hopeUntil: met.hopeUntil, listed: map[ident.Digest]*listing{}}
	s.open = map[ident.Digest]store.Listed{}
	if r, ok := c.readings[peer.Identity()]; ok {
		s.resuming = &r
		for _, lost := range c.store.LostRuns() { // which it may not list again
			s.wanted = append(s.wanted, wish{CatalogEntry: lost.CatalogEntry})
		}
	}
	c.sources = append(c.sources, s)
	return s
}

// Peers returns the parties that are linked.
func (c *Copier) Peers() (peers []ident.Peer) {
	for _, s := range c.sources {
		peers = append(peers, s.peer)
	}
	return peers
}

// LinkDown removes a source, if the peer is one.
func (c *Copier) LinkDown(peer ident.Peer) {
	c.drop(peer)
	c.Advance()
}

func (c *Copier) drop(peer ident.Peer) {
	if s := c.source(peer); s != nil {
		for _, f := range slices.Clone(s.fetches) {
			if !f.answered {
				c.endFetch(s, f)
			}
		}
		c.noteBookmark(s, nil)
		c.sources = slices.DeleteFunc(c.sources, func(o *source) bool { return o == s })
	}
}

// Receive takes a message from a party.
func (c *Copier) Receive(from ident.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.CatalogQuery:
		c.answer(from, m)
	case *wire.Catalog:
		c.readCatalog(from, m)
	case *wire.Fetch:
		c.serve(from, m)
	case *wire.Fetched:
		c.takeFetched(from, m)
	case *wire.BallotQuery:
		c.answerBallots(from, m)
	case *wire.Ballots:
		c.takeBallots(from, m)
	}
}

func (c *Copier) news() news {
	return news{c.store.Version(), c.manifest.Revision, c.offeredWhole(),
		c.store.Rebuilding(), c.filled, c.ready(), c.offeredRestore(), c.refilled, c.Whole(), c.full(), c.waiting, c.Informed(), c.Doubts()}
}

// catalog is a page of the party's catalog, with its present state.
func (c *Copier) catalog(l store.Listing) *wire.Catalog {
	cells := c.manifest.Cells
	c.serial++
	m := &wire.Catalog{Edition: c.edition, Total: c.store.Total(), From: l.From, State: &wire.KeyState{
		Serial: c.serial, Rebuilding: c.store.Rebuilding(), Filled: c.filled, Full: c.full(), Revision: c.manifest.Revision,
		Maker: cells[0].Number, Second: len(cells) > 1 && cells[1].Number == c.self.Cell, WholeAt: c.offeredWhole(), Whole: c.Whole(),
		Founder: c.founding(), Restored: c.offeredRestore(), Refilled: c.refilled, Ready: c.ready(), Judged: c.store.Total(), Tied: c.store.Tied(),
		Unchecked: c.store.Marked(store.RestoreUnchecked), Doubts: c.Doubts(),
		Stable: c.store.Bookmark(), Locked: c.store.Locked(), Locks: c.store.LocksDigest(), Waiting: c.waiting, Informed: c.Informed(),
	}}
	for _, lot := range l.Lots {
		m.Entries = append(m.Entries, lot.CatalogEntry)
	}
	for _, r := range c.store.Unsettled() {
		if len(m.State.Unconfirmed) == wire.MaxCatalogPage {
			m.State.Judged = min(m.State.Judged, r.Position)
			break
		}
		m.State.Unconfirmed = append(m.State.Unconfirmed, wire.UnconfirmedRun{
			Position: r.Position, Ballot: r.Ballot, OnDisk: r.OnDisk() && r.Standing() != store.Void, Presumed: r.Presumed, Rank: uint8(r.Rank()),
		})
	}
	return m
}

func (c *Copier) readCatalog(from ident.Peer, m *wire.Catalog) {
	s := c.source(from)
	if s == nil || m.Edition < s.edition {
		return
	}
	if m.Edition > s.edition {
		s = c.link(from)
		s.edition = m.Edition
	}
	if m.Total > s.total {
		s.total, s.askAfter = m.Total, 0
	}
	if m.State != nil {
		if s.state == nil || m.State.Serial > s.state.Serial {
			s.state = m.State
		}
		c.readEntries(s, m)
		c.readRefresh(s, m.State)
		c.readStandings(s, m.State)
		c.readEcho(s, m)
	}
	c.heard()
}

// heard is Advance after news that may make the party less sure. That can wait only if it is sure of nothing.
func (c *Copier) heard() {
	if c.assurance != wire.Unassured || !c.crowded() {
		c.Advance()
		return
	}
	for _, s := range c.sources {
		if met := c.met[s.peer.Identity()]; s.state != nil {
			met.complete = met.complete && c.has(s, s.total)
			c.met[s.peer.Identity()] = met
			c.fetched = c.fetched && c.settled(s)
		}
	}
	c.Progressed()
}

// crowded reports whether Advance has thousands of runs to go through.
func (c *Copier) crowded() bool {
	return c.unsettled > manyRuns || slices.ContainsFunc(c.sources, func(s *source) bool { return len(s.listings) > manyRuns })
}

// rested reports whether another Advance is due. Copies stay unsettled until t peers confirm them or the last has
// come, so the pause grows with their number, or else the time to copy them would grow with its square.
func (c *Copier) rested() bool {
	runs := c.unsettled
	for _, s := range c.sources {
		runs += len(s.listings)
	}
	return c.host.Now()-c.advancedAt >= time.Duration(runs)*restPerRun
}

// Progressed is Advance after a job. While thousands of runs are being copied, one pass over them serves for many jobs.
func (c *Copier) Progressed() {
	switch {
	case !c.crowded():
		c.Advance()
	case !c.advancing:
		c.advancing = true
		c.host.After(advanceEvery, func() {
			if c.advancing = false; c.rested() || c.store.Broken() {
				c.Advance()
			} else {
				c.keepFetching()
			}
		})
	}
}

// keepFetching is the part of Advance whose cost has a bound.
func (c *Copier) keepFetching() {
	now := c.host.Now()
	for _, s := range c.sources {
		c.pursue(s, now)
	}
	c.fetchMore(now)
	for _, s := range c.sources {
		c.ask(s, now)
	}
}

// fetchMore asks peers in this cell first, as they are likely nearer than twins.
func (c *Copier) fetchMore(now time.Duration) {
	for _, twins := range []bool{false, true} {
		for _, s := range c.sources {
			if c.isTwin(s) == twins {
				c.startFetches(s, now)
			}
		}
	}
}

// Advance starts whatever can be started, and works out how current the party is.
func (c *Copier) Advance() {
	if c.store.Broken() { // nothing more may be written, since it is about to be opened again
		c.assess()
		c.reviewRound()
		return
	}
	now := c.host.Now()
	for _, s := range c.sources {
		c.pursue(s, now)
		c.noteClaims(s)
		if s.state != nil && s.state.Stable.Position <= s.read {
			s.passed = s.state.Stable
		}
	}
	c.fetchMore(now)
	c.followClaims()
	c.reviewWhole()
	c.assess()
	c.reviewImports()
	c.confirm()
	c.askBallots(now)
	for _, s := range c.sources {
		c.ask(s, now)
		c.tell(s, now)
	}
	c.advancedAt, c.unsettled = now, len(c.store.Unsettled())
	c.reviewRound()
}

// ask requests the next page of a source's catalog, or news that may have been lost.
func (c *Copier) ask(s *source, now time.Duration) {
	unread := (s.state == nil || s.resuming != nil || s.received < s.total) && s.hasRoom()
	switch {
	case now < s.askAfter:
	case unread:
		s.askAfter = now + Period
		c.host.Send(s.peer, s.query(0))
	case !c.expectsNews(s):
		s.askAfter = 0
	case s.askAfter == 0:
		s.askAfter = now + askAgain
	default:
		s.askAfter = now + askAgain
		c.host.Send(s.peer, &wire.CatalogQuery{From: s.total})
	}
}

// query is for the entries that the party has yet to be sent.
func (s *source) query(echo wire.Ticket) *wire.CatalogQuery {
	if s.resuming != nil {
		return &wire.CatalogQuery{From: s.resuming.Position, Echo: echo, Resume: true}
	}
	return &wire.CatalogQuery{From: s.received, Echo: echo}
}

func (c *Copier) expectsNews(s *source) bool {
	_, keyCell := c.manifest.KeyCell(c.self.Cell)
	return !c.filled || c.Doubts() || keyCell && !c.Whole() || s.state != nil && (s.state.Rebuilding || s.state.Doubts || !c.isTwin(s) && !c.Informed()) ||
		c.isTwin(s) && s.state != nil && s.state.Revision < c.manifest.Revision && c.manifest.Cell(s.peer.Cell) != nil ||
		slices.ContainsFunc(c.store.Unsettled(), func(r *store.Run) bool { return r.Standing() == store.Unconfirmed })
}

// tell sends a source what is new. Peers take part in this cell's runs, and news of each would
// double the messages that it takes.
func (c *Copier) tell(s *source, now time.Duration) {
	if !c.isTwin(s) && c.busy() && now < s.tellAfter {
		return
	}
	s.tellAfter = now + Period
	if news := c.news(); s.toldOf != news {
		c.host.Send(s.peer, c.catalog(c.store.Recent(s.told, wire.MaxCatalogPage)))
		s.told = c.store.Total()
		s.toldOf = news
	}
}
