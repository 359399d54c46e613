package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/trust/credential"
)

// How long one coordinator gets for a unary call.
const (
	readTry   = 5 * time.Second
	createTry = time.Minute
)

// unary makes a call that is safe to repeat, at one coordinator after another,
// until it has a reply or a final refusal. Each try may take up to perTry.
func unary[Reply any](ctx context.Context, c *Client, perTry time.Duration,
	call func(context.Context, pb.SignerClient) (*Reply, error),
) (*Reply, error) {
	return unaryInTurn(ctx, c, 0, perTry, call)
}

// inTurn is the best link at turn 0. Later turns go round those that are healthy.
func (c *Client) inTurn(turn int) (*link, health) {
	sound := slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool { h, _ := l.health(); return h != healthy })
	if len(sound) == 0 || turn%len(sound) == 0 {
		return c.best(nil)
	}
	return sound[turn%len(sound)], healthy
}

// unaryInTurn is unary for one of a series of large calls.
func unaryInTurn[Reply any](ctx context.Context, c *Client, turn int, perTry time.Duration,
	call func(context.Context, pb.SignerClient) (*Reply, error),
) (reply *Reply, _ error) {
	var last error
	round := func() error {
		var tried []*link
		for l, health := c.inTurn(turn); health > broken; l, health = c.best(tried) {
			tried = append(tried, l)
			err := c.try(ctx, l, perTry, func(ctx context.Context, api pb.SignerClient) (err error) {
				reply, err = call(ctx, api)
				return err
			})
			if !errors.Is(err, ErrRetry) {
				return err
			}
			l.refuse()
			if last == nil || !expired(ctx) && !errors.Is(err, errAbandoned) {
				last = err
			}
		}
		if err := c.trouble(); last == nil || !errors.Is(err, ErrRetry) {
			return err
		}
		return last
	}
	change := *c.change.Load()
	err := round()
	// The timeout starts now and cuts no try short, since making keys is slow.
	retrying, cancel := bound(ctx, c.cfg.Timeout)
	defer cancel()
	for backoff := minBackoff; errors.Is(err, ErrRetry); backoff = min(2*backoff, maxBackoff) {
		select {
		case <-change:
		case <-time.After(backoff):
		case <-retrying.Done():
		}
		if retrying.Err() != nil {
			return nil, gaveUp(retrying, err)
		}
		change = *c.change.Load()
		err = round()
	}
	return reply, err
}

// errAbandoned says less than any refusal, so it replaces none.
var errAbandoned = errors.New("the coordinator fell silent")

// try makes one call, and abandons it if the coordinator falls silent while another answers.
func (c *Client) try(ctx context.Context, l *link, timeout time.Duration, call func(context.Context, pb.SignerClient) error) error {
	if err := c.cfg.Identity.stopped(); err != nil {
		return err
	}
	l.calls.Add(1)
	defer l.calls.Add(-1)
	conn, err := l.conn()
	if err != nil {
		return retry(l.url, err)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	go func() {
		ticker := time.NewTicker(c.cfg.Failover / 4)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			if l.ping(0); l.state.Load().silent {
				if _, other := c.best([]*link{l}); other > silent {
					abandon(errAbandoned)
				}
			}
		}
	}()
	err = explain(l.url, call(ctx, conn.api))
	if errors.Is(err, ErrRetry) && errors.Is(context.Cause(ctx), errAbandoned) {
		return retry(l.url, errAbandoned)
	}
	if refusal, _ := errors.AsType[*Refusal](err); outdated(refusal) {
		return cmp.Or(conn.follow(ctx), err)
	}
	return err
}

// Status returns one coordinator's account of the cluster, as JSON.
func (c *Client) Status(ctx context.Context) (json.RawMessage, error) {
	reply, err := unary(ctx, c, readTry, func(ctx context.Context, api pb.SignerClient) (*structpb.Struct, error) {
		return api.GetStatus(ctx, &pb.GetStatusRequest{}, covering{subject: credential.GetStatus})
	})
	if err != nil {
		return nil, err
	}
	return json.Marshal(reply.AsMap())
}
