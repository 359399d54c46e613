package line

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

// The codes that this package gives or looks for.
const (
	ErrRetry   = Code(service.Retry)
	errDenied  = Code(service.Denied)
	errInvalid = Code(service.Invalid)
)

var (
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("the client is closed")
	// ErrInDoubt matches a refusal that has InDoubt set.
	ErrInDoubt = errors.New("the request ID is in doubt")
	// ErrUnfinished matches a refusal that has Unfinished set.
	ErrUnfinished = errors.New("the job is unfinished")
	// ErrEnded means that the coordinator ended a stream in good order.
	ErrEnded = errors.New("it has ended the stream")
	// ErrOtherKeys means that a coordinator's answer is not to the question.
	ErrOtherKeys = errors.New("the coordinator returned other keys than those asked for")
)

// RequestID is <stamp>.<name>.
type RequestID string

// Name is the part of the ID that its maker chose.
func (id RequestID) Name() string {
	_, name, _ := strings.Cut(string(id), ".")
	return name
}

// Refusal is an explicit no. A coordinator that cannot be reached counts as a
// refusal with ErrRetry.
type Refusal struct {
	Code    Code
	Message string
	Field   string    // with ErrInvalid, the field at fault
	Suggest RequestID // for an ID with no stamp, a stamped one to store and use
	// InDoubt goes only with ErrRetry. The parties in reach can neither sign the ID nor show that it has no signature.
	InDoubt bool
	Unheard []int // with InDoubt, the parties whose word is missing
	// Unfinished is for a job's lookup. The job gets no outcome until somebody signs or cancels it.
	Unfinished bool
	cause      error
}

func (r *Refusal) Error() string { return string(r.Code) + ": " + r.Message }

// Is matches the refusal's code, ErrInDoubt and ErrUnfinished.
func (r *Refusal) Is(target error) bool {
	return target == r.Code || target == ErrInDoubt && r.InDoubt || target == ErrUnfinished && r.Unfinished
}

// Unwrap returns the local failure behind an ErrRetry, if any.
func (r *Refusal) Unwrap() error { return r.cause }

// RefusalOf reads a coordinator's refusal.
func RefusalOf(r *pb.Refusal) *Refusal {
	refusal := &Refusal{Code: Code(r.Code), Message: r.Message, Field: r.Field, Suggest: RequestID(r.SuggestedRequestId), Unfinished: r.Unfinished}
	if refusal.Code == ErrRetry && r.InDoubt {
		refusal.InDoubt = true
		for _, party := range r.Unheard {
			refusal.Unheard = append(refusal.Unheard, int(party))
		}
	}
	return refusal
}

// Retry is the refusal for a failure that was found on this side.
func Retry(address string, cause error) *Refusal {
	return &Refusal{Code: ErrRetry, Message: fmt.Sprintf("%s: %v", address, cause), cause: cause}
}

// Explain turns the failure of a gRPC call into a refusal.
func Explain(address string, err error) error {
	if err == nil {
		return nil
	}
	s, ok := status.FromError(err)
	if !ok {
		return Retry(address, err)
	}
	for _, detail := range s.Details() {
		if r, ok := detail.(*pb.Refusal); ok {
			return RefusalOf(r)
		}
	}
	if s.Code() == codes.Unimplemented {
		return Retry(address, fmt.Errorf("it lacks this call, so it may be of an earlier release: %s", s.Message()))
	}
	if s.Code() == codes.Unavailable {
		return Retry(address, fmt.Errorf("unreachable: %s", s.Message()))
	}
	return Retry(address, errors.New(s.Message()))
}

// GaveUp is the error of a call whose time is up: the last refusal, which
// also matches why, the context's error.
func GaveUp(why, last error) error {
	r := Refusal{Code: ErrRetry, Message: last.Error(), cause: errors.Join(why, last)}
	if refusal, ok := errors.AsType[*Refusal](last); ok && refusal.Code == ErrRetry {
		r.Message = refusal.Message
		r.InDoubt = refusal.InDoubt
		r.Unheard = refusal.Unheard
	}
	return &r
}
