package jobs

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/node/jobs/gather"
	"keelway.example/oncesig/internal/protocol/service"
)

// The store knows nothing of policies. So an answer that comes from the store alone needs the parties'
// word that the client may read the key's signatures (rule 16). That word is never cached: it comes from
// a question that was put after the call arrived, so a revocation holds from the moment that it is done.

const (
	questionsAtOnce = 4
	questionGap     = 10 * time.Millisecond
	readersBacklog  = 16 << 10
)

// mayRead returns a refusal for each key whose signatures the client may not see now, and nil for the others.
func (g *Gateway) mayRead(ctx context.Context, keys []service.GetKey) []*service.Refusal {
	return g.consult(ctx, &g.readers, keys)
}

// maySign also refuses what is frozen (rule 36).
func (g *Gateway) maySign(ctx context.Context, keys []service.GetKey) []*service.Refusal {
	return g.consult(ctx, &g.signers, keys)
}

// questions gathers keys to ask the parties about.
type questions = gather.Queue[service.GetKey, *service.Refusal]

// finder asks about up to service.MaxReadable of them.
type finder func(context.Context, service.FindKeys) ([]service.Finding, error)

func newQuestions(find finder) questions {
	return questions{
		Serve:  func(keys []service.GetKey) ([]*service.Refusal, error) { return askAbout(keys, find) },
		Rounds: questionsAtOnce, Batch: service.MaxReadable, Gap: questionGap, Backlog: readersBacklog, Stall: answerWithin,
	}
}

func (g *Gateway) consult(ctx context.Context, queue *questions, keys []service.GetKey) []*service.Refusal {
	asked := time.Now()
	refusals, err := queue.Do(ctx, "", keys)
	if err != nil {
		refusals = slices.Repeat([]*service.Refusal{unanswered(err)}, len(keys))
	}
	for _, no := range refusals {
		g.standing.note(asked, no)
	}
	return refusals
}

// isListed refuses a client that the policies do not list.
func (g *Gateway) isListed(ctx context.Context) *service.Refusal {
	if _, err := g.readers.Do(ctx, "", nil); err != nil {
		return unanswered(err)
	}
	return nil
}

func unanswered(err error) *service.Refusal {
	if no, ok := errors.AsType[*service.Refusal](err); ok {
		return no
	}
	return &service.Refusal{Code: service.Retry, Message: "the parties have not yet said whether this client may see the job"}
}

func askAbout(keys []service.GetKey, find finder) ([]*service.Refusal, error) {
	ctx, cancel := context.WithTimeout(context.Background(), answerWithin)
	defer cancel()
	var distinct []service.GetKey
	places := map[service.GetKey]int{}
	for _, key := range keys {
		if _, listed := places[key]; !listed {
			places[key] = len(distinct)
			distinct = append(distinct, key)
		}
	}
	findings := make([]service.Finding, len(distinct))
	var asking errgroup.Group
	// With no key, one question still shows whether the client is listed.
	for start := 0; start < max(len(distinct), 1); start += service.MaxReadable {
		some := distinct[start:min(start+service.MaxReadable, len(distinct))]
		asking.Go(func() error {
			answers, err := find(ctx, service.FindKeys{Readable: some})
			copy(findings[start:], answers)
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	refusals := make([]*service.Refusal, len(keys))
	for i, key := range keys {
		refusals[i] = findings[places[key]].Refusal
	}
	return refusals, nil
}
