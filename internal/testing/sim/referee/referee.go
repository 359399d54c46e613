// Package referee judges a run of the simulator from outside: it sees messages,
// answers and alarms, and none of the machines' state. Which promises it holds a
// run to depends on the [Threat], as in docs/guarantees.md.
package referee

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/solver"
	"keelway.example/oncesig/internal/testing/harness/waits"
)

// The broken promises, besides capture.ErrReuse and capture.ErrUnaccounted.
var (
	ErrTwoLanes      = errors.New("one block was leased for two lanes")
	ErrUnwitnessed   = errors.New("a share was released without its receipts")
	ErrUnapproved    = errors.New("a share was released that no client approved")
	ErrTwoMessages   = errors.New("one ID was used for two messages")
	ErrTwoSignatures = errors.New("one ID yielded two signatures")
	ErrUnchosen      = errors.New("a signature was stored that cannot have been chosen")
	ErrInvalid       = errors.New("an invalid signature was returned")
	ErrAnswers       = errors.New("a call was not answered exactly once within a second")
	ErrFalseRefusal  = errors.New("a refusal was untrue")
	ErrTakenBack     = errors.New("a final answer was taken back")
	ErrFalseAlarm    = errors.New("an alarm was untrue")
)

// Threat is what has been done to the cluster so far. It only grows.
type Threat struct {
	// Tampered parties have had their disk restored, forked, wiped or damaged,
	// or their clock set back.
	Tampered ident.PartySet
	// Lost parties were out of some party's reach during the call that is being judged, or shortly before.
	Lost ident.PartySet
	// Reached parties have been in reach of that call's coordinator throughout the
	// call, and before it. Those that are Well have also met no fault for some seconds.
	Reached, Well ident.PartySet
	// Broken parties lie, or have memory clones.
	Broken ident.PartySet
	// Dishonest means that some coordinator is: the one numbered Cheat, or any if that is zero.
	Dishonest bool
	Cheat     uint16
	// Denying means that some policy denies the client. The referee knows no policy, so it then takes each denial for true.
	Denying bool
}

// Referee watches one run.
type Referee struct {
	Threat Threat
	Now    func() time.Duration // the run's clock, which stands still unless set

	cluster ident.Cluster
	binding frost.Binding
	public  solver.PublicShares
	capture *capture.Capture
	waits   *waits.Checker
	err     error

	lanes    map[curve.Eighth]ident.PanelID // by a block's first commitment
	spends   map[spendKey]*wire.Spend       // that a party is working on
	arriving *spendKey
	issued   map[issue]bool
	history  map[name]*history
	ended    map[ident.Peer]time.Duration
	damaged  map[ident.Peer]time.Duration // when a file of its messages last was
	rewinds  [ident.MaxParties + 1][]time.Duration
	custody
	seating
}

type name struct {
	stamp ident.PanelID
	name  string
}

type request struct {
	name
	key     ident.Key
	path    string
	message ident.Digest
}

type spendKey struct {
	party       capture.Process
	coordinator ident.Peer
	ticket      wire.Ticket
}

// issue is a receipt as its issuer addressed it.
type issue struct {
	from, to ident.Peer
	mac      [32]byte
}

// New returns a referee that has seen nothing.
func New(cluster ident.Cluster, cfg capture.Config) *Referee {
	return &Referee{
		cluster: cluster, binding: cfg.Binding, public: cfg.Public, capture: capture.New(cfg), waits: waits.New(cluster), issued: map[issue]bool{},
		lanes: map[curve.Eighth]ident.PanelID{}, spends: map[spendKey]*wire.Spend{},
		history: map[name]*history{}, ended: map[ident.Peer]time.Duration{}, Now: func() time.Duration { return 0 },
		damaged: map[ident.Peer]time.Duration{},
		custody: custody{map[spendKey][]row{}, map[spendKey][]row{}, map[spendKey][]row{}},
		seating: seating{map[spendKey]ident.PanelID{}, map[ident.PanelID][]ident.Peer{}, map[ident.PanelID]ident.PartySet{}},
	}
}

func (r *Referee) fault(promise error, format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", promise, fmt.Sprintf(format, args...))
	}
}

// Err is the first broken promise so far, short of what only Judge can find.
func (r *Referee) Err() error { return r.err }

// Judge ends the run, and searches every share for reuse.
func (r *Referee) Judge() (*capture.Verdict, error) {
	verdict, err := capture.Judge(r.public, r.capture)
	if err != nil {
		return nil, err
	}
	return verdict, errors.Join(r.err, verdict.Err())
}

// Deliver watches a party that does not lie take a message, which receive hands to it.
func (r *Referee) Deliver(from ident.Peer, to capture.Process, message wire.Message, receive func()) {
	r.noteRows(from, to, message)
	switch m := message.(type) {
	case *wire.Receipt:
		if r.issued[issue{from, to.Peer, m.MAC}] {
			r.waits.Delivered(from, to.Peer, m)
		}
	case *wire.Join:
		r.noteJoin(from, to, m)
	case *wire.Spend:
		r.capture.Observe(capture.Process{Peer: from}, to, m)
		r.waits.Sent(from, to.Peer, m)
		key := spendKey{to, from, m.Ticket}
		if r.spends[key] != nil {
			break // the party ignores it, or fails the check of what it releases
		}
		r.arriving = &key
		defer func() {
			if r.arriving != nil {
				r.spends[key], r.arriving = m, nil
			}
		}()
	}
	receive()
}

// Sent takes a message from a party that does not lie, delivered or not.
func (r *Referee) Sent(from capture.Process, to ident.Peer, message wire.Message) {
	r.capture.Observe(from, capture.Process{Peer: to}, message)
	r.waits.Sent(from.Peer, to, message)
	r.noteWord(from, to, message)
	switch m := message.(type) {
	case *wire.Receipt:
		r.issued[issue{from.Peer, to, m.MAC}] = true
	case *wire.Joined:
		r.noteJoined(from, to, m)
	case *wire.Leased:
		first := m.Commitments[0].D
		if lane, known := r.lanes[first]; known && lane != m.Lane {
			r.fault(ErrTwoLanes, "%v leased block %v/%d for %v and %v", from, m.Block.Birth, m.Block.Index, lane, m.Lane)
		}
		r.lanes[first] = m.Lane
	case *wire.Shares:
		key := spendKey{from, to, m.Ticket}
		if r.arriving != nil && *r.arriving == key && len(m.Shares) == 0 {
			r.arriving = nil // refused at once
			return
		}
		// The receipts of liars are not seen, and those of clones cannot be told apart.
		if found := r.waits.Result(); found.Early > 0 && r.Threat.Broken == 0 {
			r.fault(ErrUnwitnessed, "%s", found.Examples[0])
		}
		r.released(from, to, r.spends[key], m)
		delete(r.spends, key)
	}
}

func (r *Referee) released(from capture.Process, to ident.Peer, spend *wire.Spend, m *wire.Shares) {
	rows := make([]row, len(m.Verdicts))
	if len(m.Shares) > 0 {
		r.batches[spendKey{from, to, m.Ticket}] = rows
	}
	for i, verdict := range m.Verdicts {
		if verdict != wire.Released {
			continue
		}
		if spend == nil || i >= len(spend.Items) {
			r.fault(ErrUnapproved, "%v released a share for no batch", from)
			return
		}
		it := &spend.Items[i]
		req := request{name{it.Stamp, it.Name}, it.Key, it.Path, sha256.Sum256(it.Message)}
		h := r.historyAt(&it.Subject)
		if !h.approves(req) {
			r.fault(ErrUnapproved, "%v signed %q under the name %q", from, it.Message, it.Name)
		}
		if h.shared != nil && *h.shared != req && r.Threat.Broken == 0 {
			r.fault(ErrTwoMessages, "%v released a share of %q for the name %q, which had one for another", from, it.Message, it.Name)
		}
		if h.shared == nil {
			h.shared = new(request)
		}
		*h.shared = req
		rows[i] = r.rowOf(&it.Subject, it.Turn)
		rows[i].promise(to)
		r.share(h, release{from.Peer, r.Now(), attempt{to, m.Ticket}}, it.Name)
	}
}

// End notes that a process has ended, and may have left results unwritten.
func (r *Referee) End(process ident.Peer) { r.ended[process] = r.Now() }

// Rewind notes that a party starts on a copy of its disk. That lacks what was unwritten when it was taken.
func (r *Referee) Rewind(p ident.Party, taken time.Duration) {
	r.rewinds[p] = append(r.rewinds[p], taken)
}

// Alarm takes an alarm that an honest process raised.
func (r *Referee) Alarm(kind status.AlarmKind, about ident.Party, detail string) {
	suspects := r.Threat.Broken
	switch kind {
	case status.RolledBack, status.Forked:
		suspects |= r.Threat.Tampered
	case status.BadShare:
	default:
		return
	}
	if !suspects.Has(about) {
		r.fault(ErrFalseAlarm, "%s about party %d: %s", kind, about, detail)
	}
}
