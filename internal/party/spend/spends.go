// Package spend takes a coordinator's batch through a member, from the claim on its
// nonces to the release of its shares (rules 8 to 11). Package safety decides whether
// a nonce may be used, and package names whether a name may be signed. This one decides when.
//
// Steps decide, once for each batch, and jobs do the work for each request:
//
//	stage      step                                 job
//	awaited    a receipt has come before the batch
//	examining  claim the nonces                     read any keys that are not in RAM; copy, hash and check the requests
//	gathering  admit the names; wait for company
//	preparing  append the claim to the journal      group commitments and challenges
//	prepared   send and collect receipts
//	signing                                         the shares, and a draft of the answer
//	over       promise the ballots, and send the shares
package spend

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/party/requests"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// Config is what spends are served with.
type Config struct {
	Host        host.Host
	Incarnation *safety.Incarnation
	Binding     frost.Binding
	Lanes       *lane.Lanes
	Book        *requests.Book
	Journal     *journal.Journal
	Checker     *check.Checker
	// Serving reports whether this party may witness a spend on the lane now.
	Serving func(lane *ident.Panel) bool
	// NoRoomFor and Wasted are as in package space.
	NoRoomFor func(coordinator uint16) bool
	Wasted    func(coordinator uint16, requests int)
	// RoundTrip is the longest from this party to another member of the lane.
	RoundTrip func(lane *ident.Panel) time.Duration
	// Crowded reports whether steps, which take turns, should leave what they can to jobs.
	Crowded func() bool
	// Senders is how many coordinators are sending work.
	Senders func() int
	// Damaged is told when a share is withheld because its key share has changed in memory.
	Damaged func()
}

// Totals count batches, and their pairs, since the start.
type Totals struct{ Spends, Shares, Burned uint64 }

// Spends is the batches under way at one incarnation.
type Spends struct {
	Config
	Totals Totals

	ledgers       map[*lane.Lane]*ledger
	accounts      map[uint16]*account
	flying        []*spend // oldest first
	gathering     gathering
	syncing       []*spend // whose receipts wait for the disk, oldest first
	usedAt        time.Duration
	ranAt, wokeAt time.Duration // when the process last did, and last did after a stall

	diskDelay presence.Fading // until its receipts leave
	syncDelay presence.Fading
	unsynced  int           // claims
	syncedAt  time.Duration // the last of them, or when there was last none to sync
	workDelay presence.Fading
}

// ledger is one lane's spends.
type ledger struct {
	*lane.Lane
	spends  map[wire.Ticket]*spend
	awaited int // those known only from receipts
	// straggling is finished spends for which a second receipt may yet come.
	straggling map[wire.Ticket]struct{}
}

// account is one coordinator's spends, across its restarts.
type account struct {
	preparing int // requests waiting for a core
	spends    int
	spentAt   time.Duration
	punctual  int    // its recent batches that came when they were due, less the others
	wide      bool   // its last two batches were three beats apart
	gathered  uint64 // the gathering that its last batch joined, counting from 1
}

// New returns an incarnation's spends, of which there are none yet.
func New(cfg Config) *Spends {
	ss := &Spends{
		Config: cfg, ledgers: map[*lane.Lane]*ledger{}, accounts: map[uint16]*account{},
		// A slow disk is remembered for long, since only traffic can test it.
		diskDelay: presence.Fading{HalfLife: 15 * time.Second},
		syncDelay: presence.Fading{HalfLife: 15 * time.Second},
		workDelay: presence.Fading{HalfLife: 300 * time.Millisecond},
	}
	cfg.Lanes.OnEnd = func(l *lane.Lane) {
		ss.end(wire.FaultLane, func(s *spend) bool { return s.lane.Lane == l })
		delete(ss.ledgers, l)
	}
	return ss
}

// ledger is nil if this party has no such lane.
func (ss *Spends) ledger(id ident.PanelID) *ledger {
	l := ss.Lanes.Find(id)
	if l != nil && ss.ledgers[l] == nil {
		ss.ledgers[l] = &ledger{Lane: l, spends: map[wire.Ticket]*spend{}, straggling: map[wire.Ticket]struct{}{}}
	}
	return ss.ledgers[l]
}

func (ss *Spends) account(coordinator ident.Peer) *account {
	if ss.accounts[coordinator.Coordinator] == nil {
		ss.accounts[coordinator.Coordinator] = &account{}
	}
	return ss.accounts[coordinator.Coordinator]
}

// Delay is how long a spend should take to get through this party.
func (ss *Spends) Delay() time.Duration {
	now := ss.Host.Now()
	delay := time.Duration(max(ss.diskDelay.Value(now), ss.workDelay.Value(now)))
	return max(delay, ss.waiting(func(s *spend) bool { return !s.receipted || unprepared(s) }))
}

// Strained reports whether batches take several times as long to get a core as they should.
func (ss *Spends) Strained() bool {
	return max(time.Duration(ss.workDelay.Value(ss.Host.Now())), ss.waiting(unprepared)) > 8*jobTime
}

// DiskDelay is how long a claim should take to be synced.
func (ss *Spends) DiskDelay() time.Duration {
	unsynced := ss.waiting(func(s *spend) bool { return s.receipted && s.lengths[s.lane.Self] == 0 })
	return max(time.Duration(ss.syncDelay.Value(ss.Host.Now())), unsynced)
}

// hungAfter is several times as long as any request waits.
const hungAfter = 3 * time.Second

// Hung reports whether the journal has claims to sync, and has long synced none.
func (ss *Spends) Hung() bool { return ss.unsynced > 0 && ss.Host.Now()-ss.syncedAt > hungAfter }

// waiting is the age of the oldest spend that is stuck in some stage.
func (ss *Spends) waiting(stuck func(*spend) bool) time.Duration {
	for _, s := range ss.flying {
		if s.underWay() && stuck(s) {
			return ss.Host.Now() - s.startedAt
		}
	}
	return 0
}

// justWoke reports whether this process has just been held up. The age of its spends then says nothing of a queue.
func (ss *Spends) justWoke() bool {
	now := ss.Host.Now()
	if now-ss.ranAt > maxQueueing/2 {
		ss.wokeAt = now
	}
	ss.ranAt = now
	return now-ss.wokeAt < presence.Period
}

// Idle reports whether no spend is under way, and none has come for a while.
func (ss *Spends) Idle(quiet time.Duration) bool {
	return (ss.usedAt == 0 || ss.Host.Now()-ss.usedAt >= quiet) && !slices.ContainsFunc(ss.flying, (*spend).underWay)
}

// Tick gives up on stuck spends.
func (ss *Spends) Tick() {
	ss.justWoke()
	for len(ss.flying) > 0 && (ss.flying[0].stage == over || ss.Host.Now()-ss.flying[0].startedAt > spendLife) {
		ss.abort(ss.flying[0], wire.FaultReceipts)
		ss.flying[0], ss.flying = nil, ss.flying[1:]
	}
}

// Abandon ends every spend under way with no share. They were checked under a policy
// that is no longer in force, and peers now take this party for one that obeys the next.
func (ss *Spends) Abandon() { ss.end(wire.FaultBusy, (*spend).underWay) }

// Forget ends the spends of a coordinator that has gone. A share that nobody can
// receive would only leave a cancel of its name in doubt.
func (ss *Spends) Forget(coordinator ident.Peer) {
	for _, s := range ss.flying {
		if s.coordinator == coordinator {
			ss.finish(s, 0)
		}
	}
}

func (ss *Spends) end(fault wire.Fault, which func(*spend) bool) {
	for _, s := range ss.flying {
		if which(s) {
			ss.abort(s, fault)
		}
	}
}
