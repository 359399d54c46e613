// Package service is what a coordinator offers to the public API.
package service

import (
	"context"
	"fmt"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/status"
)

// Code tells a refused caller what to do.
type Code string

// The refusal codes.
const (
	Retry          Code = "retry"           // send the same ID again
	Conflict       Code = "id_conflict"     // the ID is bound to another key or message
	OutcomeUnknown Code = "outcome_unknown" // send the same message under a new ID
	Denied         Code = "denied"
	UnknownKey     Code = "unknown_key"
	Invalid        Code = "invalid"
	NotFound       Code = "not_found"       // a lookup found no signature
	MessageDropped Code = "message_dropped" // a lookup found a signature but not its message; send the request again
)

// Refusal is an explicit no. It may be shared, so nobody changes one.
type Refusal struct {
	Code    Code
	Message string
}

func (r *Refusal) Error() string { return fmt.Sprintf("%s: %s", r.Code, r.Message) }

// Call is one request to sign or to look up. The caller has checked the limits
// and authenticated Client.
type Call struct {
	Client      ident.Client
	ID          ident.RequestID
	Lookup      bool // fill in Key, Path, Message and MessageHash instead of signing
	Key         ident.Key
	Path        string // of Key's child, if that is to sign
	Message     []byte
	MessageHash ident.Digest // SHA-256 of Message
	Tags        ident.Tags
	// Unproven means that the credential may have been replayed. The call then
	// takes a stranger's place in the queue, not Client's.
	Unproven bool

	// Caller is told once, within a second, when Signature or Refusal is set.
	Caller    Caller
	Signature [64]byte
	Refusal   *Refusal
	// Ref is the caller's own, to match the answer with its request.
	Ref uint64
}

// Caller receives answers.
type Caller interface {
	// Answer runs inside a coordinator's step, so it must not block. Jobs of
	// abandoned attempts may still read the call: it must not be changed or reused.
	Answer(call *Call)
}

// Signer is a running coordinator. It is safe for concurrent use.
type Signer interface {
	// Submit starts the calls and returns at once. It does not keep the slice.
	Submit(calls []*Call)
	// Pace says when calls are next passed on to the parties, and how often. Both
	// are zero if calls go at once.
	Pace() (next, period time.Duration)
	// Stamp is the stamp for new request IDs, if one is open. It costs an atomic load.
	Stamp() (ident.Stamp, bool)
	// Ready reports whether a signature would succeed now.
	Ready() bool
	// Status asks every party how it is.
	Status(ctx context.Context) (*status.Cluster, error)
}
