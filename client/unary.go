package client

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	pb "keelway.example/oncesig/api/oncesig/v1"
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
	// The client's timeout ends the retries, but does not cut a try short.
	retrying, cancel := bound(ctx, c.cfg.Timeout)
	defer cancel()
	var tried []*link
	var last error
	for backoff := minBackoff; ; {
		change := *c.change.Load()
		if l, health := c.best(tried); health > broken {
			tried = append(tried, l)
			reply, err := try(ctx, l, perTry, call)
			if !errors.Is(err, ErrRetry) {
				return reply, err
			}
			if ctx.Err() == nil || last == nil {
				last = err
			}
			continue
		}
		err := c.trouble()
		if !errors.Is(err, ErrRetry) {
			return nil, err
		}
		if last != nil {
			err = last
		}
		tried, backoff = tried[:0], min(2*backoff, maxBackoff)
		select {
		case <-change:
		case <-time.After(backoff):
		case <-retrying.Done():
		}
		if retrying.Err() != nil {
			return nil, gaveUp(retrying, err)
		}
	}
}

func try[Reply any](ctx context.Context, l *link, timeout time.Duration,
	call func(context.Context, pb.SignerClient) (*Reply, error),
) (*Reply, error) {
	conn, err := l.conn()
	if err != nil {
		return nil, retry(l.url, err)
	}
	ctx, cancel := context.WithTimeout(conn.authorize(ctx), timeout)
	defer cancel()
	reply, err := call(ctx, conn.api)
	return reply, explain(l.url, err)
}

// Status returns one coordinator's account of the cluster, as JSON.
func (c *Client) Status(ctx context.Context) (json.RawMessage, error) {
	reply, err := unary(ctx, c, readTry, func(ctx context.Context, api pb.SignerClient) (*structpb.Struct, error) {
		return api.GetStatus(ctx, &pb.GetStatusRequest{})
	})
	if err != nil {
		return nil, err
	}
	return json.Marshal(reply.AsMap())
}
