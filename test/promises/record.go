package main

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	recordVersion = 7
	parties       = 7
	threshold     = 4
	coordinators  = 3  // of a dev cluster
	maxNodes      = 15 // of any cluster
)

// node names a process: parties are 1 to 7, and the coordinators follow.
type node int

// sdk stands for whichever coordinator the SDK chose.
const sdk node = 0

// coordinatorsOf names so many coordinators.
func coordinatorsOf(count int) (all []node) {
	for i := range count {
		all = append(all, node(parties+1+i))
	}
	return all
}

func coordinator(i int) node { return node(parties + 1 + i%coordinators) }
func (n node) isParty() bool { return n >= 1 && n <= parties }

func (n node) String() string {
	switch {
	case n == sdk:
		return "sdk"
	case n.isParty():
		return fmt.Sprint("p", int(n))
	}
	return fmt.Sprint("c", int(n-parties))
}

// message describes bytes to sign, so that a record need not hold them.
type message struct {
	Seed uint64
	Size int
}

func (m message) bytes() []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], m.Seed)
	b := make([]byte, m.Size)
	_, _ = rand.NewChaCha8(seed).Read(b) // never fails
	return b
}

type callKind string

const (
	signCall   callKind = "sign"
	lookupCall callKind = "lookup"
	matchCall  callKind = "match" // a lookup with key and message
	cancelCall callKind = "cancel"
	stampCall  callKind = "stamp"
	createCall callKind = "create"
	findCall   callKind = "find"
	childCall  callKind = "child"  // asks for a derived key's ID
	verifyCall callKind = "verify" // Transit's
)

// form is the way in which a JSON call asks for a signature.
type form string

const (
	plain        form = ""
	byHeader     form = "header" // the ID is an Idempotency-Key
	byLabel      form = "label"
	inBatch      form = "batch"
	transit      form = "transit"
	transitBatch form = "transit-batch" // its answer has no ID, so the checker makes one up
)

func (f form) isTransit() bool { return f == transit || f == transitBatch }

// code is a refusal's code, or one of the three other ways for a call to end.
type code string

const (
	served         code = "ok"
	unanswered     code = "no_answer"
	withdrawn      code = "withdrawn" // the SDK's caller stopped waiting
	retry          code = "retry"
	conflict       code = "id_conflict"
	outcomeUnknown code = "outcome_unknown"
	denied         code = "denied"
	unknownKey     code = "unknown_key"
	invalid        code = "invalid"
	notFound       code = "not_found"
	dropped        code = "message_dropped"
	needed         code = "message_needed"
	cancelled      code = "cancelled"
)

// outcome is the answer to a cancel.
type outcome string

const (
	wasSigned      outcome = "signed"
	neverSigned    outcome = "never_signed"
	unknownOutcome outcome = "outcome_unknown"
)

// final reports whether the caller need not send the request again.
func (c code) final() bool { return c != retry && c != unanswered && c != withdrawn }

type key struct {
	ID    string `json:"id"`
	Label string `json:"label"`
}

// span is a stretch of the run's clock.
type span struct{ From, To time.Duration }

func (s span) overlaps(o span) bool  { return s.From <= o.To && o.From <= s.To }
func (s span) covers(o span) bool    { return s.From <= o.From && o.To <= s.To }
func (s span) length() time.Duration { return s.To - s.From }

// bar is a way for policies to forbid a call.
type bar string

const (
	disabledKey   bar = "key"
	revokedClient bar = "client"
)

// call is one request and its answer.
type call struct {
	Kind callKind
	Via  node
	Due  time.Duration // when the job was meant to start
	Lag  time.Duration // how long after that the checker started it
	Time span

	ID         string
	Fresh      bool // the only first send of a new ID
	Racing     bool // one of several first sends
	Key        string
	Path       string
	Label      string // of Key
	Form       form
	Message    message
	Labels     []string
	Earns      code          // the refusal that a request made bad on purpose deserves
	Flaw       string        // the field that such a request has wrong
	Barred     bar           // why the parties' policies forbid it
	Disputed   bool          // only four do, so the others may admit it
	Far        bool          // its coordinator is at another site, so its time is partly the client's network's
	FollowUp   bool          // sent to settle an ID, once all faults had healed
	Final      bool          // the last such try
	Probe      bool          // it is a new name, sent to learn whether an old stamp has closed
	StampAge   time.Duration // of a probe, if the checker saw its stamp first handed out
	Closed     bool          // its stamp had been seen to refuse a new name
	Impatience time.Duration // if not zero, the SDK's caller cancels its context after this long

	Code       code
	Status     int
	Text       string
	Field      string
	RetryAfter bool
	InDoubt    bool
	Unheard    []int
	Suggested  string
	Stamped    bool // the answer carried a stamp
	Signature  []byte
	Outcome    outcome
	GotID      string
	GotKey     string
	GotPath    string
	Disabled   bool   // the answer marked a key so
	Valid      bool   // Transit's verdict
	Misshapen  string // what is wrong with the shape of a batch's or Transit's answer
	GotMessage []byte
	Keys       []key

	// Set by index.
	owed           bool // it is new, and was owed service
	repeat         bool // it asks to sign an ID that was sent before
	scarce         bool // it is a lookup, and faults may have left fewer than four parties with its result
	rightlyInDoubt bool
}

func (c *call) String() string {
	detail := string(c.Outcome)
	if c.InDoubt {
		detail = fmt.Sprint("in_doubt", c.Unheard)
	}
	return fmt.Sprintf("%s %s %s%v via %v at %.3fs took %v: %s %s %q", c.Kind, c.Form, c.ID, c.Labels, c.Via,
		c.Time.From.Seconds(), c.Time.length().Round(time.Millisecond), c.Code, detail, c.Text)
}

type faultKind string

const (
	killed     faultKind = "killed"
	paused     faultKind = "paused"
	restored   faultKind = "restored"   // its span is the stretch of history that the disk lost
	forked     faultKind = "forked"     // a clone ran beside it, or a coordinator served the clones
	unwritable faultKind = "unwritable" // every write to its disk failed
	outdated   faultKind = "outdated"   // it was started with an old policy
	unmended   faultKind = "unmended"   // its host still had that policy, of which a peer that starts hears anew
	dragged    faultKind = "dragged"    // its disk was slow, which excuses nothing
	squeezed   faultKind = "squeezed"   // it had too little room for the messages that it signed
	severed    faultKind = "severed"    // the link to a peer was cut, in either direction or both
	slowed     faultKind = "slowed"     // the link to a peer was too slow to sign over in time
	limping    faultKind = "limping"    // it was alive, but too slow to sign in time
	emptied    faultKind = "emptied"    // a cell came back under its old number, with empty disks
	reshaped   faultKind = "reshaped"   // a whole cell was stopped or out of use, so it names no node
)

// fault is one thing done to one node.
type fault struct {
	Kind faultKind
	Node node
	Time span
	// AlarmDue means that a peer or a coordinator which stayed up was in a position to notice.
	AlarmDue bool
	Peer     node // the other end of a link
	Cell     int  // that was emptied
	Tampered bool // its disk was damaged, or is another party's
	Crowded  bool // it was squeezed so hard that it had no room for all its signatures either
	Drained  bool // it was stopped by SIGTERM, so it ran on for much of the span
	Stalled  bool // the cell was only paused, so its parties are waited for
	// Blur is how much later than the span's start the fault may have struck, and how much earlier it may have ended.
	Blur time.Duration
}

// episode is one entry of the fault deck, from its start until all was well again.
type episode struct {
	Name   string
	Time   span
	Healed time.Duration // when the last node was started or woken
	Gentle span          // while nodes were restarted as the operators' guide says, if they were
	Stuck  string        // what never came right, if anything
}

// alarm is one that status showed.
type alarm struct {
	Kind   string
	Cell   int
	Party  node
	Detail string
	Raised span // its age puts it somewhere in here
}

// auditNote is a finding of `oncesig audit verify`.
type auditNote struct {
	Kind   string `json:"kind"`
	Party  node   `json:"party"`
	Detail string `json:"detail"`
}

// share is an audit export's line on a share that was, or may have been, released.
type share struct {
	Party    node
	ID       digest
	Subject  digest // the key, path and message
	Nonce    digest
	Released bool
	Signers  set // of that attempt
}

// digest stands for a text of which a heavy run has tens of millions.
type digest [2]uint64

func digestOf(text string) digest {
	sum := sha256.Sum256([]byte(text))
	return digest{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

// probe is a coordinator's answer to /readyz.
type probe struct {
	Via   node
	Time  span
	Ready bool
	Text  string
}

// loner is the status of a party that has reached fewer than three peers since it started on an old disk.
type loner struct {
	Party  node
	Ready  bool
	Shares int `json:"shares_total"`
}

// command is an operator's command that the documents say will succeed.
type command struct{ Line, Failure string }

// search is the outcome of looking for messages and secrets in one file.
type search struct{ File, Found string }

// record is everything that a run saw. The checks read nothing else.
type record struct {
	Version int
	Seed    uint64
	Start   time.Time
	// Coordinators is how many there were. If Remote, they ran elsewhere, and the record holds no disk's contents.
	Coordinators int
	Remote       bool
	Failover     time.Duration // the SDK's setting
	LoadEnd      time.Duration // when the clients' schedule stopped, and the closing sweep began
	Calls        []*call
	Jobs         []*storedJob
	Faults       []fault
	Episodes     []episode
	Alarms       []alarm
	Deaths       []string // of nodes that nobody killed
	Findings     []auditNote
	Shares       []share
	Discarded    []digest // the IDs that were signed by cells whose disks were thrown away
	Cells        int      // how many there were at the end, each the home of one coordinator
	Probes       []probe
	Loners       []loner
	Commands     []command
	Searches     []search
	Weather      []weather
}
