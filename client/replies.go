package client

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/status"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

var errOtherRequest = errors.New("its reply is not about this request")

// subject is what a unary call is about: a job or a request ID, and a key unless that is to be looked up.
type subject struct{ job, requestID, key string }

// naming is a reply or a refusal.
type naming interface {
	GetJob() string
	GetRequestId() string
}

// A job's reply also has the request ID that its gateway chose.
func (s subject) namedBy(n naming) bool {
	return n.GetJob() == s.job && (s.job != "" || n.GetRequestId() == s.requestID)
}

// check returns a call's error, or errOtherRequest if its reply or refusal is not to be believed (rule 34).
func (s subject) check(reply interface {
	naming
	GetKey() string
}, err error,
) error {
	if err == nil && (!s.namedBy(reply) || s.key != "" && reply.GetKey() != s.key) {
		return errOtherRequest
	}
	for _, detail := range status.Convert(err).Details() {
		if no, ok := detail.(*pb.Refusal); ok && !s.namedBy(no) && !s.mayGoUnnamed(no) {
			return fmt.Errorf("%w, so it is another's, or from a release that lacks this call", errOtherRequest)
		}
	}
	return err
}

// mayGoUnnamed is true of the refusals that a coordinator gives before it has read a request. The SDK
// has checked a job's name, so only a gateway that cannot read jobs calls one invalid without naming it.
func (s subject) mayGoUnnamed(no *pb.Refusal) bool {
	code := Code(no.Code)
	return subject{}.namedBy(no) && (code == ErrRetry || code == ErrDenied || code == ErrInvalid && s.job == "")
}
