// Package service is what a coordinator offers to the public API.
package service

import (
	"context"
	"fmt"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Code tells a refused caller what to do.
type Code string

// The refusal codes.
const (
	Retry          Code = "retry"           // send the same ID again
	Conflict       Code = "id_conflict"     // the ID is bound to another key or message
	OutcomeUnknown Code = "outcome_unknown" // no party has a seat or a result; send the same message under a new ID
	Denied         Code = "denied"
	UnknownKey     Code = "unknown_key"
	Invalid        Code = "invalid"
	NotFound       Code = "not_found"       // a lookup found no signature
	MessageDropped Code = "message_dropped" // a lookup found a signature but not its message; send the request again
	MessageNeeded  Code = "message_needed"  // too few parties can vouch for a result by its ID alone; look it up with key and message
	Cancelled      Code = "cancelled"       // the answer to a request after a cancel: the ID has no signature, and never will
	NeverSigned    Code = "never_signed"    // the answer to a cancel: the ID has no signature, and never will
	WrongJobSpace  Code = "wrong_job_space" // the gateway has another job store or namespace than the caller's
)

// Refusal is an explicit no. It may be shared, so nobody changes one.
type Refusal struct {
	Code    Code
	Message string
	// InDoubt goes only with Retry. The parties in reach can neither sign the ID nor show that
	// it has no signature, and that may last as long as a party is away (rule 31).
	InDoubt bool
	// Unheard goes with InDoubt. It is the parties whose word is missing, and may be empty.
	Unheard ident.PartySet
	// OfKey goes with InDoubt. The doubt is whether the key exists, so another ID would fare no better.
	OfKey bool
	// Absent goes with Retry. It is the parties without which no key can be made, and that are out of reach.
	Absent ident.PartySet
	// Overloaded goes with Retry. The cell has no room, so fewer calls would fare better.
	Overloaded bool
	// Unfinished is for a job's lookup. The job has no outcome, and gets none until somebody signs or cancels it.
	Unfinished bool
}

func (r *Refusal) Error() string { return fmt.Sprintf("%s: %s", r.Code, r.Message) }

// Op is what a call asks for. Only Sign can make a signature.
type Op uint8

// The operations.
const (
	Sign   Op = iota
	Lookup    // fills in Key, Path, Message and MessageHash from what the ID yielded
	Match     // a lookup that brings key and message, so that one stored result will do
	Cancel    // ends with the signature, NeverSigned or OutcomeUnknown (rule 13)
)

// MaxSending bounds the round that a caller can ask for.
const MaxSending = 255

// Call is one request about one ID. The caller has checked the limits
// and authenticated Client.
type Call struct {
	Client      ident.Client
	ID          ident.RequestID
	Op          Op
	Key         ident.Key
	Path        string // of Key's child, if that is to sign
	Message     []byte
	MessageHash ident.Digest // SHA-256 of Message
	Tags        ident.Tags
	Approval    *ident.Tags // the approver's, if there is one (rule 28)
	// Sending counts the times that its caller says it has sent it, up to MaxSending, and may be zero.
	// From 2, the caller has given up waiting for another coordinator, whose ballot need not be waited for.
	Sending uint32
	// Unproven means that the credential may have been replayed. The call then
	// takes a stranger's place in the queue, not Client's.
	Unproven bool
	// Stranger means that the parties are not known to have served the caller, so its refusals raise no alert.
	Stranger bool
	// Newcomer means that its stream has had no answer yet, so that its caller may have just lost another coordinator.
	Newcomer bool
	// Limited means that it is a job's, and has passed its gateway's limit. To refuse it would waste its row.
	Limited bool
	// Arrived, unless zero, is when it came in. Its deadline counts from then.
	Arrived time.Time

	// Caller is told once, within a second, when Signature or Refusal is set. Two parties have synced a signature by then (rule 30).
	Caller Caller
	// Keeper may be nil.
	Keeper    Keeper
	Signature [64]byte
	Refusal   *Refusal
	// Hint, if set, is the signature's R and key as eighths, for a batch check (rule 18).
	Hint *wire.Points
	// Times is where its time went, from Arrived to the answer.
	Times Times
	// Ref is the caller's own, to match the answer with its request.
	Ref uint64
}

// Caller receives answers. Callers are compared, so it should be a pointer.
type Caller interface {
	// Answer runs inside a coordinator's step, so it must not block. Jobs of
	// abandoned attempts may still read the call: it must not be changed or reused.
	Answer(call *Call)
}

// Keeper is a caller that holds on to a signature until t parties have it.
type Keeper interface {
	// Stored follows the answer, inside a step too, unless they do not say so within two seconds.
	Stored(call *Call)
}

// Outlook is how a coordinator is doing.
type Outlook struct {
	// Expected is what a new request will likely take here, or zero if none can be signed.
	Expected time.Duration
	// Floor is about what distance, losses and slow disks make it take, however few there are.
	Floor time.Duration
	// Behind means that this coordinator cannot keep the promise, while its cell could.
	Behind bool
	// Shaken means that parties have just failed, which holds up every coordinator's answers.
	Shaken bool
	// Isolated means that it has just stopped hearing enough of them, so that Expected has leapt.
	Isolated bool
}

// Signer is a running coordinator. It is safe for concurrent use.
type Signer interface {
	// Submit starts the calls and returns at once. It does not keep the slice.
	Submit(calls []*Call)
	// Flush returns once all that is owed to the parties has been sent, or ctx ends.
	Flush(ctx context.Context)
	// Outlook costs an atomic load.
	Outlook() Outlook
	// Pace says when calls are next passed on to the parties, and how often. Both
	// are zero if calls go at once.
	Pace() (next, period time.Duration)
	// Stamps is those that are open for new request IDs. It costs a few atomic loads.
	Stamps() Stamps
	// Ready reports whether a signature would succeed now.
	Ready() bool
	// Outage is how long a cell has been unable to sign through this coordinator, or zero if it can.
	Outage(cell ident.Cell) time.Duration
	// Status asks every party how it is.
	Status(ctx context.Context) (*status.Cluster, error)
}

// ToFreezeHeader says in a gRPC call's metadata that a key is read only to be frozen. So an earlier epoch may show it.
const ToFreezeHeader = "oncesig-to-freeze"
