// Package keys is a party's keys, as one state machine. A [Holder] answers questions
// about them, and joins the packages below this one: store holds keys, create makes them,
// catchup copies them between parties and cells, and succession hands them to the next epoch.
//
// Package desk is a coordinator's side. docs/design/protocol.md#key-generation describes the protocol.
package keys

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/create"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/keys/succession"
	"keelway.example/oncesig/internal/protocol/event"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

const (
	// lossAlarmAfter is how long peers have to give a lost transcript back.
	lossAlarmAfter = 10 * time.Second
	lookWait       = 50 * time.Millisecond // for a disk, while a coordinator waits for the status
)

// Share is a party's part in one key.
type Share = store.Share

// Loaded is what a read has shown of one key.
type Loaded = store.Loaded

// Config says which party a Holder is. Its functions are called in steps.
type Config struct {
	Manifest *manifest.Manifest
	Secret   *secret.Party
	Self     ident.Peer
	Gate     func() *policy.Gate // the current policy, or nil while it may be an old one
	Memory   int64               // that its keys may take before it makes no more; zero sets no bound
	Room     func() int64        // on the disk, likewise; nil sets no bound
	Limits   store.Limits        // zero for those that suit Memory
	// Alarm, if not nil, reports that a condition holds now.
	Alarm func(kind status.AlarmKind, detail string)
	// BeforeDealing, if not nil, is called before the first share goes to a successor. An error stops that.
	BeforeDealing func(successor *manifest.Manifest, done func(error))
	// Record, if not nil, puts keys that are made or imported on the audit record.
	Record func(event.Event)
	// Frozen tells done, perhaps at once, which of some keys and paths are frozen, each in its group.
	Frozen func(groups []string, targets []freeze.Target, done func([]bool, error))
	// Freezes, if not nil, is for the tally of those.
	Freezes func() Freezes
	// Shown and TwinKnows are as in [succession.Config].
	Shown     func(successor *manifest.Manifest)
	TwinKnows func(ident.Cell) bool
	// These are too.
	FreezesCarried func(successor ident.Cluster) bool
	FreezesUnheard func() ident.PartySet
	Unstored       func() []status.Gap
}

// Holder is a party's keys, and its side of making them.
type Holder struct {
	cfg      Config
	host     *counted
	disk     host.Disk
	member   *dkg.Member
	revision *manifest.Manifest // in force

	edition    int // how often it has loaded its keys again
	forJobs    atomic.Pointer[forJobs]
	store      *store.Store
	copier     *catchup.Copier
	maker      *create.Maker
	succession *succession.Party

	requests map[ident.Peer]int // unanswered, for each identity
	listing
	tallying

	lost     int           // transcripts, at the last tick
	mendedAt time.Duration // when that number was last zero, or fell
}

// forJobs is the parts of a Holder that jobs use, since it may replace them.
type forJobs struct {
	store  *store.Store
	copier *catchup.Copier
}

// Open loads a party's keys from d. It blocks. Damage is never fatal: whatever
// is missing is fetched again.
func Open(h host.Host, d host.Disk, cfg Config) *Holder {
	k := &Holder{
		cfg: cfg, host: &counted{Host: h}, disk: d, revision: cfg.Manifest, member: NewMember(cfg.Manifest, cfg.Secret), requests: map[ident.Peer]int{},
	}
	k.store = k.openStore(nil, k.clashed)
	k.checkFirstStart()
	k.use(k.store)
	h.After(0, k.tick)
	return k
}

// openStore blocks.
func (k *Holder) openStore(former *store.Former, clashed func([]store.Name)) *store.Store {
	cfg := &k.cfg
	return store.Open(k.host, store.NewFiles(k.disk, k.member, cfg.Secret, cfg.Self.Cell), cmp.Or(cfg.Limits, store.LimitsFor(cfg.Memory)), store.Events{
		Installed: k.installed,
		Clashed:   clashed,
		Busy:      k.busy,
		Lost:      func(r *store.Run) { k.copier.Want(r) },
		Changed:   func() { k.copier.Progressed() },
		Keeps:     func(r *store.Run) bool { return k.succession.Late(r) },
		Readings:  func(leaving map[ident.Digest]bool) []store.Reading { return k.copier.Readings(leaving) },
		Indexed:   func(leaving map[ident.Digest]bool) { k.copier.Indexed(leaving) },
	}, former)
}

func (k *Holder) busy() bool {
	runs, _ := k.maker.Open()
	return runs > 0
}

// use builds the other parts around a store that has just been opened.
func (k *Holder) use(st *store.Store) {
	h := k.host
	cfg := &k.cfg
	k.store = st
	k.succession = succession.Open(h, k.disk, succession.Config{
		Self: cfg.Self, Manifest: k.revision, Member: k.member, Store: k.store, Roster: NewRoster, BeforeDealing: cfg.BeforeDealing,
		Gate: cfg.Gate, Closing: func() { k.maker.AbandonAll() },
		Shown: cfg.Shown, TwinKnows: cfg.TwinKnows, FreezesCarried: cfg.FreezesCarried,
		FreezesUnheard: cfg.FreezesUnheard, Unstored: cfg.Unstored, Stalled: k.stalled, MayLeave: k.mayLeave, Forgotten: k.mayDeal,
	})
	k.copier = catchup.New(h, catchup.Config{
		Self: cfg.Self, Manifest: k.revision, Store: k.store, Edition: k.edition, Busy: k.busy, Awaiting: k.Awaiting,
		Full: func() bool { return cmp.Or(k.full(), k.diskFull()) != nil }, Lacking: k.succession.Lacking, Succeeded: k.Succeeded, Late: k.succession.Late,
		Member: k.member, Gate: cfg.Gate, Weigh: func(r *store.Run, done func()) { k.maker.Weigh(r, done) },
	})
	k.succession.Copier = k.copier
	k.maker = create.New(h, create.Config{
		Self: cfg.Self, Member: k.member, Store: k.store, Copier: k.copier, Gate: cfg.Gate, Closed: k.closed, Voucher: k.voucherFor,
		Full: k.noRoom, Record: cfg.Record, Forgotten: k.mayDeal,
	})
	k.forJobs.Store(&forJobs{k.store, k.copier})
}

func (k *Holder) installed(r *store.Run) {
	k.maker.Installed(r)
	k.succession.Installed(r)
}

// errAwaitingBlank is for a successor's party that may have lost keys which no handover would bring back.
var errAwaitingBlank = errors.New("it awaits the keys of the last epoch, on a disk that may have been lost; if the handover had ended before, " +
	"restore the successor's latest backup, and otherwise finish the handover (docs/runbook.md#keys-missing)")

func (k *Holder) closed(group string, labels []string) error {
	if k.Awaiting() && k.copier.Blank() != nil {
		return errAwaitingBlank
	}
	if len(labels) > 0 && k.store.Marked(store.RestoreUnfinished) { // whole peers would otherwise outvote it
		return k.copier.Unfilled()
	}
	return k.succession.Closed(group, labels)
}

func (k *Holder) stalled(detail string) {
	if k.copier.Blank() != nil {
		detail = errAwaitingBlank.Error()
	}
	k.alarm(status.HandoverStalled, detail)
}

func (k *Holder) clashed(labels []store.Name) {
	k.host.Log().Error("some labels have two keys, so every party once lost one; both keys sign", "group", labels[0].Group, "labels", len(labels))
	// Anyone may read an alarm, so it names no label and no group.
	k.alarm(status.LabelClash, fmt.Sprintf("%d or more labels have two keys each that some party calls confirmed, and name only one; both sign", len(labels)))
}

// watchLosses raises an alarm for transcripts that stay lost. Nothing else would show it while the shares sign.
func (k *Holder) watchLosses() {
	lost, now := k.store.FoundLost(), k.host.Now()
	if lost == 0 || lost < k.lost {
		k.mendedAt = now
	}
	if k.lost = lost; now > k.mendedAt+lossAlarmAfter {
		k.alarm(status.TranscriptsLost, fmt.Sprintf("it has lost %d key transcripts, and no other party has given them back, "+
			"so a new disk may get no shares of those keys; replace no disk until a backup is restored", lost))
	}
}

func (k *Holder) alarm(kind status.AlarmKind, detail string) {
	if k.cfg.Alarm != nil {
		k.cfg.Alarm(kind, detail)
	}
}

// SetManifest takes a later revision. It is a step.
func (k *Holder) SetManifest(m *manifest.Manifest) {
	k.revision = m
	k.dropShown(func(s *shown) bool { return s.gone && m.Coordinator(s.by.Coordinator) == nil })
	k.succession.SetManifest(m)
	k.copier.SetManifest(m)
}

// SetSuccessor takes the manifest of an epoch that follows this one, which ends the making of keys. It is a step.
func (k *Holder) SetSuccessor(m *manifest.Manifest) { k.succession.SetSuccessor(m) }

// Succeeded reports whether the party has been shown a successor. It is a step.
func (k *Holder) Succeeded() bool { return k.succession.Succeeded() }

// Unended reports whether the party is a successor's, and has no sign that the handover has ended. It is a step.
func (k *Holder) Unended() bool { return k.succession.Unended() }

// Blank reports whether nothing shows the party's disk to be either new or whole, in one of the two lowest cells. It is a step.
func (k *Holder) Blank() bool {
	_, keyCell := k.revision.KeyCell(k.cfg.Self.Cell)
	second := keyCell && !k.copier.Makes()
	return k.copier.Blank() != nil || second && !k.copier.Whole()
}

// TwinWholeAt is [catchup.Copier.TwinWholeAt]. It is a step.
func (k *Holder) TwinWholeAt() uint64 { return k.copier.TwinWholeAt() }

// PassOver takes its operator's word that a further successor is to take this epoch's place. Unless the handover
// has ended, the party then helps to end none, and makes no key. It is a step, and calls done once that is on disk.
func (k *Holder) PassOver(done func(error)) {
	if !k.Unended() {
		done(nil)
		return
	}
	if k.store.Broken() {
		done(store.ErrUnread)
		return
	}
	k.store.Mark(store.PassedOver, done)
}

// Find returns the party's share of a key if that is in RAM, and otherwise nil. It is safe in jobs.
func (k *Holder) Find(key ident.Key) *Share { return k.forJobs.Load().store.Cached(key) }

// Load is [store.Store.Load], for keys that Find lacks. It is a step.
func (k *Holder) Load(keys []ident.Key, done func([]Loaded)) {
	if k.store.Broken() {
		done(make([]Loaded, len(keys)))
		return
	}
	k.store.Load(keys, done)
}

// Expect fetches into the cache what Find will need for n keys. It is safe in jobs.
func (k *Holder) Expect(n int, signing bool, id func(int) *ident.Key) {
	k.forJobs.Load().store.Expect(n, signing, id)
}

// Group returns the group of a share's key. It is safe in jobs.
func (*Holder) Group(s *Share) string { return s.Group() }

// Withdrawn is [catchup.Copier.Withdrawn] for a share's key. It is safe in jobs.
func (k *Holder) Withdrawn(s *Share) (bool, error) {
	return k.forJobs.Load().copier.Withdrawn(s.Position())
}

// Usable reports whether the party has caught up with t-1 peers since it
// started, and so may sign. It is safe in jobs.
func (k *Holder) Usable() bool { return k.forJobs.Load().copier.Usable() }

// Cold is [store.Store.Cold].
func (k *Holder) Cold() bool { return k.store.Cold() }

// Hindrance says why the party is not [Holder.Usable]. It is a step.
func (k *Holder) Hindrance() string {
	if k.store.Broken() {
		return "it is building its index of keys again"
	}
	if err := k.copier.Blank(); err != nil {
		return "it is catching up on keys: " + err.Error()
	}
	return "it is catching up on keys"
}

// Missing is the verdict on a request whose key was not found. Nothing else may make that final, since the key may only have been
// unread (rule 31). If it takes word from other parties to tell, it is [wire.Unsure], and the coordinator asks for that. It is a step.
func (k *Holder) Missing(key ident.Key) wire.Verdict {
	if k.store.Broken() || !k.store.Lacks(key) {
		return wire.Unsure
	}
	switch k.copier.Missed(); {
	case k.forgotten(wire.OfKeys) != nil:
	case k.copier.Certain(), k.copier.CertainButForLocks() && !k.store.LocksAny(byKey(key)):
		return wire.UnknownKey
	case k.Succeeded() && k.InStep() && k.copier.Informed() && !k.store.LocksAny(byKey(key)):
		return wire.Outlived
	}
	return wire.Unsure
}

// InStep reports whether the party has on disk every key that any linked party lists, and t-1 peers at least. It is a step.
func (k *Holder) InStep() bool { return k.copier.InStep() }

// Refresh passes done whether the party is in step on word that is newer than the call. It is a step.
func (k *Holder) Refresh(done func(inStep bool)) {
	if k.store.Broken() {
		done(false)
		return
	}
	k.copier.Refresh(done)
}

// Unheard is the peers that may have keys which the party has never been told of. It is a step.
func (k *Holder) Unheard() ident.PartySet { return k.copier.Unheard() }

// Transcripts is the number of certified transcripts held.
func (k *Holder) Transcripts() int { return k.store.Total() }

// RecordedRuns is the number of runs that its disk calls confirmed. It is a step.
func (k *Holder) RecordedRuns() uint64 { return k.store.RecordedRuns() }

// LastRun is [store.Store.LastRun]. It is a step.
func (k *Holder) LastRun() ident.Digest { return k.store.LastRun() }

// LostTranscripts is the number that the disk has lost, and that have yet to come back. It is a step.
func (k *Holder) LostTranscripts() int { return k.store.Lost() }

// LookForLosses brings LostTranscripts up to date, since guards rest on it (rule 31). It is a step, and calls done soon even if the disk hangs.
func (k *Holder) LookForLosses(done func()) {
	if k.store.Broken() {
		done()
		return
	}
	called := false
	once := func() {
		if !called {
			called = true
			done()
		}
	}
	if k.store.Notice(once); !called {
		k.host.After(lookWait, once)
	}
}

// Awaiting reports whether the party's epoch still waits for its predecessor's keys. It is a step.
func (k *Holder) Awaiting() bool { return k.succession.Awaiting() }

// Ending passes done the certificate of the end of the handover to this epoch, or nil until that is on disk. It is a step.
func (k *Holder) Ending(done func([]byte)) {
	if k.store.Broken() {
		done(nil)
		return
	}
	k.succession.Ending(done)
}

// Count is the number of keys held.
func (k *Holder) Count() int { return k.store.Count() }

// Bytes is about how much of the disk the keys take.
func (k *Holder) Bytes() int64 { return k.store.Bytes() }

// LinkUp implements host.Machine.
func (k *Holder) LinkUp(peer ident.Peer) {
	if peer.IsParty() {
		k.copier.LinkUp(peer)
	} else if k.shownBy(peer) == nil {
		k.shown = append(k.shown, &shown{by: peer, blind: true})
	}
}

// LinkDown implements host.Machine.
func (k *Holder) LinkDown(peer ident.Peer) {
	k.unlinkShown(peer)
	k.maker.LinkDown(peer)
	k.copier.LinkDown(peer)
}

// Receive implements host.Machine.
func (k *Holder) Receive(from ident.Peer, m wire.Message) {
	if k.store.Broken() {
		return
	}
	if from.IsParty() {
		k.receiveFromParty(from, m)
		return
	}
	switch m := m.(type) {
	case *wire.Deal:
		k.takeStep(from, m.Ticket, m, func(r create.Responder) { k.maker.Deal(from, m, r) })
	case *wire.Check:
		k.takeStep(from, m.Ticket, m, func(r create.Responder) { k.maker.Check(from, m, r) })
	case *wire.Store:
		k.takeStep(from, m.Ticket, m, func(r create.Responder) { k.maker.Store(from, m, r) })
	case *wire.Certify:
		k.takeStep(from, m.Ticket, m, func(r create.Responder) { k.maker.Certify(from, m, r) })
	case *wire.Abandon:
		k.maker.Abandon(from, m.Ticket)
	case *wire.KeyQuery:
		k.query(from, m)
	default:
		k.succession.Receive(from, m)
	}
}

func (k *Holder) receiveFromParty(from ident.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Store:
		k.takeStep(from, m.Ticket, m, func(r create.Responder) { k.maker.Store(from, m, r) })
	case *wire.RunReply:
		k.maker.Stored(from, m)
	default:
		k.copier.Receive(from, m)
	}
}

func (k *Holder) takeStep(from ident.Peer, ticket wire.Ticket, m wire.Message, step func(create.Responder)) {
	if !k.admit(from) {
		k.host.Send(from, &wire.RunReply{Ticket: ticket, Step: m.Type(), Verdict: wire.KeyLater, Detail: "it is overloaded"})
		return
	}
	step(func(reply wire.RunReply) {
		reply.Ticket, reply.Step, reply.Tallies = ticket, m.Type(), k.tallyOfKeys()
		k.respond(from, &reply)
	})
	k.copier.Progressed()
}

// admit counts a request against its sender's quota (rule 15). If it returns
// true, the request must be answered with respond.
func (k *Holder) admit(from ident.Peer) bool {
	if k.requests[from.Identity()] >= wire.KeyRequestQuota {
		return false
	}
	k.requests[from.Identity()]++
	return true
}

func (k *Holder) respond(to ident.Peer, m wire.Message) {
	k.requests[to.Identity()]--
	k.host.Send(to, m)
}

func (k *Holder) tick() {
	k.host.Host.After(catchup.Period, k.tick)
	if k.store.Broken() {
		k.reload()
		return
	}
	k.maker.Tick()
	k.store.Tick()
	k.succession.Tick()
	k.copier.Tick()
	k.reviewShown()
	k.reviewRestore()
	k.watchLosses()
	k.watchRoom()
}
