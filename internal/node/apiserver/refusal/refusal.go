// Package refusal is how the public API says no, in each protocol.
package refusal

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// verdict is how a refusal code shows in each protocol.
type verdict struct {
	HTTP int
	grpc codes.Code
}

var verdicts = map[service.Code]verdict{
	service.Retry:          {http.StatusServiceUnavailable, codes.Unavailable},
	service.Conflict:       {http.StatusConflict, codes.AlreadyExists},
	service.OutcomeUnknown: {http.StatusGone, codes.FailedPrecondition},
	service.Denied:         {http.StatusForbidden, codes.PermissionDenied},
	service.UnknownKey:     {http.StatusNotFound, codes.NotFound},
	service.Invalid:        {http.StatusBadRequest, codes.InvalidArgument},
	service.MessageDropped: {http.StatusGone, codes.FailedPrecondition},
	service.MessageNeeded:  {http.StatusGone, codes.FailedPrecondition},
	service.NotFound:       {http.StatusNotFound, codes.NotFound},
	service.Cancelled:      {http.StatusGone, codes.FailedPrecondition},
	service.WrongJobSpace:  {http.StatusConflict, codes.FailedPrecondition},
	service.NeverSigned:    {http.StatusGone, codes.FailedPrecondition},
}

// Refusal is the only kind of error that the API's methods return.
type Refusal struct {
	Body *pb.Refusal
	verdict
	Closes bool // the connection is not to be used again
}

func (r *Refusal) Error() string { return r.Body.Code + ": " + r.Body.Message }

// GRPCStatus lets gRPC send the refusal.
func (r *Refusal) GRPCStatus() *status.Status {
	plain := status.New(r.grpc, r.Error())
	if detailed, err := plain.WithDetails(r.Body); err == nil {
		return detailed
	}
	return plain
}

// Has reports whether the refusal has a code.
func (r *Refusal) Has(code service.Code) bool { return r.Body.Code == string(code) }

// WithHTTP sets a more exact HTTP status than the code's own.
func (r *Refusal) WithHTTP(status int) *Refusal {
	r.HTTP = status
	return r
}

// AndClose has the connection closed after the refusal.
func (r *Refusal) AndClose() *Refusal {
	r.Closes = true
	return r
}

// Within names the item of a list that an invalid field belongs to.
func (r *Refusal) Within(item string) *Refusal {
	r.Body.Field, r.Body.Message = item+r.Body.Field, item+r.Body.Message
	return r
}

// New returns a refusal, with the statuses of its code.
func New(code service.Code, message string) *Refusal {
	// Protobuf cannot carry other text, and messages quote what callers sent.
	message = strings.ToValidUTF8(message, "\ufffd")
	return &Refusal{Body: &pb.Refusal{Code: string(code), Message: message}, verdict: verdicts[code]}
}

// Invalid refuses a request for what is in one of its fields.
func Invalid(field, format string, args ...any) *Refusal {
	r := New(service.Invalid, field+": "+fmt.Sprintf(format, args...))
	r.Body.Field = field
	return r
}

// Unauthenticated refuses a caller that has not shown who it is.
func Unauthenticated(message string) *Refusal {
	r := New(service.Denied, message)
	r.verdict = verdict{http.StatusUnauthorized, codes.Unauthenticated}
	return r
}

// Of turns any error into a refusal. One that is not understood leaves
// the caller free to try again.
func Of(err error) *Refusal {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r
	}
	cause, ok := errors.AsType[*service.Refusal](err)
	if !ok {
		return New(service.Retry, err.Error())
	}
	r := New(cause.Code, cause.Message)
	r.Body.InDoubt = cause.InDoubt
	r.Body.Unfinished = cause.Unfinished
	for party := range cause.Unheard.All() {
		r.Body.Unheard = append(r.Body.Unheard, uint32(party))
	}
	for party := range cause.Absent.All() {
		r.Body.Absent = append(r.Body.Absent, uint32(party))
	}
	if field, _, found := strings.Cut(r.Body.Message, ": "); found && cause.Code == service.Invalid && !strings.Contains(field, " ") {
		r.Body.Field = field
	}
	return r
}

// Cause is the refusal as a coordinator would give it.
func (r *Refusal) Cause() error {
	cause := &service.Refusal{Code: service.Code(r.Body.Code), Message: r.Body.Message, InDoubt: r.Body.InDoubt}
	for _, party := range r.Body.Unheard {
		cause.Unheard = cause.Unheard.With(ident.Party(party))
	}
	return cause
}

// Clip shortens text that a caller chose.
func Clip(text string) string {
	return cmp.Or(strings.ToValidUTF8(text[:min(len(text), 120)], ""), `""`)
}

// TooMany refuses a list.
func TooMany(list string) *Refusal {
	return Invalid(list, "too many; a list has at most %d", pb.MaxBatchCalls)
}
