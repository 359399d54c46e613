package client

import (
	"context"
	"strings"

	"google.golang.org/grpc/metadata"
)

// WithTraceparent has the calls of [GatewayJobs] carry that header of W3C Trace Context. A gateway
// logs it with a call that is slow. Like the gateway, it ignores text that is not of that form.
func WithTraceparent(ctx context.Context, traceparent string) context.Context {
	if traceparent == "" || len(traceparent) > 512 || strings.ContainsFunc(traceparent, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return ctx
	}
	headers, _ := metadata.FromOutgoingContext(ctx)
	headers = headers.Copy()
	headers.Set("traceparent", traceparent)
	return metadata.NewOutgoingContext(ctx, headers)
}
