package client

import (
	"context"
	"strings"

	"keelway.example/oncesig/internal/caller/line"
)

// WithTraceparent has the calls of [GatewayJobs] carry that header of W3C Trace Context, which
// a gateway logs with a call that is slow. Text that no header could carry is ignored.
func WithTraceparent(ctx context.Context, traceparent string) context.Context {
	if traceparent == "" || len(traceparent) > 512 || strings.ContainsFunc(traceparent, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return ctx
	}
	return context.WithValue(ctx, line.Traceparent{}, traceparent)
}
