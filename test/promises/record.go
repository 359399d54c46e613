package main

import (
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"
)

const (
	recordVersion = 1
	parties       = 7
	threshold     = 4
	coordinators  = 3
)

// node names a process: parties are 1 to 7, and the coordinators follow.
type node int

// sdk stands for whichever coordinator the SDK chose.
const sdk node = 0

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
	stampCall  callKind = "stamp"
	createCall callKind = "create"
	findCall   callKind = "find"
)

// code is a refusal's code, or one of the two other ways for a call to end.
type code string

const (
	served         code = "ok"
	unanswered     code = "no_answer"
	retry          code = "retry"
	conflict       code = "id_conflict"
	outcomeUnknown code = "outcome_unknown"
	denied         code = "denied"
	unknownKey     code = "unknown_key"
	invalid        code = "invalid"
	notFound       code = "not_found"
)

type key struct {
	ID    string `json:"id"`
	Label string `json:"label"`
}

// span is a stretch of the run's clock.
type span struct{ From, To time.Duration }

func (s span) overlaps(o span) bool  { return s.From <= o.To && o.From <= s.To }
func (s span) covers(o span) bool    { return s.From <= o.From && o.To <= s.To }
func (s span) length() time.Duration { return s.To - s.From }

// call is one request and its answer.
type call struct {
	Kind callKind
	Via  node
	Due  time.Duration // when the job was meant to start
	Time span

	ID      string
	Fresh   bool // the only first send of a new ID
	Key     string
	Message message
	Labels  []string
	Earns   code   // the refusal that a request made bad on purpose deserves
	Flaw    string // the field that such a request has wrong

	Code       code
	Status     int
	Text       string
	Field      string
	RetryAfter bool
	Suggested  string
	Signature  []byte
	GotID      string
	GotKey     string
	GotMessage []byte
	Keys       []key
}

func (c *call) String() string {
	return fmt.Sprintf("%s %s%v via %v at %.3fs took %v: %s %q", c.Kind, c.ID, c.Labels, c.Via,
		c.Time.From.Seconds(), c.Time.length().Round(time.Millisecond), c.Code, c.Text)
}

type faultKind string

const (
	killed   faultKind = "killed"
	paused   faultKind = "paused"
	restored faultKind = "restored" // its span is the stretch of history that the disk lost
	forked   faultKind = "forked"   // a clone ran beside it, or a coordinator served the clones
)

// fault is one thing done to one node.
type fault struct {
	Kind faultKind
	Node node
	Time span
	// AlarmDue means that a peer which stayed up was in a position to notice.
	AlarmDue bool
}

// episode is one entry of the fault deck, from its start until all was well again.
type episode struct {
	Name   string
	Time   span
	Healed time.Duration // when the last node was started or woken
	Load   string        // the machine's load average at its end
	Stuck  string        // what never came right, if anything
}

// alarm is one that status showed.
type alarm struct {
	Kind   string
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
	ID       string
	Nonce    string
	Released bool
}

// record is everything that a run saw. The checks read nothing else.
type record struct {
	Version  int
	Seed     uint64
	Calls    []*call
	Faults   []fault
	Episodes []episode
	Alarms   []alarm
	Deaths   []string // of nodes that nobody killed
	Findings []auditNote
	Shares   []share
}

// recorder gathers a record from many goroutines.
type recorder struct {
	start time.Time
	mu    sync.Mutex
	record
}

func (r *recorder) now() time.Duration { return time.Since(r.start) }

func (r *recorder) edit(change func(*record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

func (r *record) save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	z := gzip.NewWriter(f)
	return errors.Join(json.NewEncoder(z).Encode(r), z.Close(), f.Close())
}

func loadRecord(path string) (*record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	z, err := gzip.NewReader(f)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var r record
	if err := json.NewDecoder(z).Decode(&r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if r.Version != recordVersion {
		return nil, fmt.Errorf("%s is a record of version %d, not %d", path, r.Version, recordVersion)
	}
	return &r, nil
}
