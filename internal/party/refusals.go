package party

import (
	"log/slog"
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/policy"
)

// explainedPerSecond bounds the log lines for each cause, so that a flood of one hides no other.
const explainedPerSecond = 10

// refusals logs why the policies refused requests, so that an operator can tell afterwards.
type refusals struct {
	log    *slog.Logger
	lately [policy.Frozen + 1]atomic.Int64
}

// Explain logs a refusal, unless there have been too many. It is safe in jobs.
func (r *refusals) Explain(cause policy.Cause, client ident.Client, key ident.Key, id ident.RequestID) {
	if r.lately[cause].Add(1) <= explainedPerSecond {
		r.log.Info("refused a request", "request_id", id.String(), "client", client.String(), "key", key.String(), "cause", cause.String())
	}
}

// nextSecond says how many refusals got no line.
func (r *refusals) nextSecond() {
	for cause := range r.lately {
		if more := r.lately[cause].Swap(0) - explainedPerSecond; more > 0 {
			r.log.Info("refused more requests than are logged", "count", more, "cause", policy.Cause(cause).String())
		}
	}
}
