package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/freeze"
)

// Target is a stored key with all its children or, with a Path, one child.
type Target struct {
	Key  KeyID
	Path string
}

// freezesAtOnce keeps within what a party allows one coordinator.
const freezesAtOnce = 4

// Freeze stops targets signing, for every client and in every cell. The policies must name this
// client as an owner of their group. It returns how many parties could be rolled back without
// undoing that, which is n-t if all are up. After an error some may be frozen, so call it again.
func (c *Client) Freeze(ctx context.Context, group string, targets ...Target) (withstands int, _ error) {
	var nonce freeze.Nonce
	rand.Read(nonce[:])
	var at time.Time // a gateway goes by its own clock, and takes the marks only to see whether a try is late
	if c.cfg.Identity != nil {
		at = time.Now()
	}
	return eachChange(group, targets, func(q freeze.Query) (*pb.FreezeResponse, error) {
		return c.freeze(ctx, q, nonce, at)
	})
}

// Thaw first asks which freezes the targets have, and then ends those and no later one. If a target is frozen again
// meanwhile, it stays so, and the error is [ErrConflict]. Thawing a key does not thaw the paths that were frozen by themselves.
func (c *Client) Thaw(ctx context.Context, group string, targets ...Target) (withstands int, _ error) {
	seen, err := c.statesOf(ctx, group, targets)
	if err != nil {
		return 0, err
	}
	return eachChange(group, targets, func(q freeze.Query) (*pb.FreezeResponse, error) {
		states := make(freeze.States, len(q.Targets))
		for i, t := range q.Targets {
			states[i] = seen[t]
		}
		return unary(ctx, c, func(ctx context.Context, api pb.SignerClient) (*pb.FreezeResponse, error) {
			return c.sendChange(ctx, api, q.Thawing(states))
		})
	})
}

// Frozen reports whether a freeze stops each target: its own or, for a path, its key's. With an
// [Identity] that takes a threshold of parties' signatures, and with a token it is the gateway's word.
func (c *Client) Frozen(ctx context.Context, group string, targets ...Target) ([]bool, error) {
	asked := slices.Clone(targets)
	for _, t := range targets {
		if t.Path != "" {
			asked = append(asked, Target{Key: t.Key})
		}
	}
	seen, err := c.statesOf(ctx, group, asked)
	if err != nil {
		return nil, err
	}
	answers := make([]bool, len(targets))
	for i, t := range targets {
		answers[i] = seen[t.inner()].Frozen() || seen[Target{Key: t.Key}.inner()].Frozen()
	}
	return answers, nil
}

func (c *Client) statesOf(ctx context.Context, group string, targets []Target) (map[freeze.Target]freeze.State, error) {
	var mu sync.Mutex
	seen := map[freeze.Target]freeze.State{}
	return seen, eachQuery(group, targets, func(q freeze.Query) error {
		now, err := unary(ctx, c, func(ctx context.Context, api pb.SignerClient) (*freeze.States, error) {
			now, err := c.freezeStates(ctx, api, q)
			return &now, err
		})
		mu.Lock()
		defer mu.Unlock()
		for i := 0; i < len(q.Targets) && err == nil; i++ {
			seen[q.Targets[i]] = (*now)[i]
		}
		return err
	})
}

func (t Target) inner() freeze.Target {
	return freeze.Target{Key: ident.Key(t.Key), Path: pb.Label(t.Path)}
}

// eachQuery checks all the targets, and then does something with each batch. One that fails stops no other.
func eachQuery(group string, targets []Target, do func(freeze.Query) error) error {
	if len(targets) == 0 {
		return invalid("keys", errors.New("none was given"))
	}
	var distinct []freeze.Target
	seen := make(map[freeze.Target]bool, len(targets))
	for _, given := range targets {
		t := given.inner()
		if no := service.CheckPath(t.Path); given.Path != "" && no != nil {
			return invalid("path", errors.New(no.Message))
		}
		if !seen[t] {
			seen[t] = true
			distinct = append(distinct, t)
		}
	}
	var calls errgroup.Group
	calls.SetLimit(freezesAtOnce)
	for some := range slices.Chunk(distinct, freeze.MaxItems) {
		calls.Go(func() error { return do(freeze.Query{Group: pb.Group(group), Targets: some}) })
	}
	return calls.Wait()
}

func eachChange(group string, targets []Target, change func(freeze.Query) (*pb.FreezeResponse, error)) (int, error) {
	var mu sync.Mutex
	withstands := ident.MaxParties
	err := eachQuery(group, targets, func(q freeze.Query) error {
		reply, err := change(q)
		mu.Lock()
		defer mu.Unlock()
		withstands = min(withstands, int(reply.GetWithstands()))
		return err
	})
	if err != nil {
		return 0, err
	}
	return withstands, nil
}

func (c *Client) freeze(ctx context.Context, q freeze.Query, nonce freeze.Nonce, at time.Time) (*pb.FreezeResponse, error) {
	var now freeze.States
	return unaryInTurn(ctx, c, 0, freezeTry, func(ctx context.Context, api pb.SignerClient) (*pb.FreezeResponse, error) {
		if now == nil {
			read, err := c.freezeStates(ctx, api, q)
			if err != nil {
				return nil, err
			}
			now = read
		}
		reply, err := c.sendChange(ctx, api, q.Freezing(now, nonce, at))
		refusal := line.Explain("", err)
		if !overRateLimit(refusal) { // or reading again could take each request that the limit allows
			now = nil
		}
		if errors.Is(refusal, ErrConflict) {
			return nil, errors.New("the keys were thawed meanwhile") // this try is not late, so another follows
		}
		return reply, err
	})
}

func (c *Client) sendChange(ctx context.Context, api pb.SignerClient, change freeze.Change) (*pb.FreezeResponse, error) {
	request, cover := c.freezeRequest(change.Query, change.Digest)
	for i := range change.Marks {
		request.Keys[i].Mark = change.Marks[i][:]
	}
	call := api.Freeze
	if change.Thaw {
		call = api.Thaw
	}
	reply, err := seeThrough(ctx, call, request, cover)
	if err != nil {
		return nil, err
	}
	return reply, c.cfg.Identity.inner().CheckReceipts(&change, reply.Receipts)
}

// seeThrough repeats a call, as part of one try, while its coordinator is still at work on it. Another would start afresh.
func seeThrough[Reply any](ctx context.Context, call func(context.Context, *pb.FreezeRequest, ...grpc.CallOption) (*Reply, error),
	request *pb.FreezeRequest, cover line.Covering,
) (*Reply, error) {
	for {
		reply, err := call(ctx, request, cover)
		if no, ok := errors.AsType[*Refusal](line.Explain("", err)); !ok || no.Message != service.StillUnderWay {
			return reply, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(minBackoff):
		}
	}
}

func (c *Client) freezeRequest(q freeze.Query, digest func(ident.ClusterID) ident.Digest) (*pb.FreezeRequest, line.Covering) {
	tags, cover := c.cfg.Identity.inner().Approve(digest)
	request := &pb.FreezeRequest{Group: &q.Group, Tags: tags}
	for _, t := range q.Targets {
		target := &pb.FreezeTarget{Key: t.Key.String()}
		if t.Path != "" {
			target.Path = &t.Path
		}
		request.Keys = append(request.Keys, target)
	}
	return request, cover
}

func (c *Client) freezeStates(ctx context.Context, api pb.SignerClient, q freeze.Query) (now freeze.States, _ error) {
	request, cover := c.freezeRequest(q, q.Digest)
	reply, err := seeThrough(ctx, api.GetFreezes, request, cover)
	if err != nil {
		return nil, err
	}
	for _, s := range reply.States {
		if len(s.Mark) == len(freeze.Mark{}) {
			mark := freeze.Mark(s.Mark)
			now = append(now, freeze.State{Mark: mark, Thawed: (!s.Frozen || s.Inherited) && mark != freeze.Mark{}})
		}
	}
	if len(now) != len(q.Targets) {
		return nil, line.ErrOtherKeys
	}
	return now, c.cfg.Identity.inner().CheckStates(&q, now, reply.Vouchers)
}
