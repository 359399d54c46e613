package client

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/protocol/service"
)

// Code tells a refused caller what to do. Test for one with errors.Is.
type Code string

func (c Code) Error() string { return string(c) }

// The refusal codes.
const (
	// ErrRetry means that the request may or may not have been signed. Send the same ID again.
	ErrRetry = Code(service.Retry)
	// ErrConflict means that the ID is bound to another key or message.
	ErrConflict = Code(service.Conflict)
	// ErrOutcomeUnknown means that nobody can tell any more whether the ID was
	// signed. Send the same message under a new ID.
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
	// longer kept. Sign again, with the same ID, to get it.
	ErrMessageDropped = Code(service.MessageDropped)
	// ErrMessageNeeded means that too few parties vouch for a signature by its ID alone.
	// Ask again with LookupMessage.
	ErrMessageNeeded = Code(service.MessageNeeded)
	// ErrCancelled means that the ID or the job was cancelled, and gives no new signature.
	// Cancel says whether it has given one.
	ErrCancelled = Code(service.Cancelled)
)

var (
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("the client is closed")
	// ErrBadSignature means that a coordinator returned a signature that does not verify.
	ErrBadSignature = errors.New("the coordinator returned an invalid signature")

	errOtherKeys = errors.New("the coordinator returned other keys than those asked for")
)

// Refusal is an explicit no. A coordinator that cannot be reached counts as a
// refusal with ErrRetry.
type Refusal struct {
	Code    Code
	Message string
	Field   string    // with ErrInvalid, the field at fault
	Suggest RequestID // for an ID with no stamp, a stamped one to store and use
	cause   error
}

func (r *Refusal) Error() string { return string(r.Code) + ": " + r.Message }

// Is matches the refusal's code.
func (r *Refusal) Is(target error) bool { return target == r.Code }

// Unwrap returns the local failure behind an ErrRetry, if any.
func (r *Refusal) Unwrap() error { return r.cause }

func refusalOf(r *pb.Refusal) *Refusal {
	return &Refusal{Code: Code(r.Code), Message: r.Message, Field: r.Field, Suggest: RequestID(r.SuggestedRequestId)}
}

func invalid(field string, cause error) *Refusal {
	return &Refusal{Code: ErrInvalid, Field: field, Message: field + ": " + cause.Error()}
}

func retry(address string, cause error) *Refusal {
	return &Refusal{Code: ErrRetry, Message: fmt.Sprintf("%s: %v", address, cause), cause: cause}
}

// explain turns the failure of a gRPC call into a refusal.
func explain(address string, err error) error {
	if err == nil {
		return nil
	}
	s, ok := status.FromError(err)
	if !ok {
		return retry(address, err)
	}
	for _, detail := range s.Details() {
		if r, ok := detail.(*pb.Refusal); ok {
			return refusalOf(r)
		}
	}
	if s.Code() == codes.Unimplemented {
		return retry(address, fmt.Errorf("it lacks this call, so it may be of an earlier release: %s", s.Message()))
	}
	if s.Code() == codes.Unavailable {
		return retry(address, fmt.Errorf("unreachable: %s", s.Message()))
	}
	return retry(address, errors.New(s.Message()))
}

// local is the refusal that a coordinator would give, found without asking.
func local(r *service.Refusal) error {
	if r == nil {
		return nil
	}
	field, _, _ := strings.Cut(r.Message, ": ")
	return &Refusal{Code: Code(r.Code), Message: r.Message, Field: field}
}
