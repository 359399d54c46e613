package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/caller/line"
)

// jobSpace returns the one that was given, or else learns it. A gateway that
// is silent may be the only one with the right store, so each must answer.
func (g *GatewayJobs) jobSpace(ctx context.Context) (string, error) {
	if space := g.space.Load(); space != nil {
		return *space, nil
	}
	select {
	case g.learning <- struct{}{}:
		defer func() { <-g.learning }()
	case <-ctx.Done():
		return "", line.GaveUp(ctx.Err(), errUnpinned)
	}
	if space := g.space.Load(); space != nil {
		return *space, nil
	}
	spaces := make([]string, len(g.client.cfg.Coordinators))
	asking, ctx := errgroup.WithContext(ctx)
	for i, url := range g.client.cfg.Coordinators {
		asking.Go(func() (err error) {
			spaces[i], err = g.client.awaitJobSpace(ctx, url)
			return err
		})
	}
	switch err := asking.Wait(); {
	case err != nil:
		return "", err
	case slices.Min(spaces) != slices.Max(spaces):
		return "", line.Retry("the gateways", fmt.Errorf("%w: they do not all have the same job store and namespace", ErrWrongJobSpace))
	case spaces[0] == "":
		return "", invalid("job", errors.New("the gateways have no job store; run `oncesig jobs init`, and set [jobs] and namespace in their configuration"))
	}
	g.space.Store(&spaces[0])
	return spaces[0], nil
}

var errUnpinned = errors.New("give the job space, or no job is sent until every gateway has answered")

func (c *Client) awaitJobSpace(ctx context.Context, url string) (string, error) {
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		c.lock()
		closed := c.closed
		c.unlock()
		if closed {
			return "", ErrClosed
		}
		space, err := c.askJobSpace(ctx, url)
		if !errors.Is(err, ErrRetry) {
			return space, err
		}
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
			return "", line.GaveUp(ctx.Err(), line.Retry(errUnpinned.Error(), err))
		}
	}
}

// askJobSpace makes a connection of its own, since the client keeps one to only a few coordinators.
func (c *Client) askJobSpace(ctx context.Context, url string) (string, error) {
	stream, err := line.Connect(ctx, url, line.Config{Access: c.cfg.inner(), Patience: line.DialTimeout, OnAnswers: func(*pb.AnswerBatch) {}})
	if err != nil {
		return "", err
	}
	defer stream.Run() // which hangs up
	defer stream.Close()
	ctx, cancel := context.WithTimeout(ctx, readTry)
	defer cancel()
	reply, err := stream.Conn().API.GetCoordinator(ctx, &pb.GetCoordinatorRequest{}, withToken)
	return reply.GetJobSpace(), line.Explain(url, err)
}
