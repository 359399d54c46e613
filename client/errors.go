package client

import (
	"errors"
	"strings"

	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/protocol/service"
)

// Code tells a refused caller what to do. It is a string and an error: test for one with errors.Is.
type Code = line.Code

// The refusal codes.
const (
	// ErrRetry means that the request may or may not have been signed. Send the same ID again.
	ErrRetry = Code(service.Retry)
	// ErrConflict means that the ID is bound to another key or message, or that a later freeze overtook a thaw.
	ErrConflict = Code(service.Conflict)
	// ErrOutcomeUnknown means that every party has forgotten the ID, so nobody can tell
	// any more whether it was signed. Send the same message under a new ID.
	ErrOutcomeUnknown = Code(service.OutcomeUnknown)
	// ErrDenied means that the token, the client key or the policy forbids the request.
	ErrDenied = Code(service.Denied)
	// ErrUnknownKey means that the cluster has no such key.
	ErrUnknownKey = Code(service.UnknownKey)
	// ErrInvalid means that the request is malformed. Refusal.Field says where.
	ErrInvalid = Code(service.Invalid)
	// ErrNotFound means that a lookup found no signature.
	ErrNotFound = Code(service.NotFound)
	// ErrMessageDropped means that a lookup found a signature whose message is no
	// longer kept. Ask again with LookupMessage.
	ErrMessageDropped = Code(service.MessageDropped)
	// ErrMessageNeeded means that too few parties vouch for a signature by its ID alone.
	// Ask again with LookupMessage.
	ErrMessageNeeded = Code(service.MessageNeeded)
	// ErrCancelled means that the ID or job was cancelled, and gives no signature.
	ErrCancelled = Code(service.Cancelled)
	// ErrWrongJobSpace comes together with ErrRetry, when the last gateway tried has another job store or namespace.
	// With no job space given, it says that the gateways differ.
	ErrWrongJobSpace = Code(service.WrongJobSpace)
)

var (
	// ErrClosed means that Close was called.
	ErrClosed = line.ErrClosed
	// ErrInDoubt comes only together with ErrRetry. The parties in reach can neither sign the ID
	// nor show that it has no signature, and that may last as long as a party is away. Go on with
	// the same ID for as long as you care to wait. Then cancel it, and unless that gives a
	// signature, sign the same message under a new ID. SignJob does so by itself.
	ErrInDoubt = line.ErrInDoubt
	// ErrUnfinished means that a job which was looked up has been begun, has no signature, and gets none until
	// somebody signs or cancels it. It comes together with ErrDenied while the key is frozen, and otherwise with ErrRetry.
	ErrUnfinished = line.ErrUnfinished
	// ErrBadSignature means that a coordinator returned a signature that does not verify.
	ErrBadSignature = errors.New("the coordinator returned an invalid signature")
)

// Refusal is an explicit no. A coordinator that cannot be reached counts as a refusal
// with ErrRetry, and Unwrap then gives the local failure. Its fields are:
//
//	Code       Code
//	Message    string
//	Field      string    // with ErrInvalid, the field at fault
//	Suggest    RequestID // for an ID with no stamp, a stamped one to store and use
//	InDoubt    bool      // it matches ErrInDoubt
//	Unheard    []int     // with InDoubt, the parties whose word is missing
//	Unfinished bool      // it matches ErrUnfinished
type Refusal = line.Refusal

func invalid(field string, cause error) *Refusal {
	return &Refusal{Code: ErrInvalid, Field: field, Message: field + ": " + cause.Error()}
}

// local is the refusal that a coordinator would give, found without asking.
func local(r *service.Refusal) error {
	if r == nil {
		return nil
	}
	field, _, _ := strings.Cut(r.Message, ": ")
	return &Refusal{Code: Code(r.Code), Message: r.Message, Field: field}
}
