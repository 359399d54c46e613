package jobs

import (
	"context"
	"errors"
	"slices"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
)

// consult asks the parties what the client may do with some keys now. Unless they say that it may use
// some group, it returns why not, which is then each key's refusal too.
func (g *Gateway) consult(ctx context.Context, keys ...service.GetKey) ([]service.Finding, *service.Refusal) {
	asked := time.Now()
	found, err := g.rights.Ask(ctx, keys...)
	no := refusalOf(err, "the parties have not yet said whether this client may see the job")
	if no != nil {
		found = slices.Repeat([]service.Finding{{Refusal: no}}, len(keys))
	}
	g.standing.note(asked, no)
	return found, no
}

// refusalOf is the parties' own refusal, or else a retry that says what was awaited.
func refusalOf(err error, awaited string) *service.Refusal {
	if no, ok := errors.AsType[*service.Refusal](err); ok || err == nil {
		return no
	}
	return &service.Refusal{Code: service.Retry, Message: awaited}
}
