package apiserver

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/protocol/service"
)

// verdict is how a refusal code shows in each protocol.
type verdict struct {
	http int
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
	service.NotFound:       {http.StatusNotFound, codes.NotFound},
	service.Cancelled:      {http.StatusGone, codes.FailedPrecondition},
	service.NeverSigned:    {http.StatusGone, codes.FailedPrecondition},
}

// refusal is the only kind of error that the API's methods return.
type refusal struct {
	body *pb.Refusal
	verdict
	closes bool // the connection is not to be used again
}

func (r *refusal) Error() string { return r.body.Code + ": " + r.body.Message }

// GRPCStatus lets gRPC send the refusal.
func (r *refusal) GRPCStatus() *status.Status {
	plain := status.New(r.grpc, r.Error())
	if detailed, err := plain.WithDetails(r.body); err == nil {
		return detailed
	}
	return plain
}

func (r *refusal) is(code service.Code) bool { return r.body.Code == string(code) }

// withHTTP sets a more exact HTTP status than the code's own.
func (r *refusal) withHTTP(status int) *refusal {
	r.http = status
	return r
}

func (r *refusal) andClose() *refusal {
	r.closes = true
	return r
}

// within names the item of a list that an invalid field belongs to.
func (r *refusal) within(item string) *refusal {
	r.body.Field, r.body.Message = item+r.body.Field, item+r.body.Message
	return r
}

func refuse(code service.Code, message string) *refusal {
	// Protobuf cannot carry other text, and messages quote what callers sent.
	message = strings.ToValidUTF8(message, "\ufffd")
	return &refusal{body: &pb.Refusal{Code: string(code), Message: message}, verdict: verdicts[code]}
}

func invalid(field, format string, args ...any) *refusal {
	r := refuse(service.Invalid, field+": "+fmt.Sprintf(format, args...))
	r.body.Field = field
	return r
}

func unauthenticated(message string) *refusal {
	r := refuse(service.Denied, message)
	r.verdict = verdict{http.StatusUnauthorized, codes.Unauthenticated}
	return r
}

// refusalOf turns any error into a refusal. One that is not understood leaves
// the caller free to try again.
func refusalOf(err error) *refusal {
	if r, ok := errors.AsType[*refusal](err); ok {
		return r
	}
	cause, ok := errors.AsType[*service.Refusal](err)
	if !ok {
		return refuse(service.Retry, err.Error())
	}
	r := refuse(cause.Code, cause.Message)
	if field, _, found := strings.Cut(r.body.Message, ": "); found && cause.Code == service.Invalid && !strings.Contains(field, " ") {
		r.body.Field = field
	}
	return r
}
