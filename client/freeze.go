package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/freeze"
)

// Target is a stored key with all its children or, with a Path, one child. On [Secp256k1] that covers all
// that lies beneath the child, and the path of a freeze has only indexes.
type Target struct {
	Key  KeyID
	Path string
}

const (
	// freezesAtOnce keeps within what a party allows one coordinator.
	freezesAtOnce = 4
	// fewHalves are sent even after the timeout, so that a few unknown keys stop no other if the refusal does not name them.
	fewHalves = 16
	// freezeTry is how long a coordinator gets to read a batch's states and change them.
	freezeTry = 2*service.FreezePatience + time.Second
)

// Freeze stops targets signing, for every client and in every cell. The policies must name this
// client as an owner of their group. It returns how many parties could be rolled back without
// undoing that, which is n-t if all are up. After an error some may be frozen, so call it again.
func (c *Client) Freeze(ctx context.Context, group string, targets ...Target) (withstands int, _ error) {
	return c.FreezeFor(ctx, "", group, targets...)
}

// FreezeFor is Freeze with a reason: up to 128 bytes of text, which the parties keep, and every client of the group may read.
func (c *Client) FreezeFor(ctx context.Context, reason, group string, targets ...Target) (withstands int, _ error) {
	if no := service.CheckReason(reason); reason != "" && no != nil {
		return 0, invalid("reason", errors.New(no.Message))
	}
	return c.eachChange(ctx, group, targets, func(q freeze.Query) batchTry[pb.FreezeResponse] {
		return inLivingEpochs(c, func(id *line.Identity) batchTry[pb.FreezeResponse] { return freezing(id, q, reason) })
	})
}

// Thaw first asks which freezes the targets have, and then ends those and no later one. If a target is frozen again
// meanwhile, it stays so, and the error is [ErrConflict]. Thawing a key does not thaw the paths that were frozen by themselves.
func (c *Client) Thaw(ctx context.Context, group string, targets ...Target) (withstands int, _ error) {
	seen, err := c.statesOf(ctx, group, targets)
	if err != nil {
		return 0, err
	}
	return c.eachChange(ctx, group, targets, func(q freeze.Query) batchTry[pb.FreezeResponse] {
		states := make(freeze.States, len(q.Targets))
		for i, t := range q.Targets {
			states[i] = seen[t].State
		}
		return func(ctx context.Context, api pb.SignerClient) (*pb.FreezeResponse, error) {
			return sendChange(ctx, api, c.cfg.Identity.inner(), q.Thawing(states))
		}
	})
}

// Frozen reports whether a freeze stops each target: its own or, for a path, one above it. With an
// [Identity] that takes a threshold of parties' signatures, and with a token it is the gateway's word.
func (c *Client) Frozen(ctx context.Context, group string, targets ...Target) ([]bool, error) {
	freezes, err := c.Freezes(ctx, group, targets...)
	var frozen []bool
	for _, f := range freezes {
		frozen = append(frozen, f.Frozen)
	}
	return frozen, err
}

// FreezeState says whether a target is frozen, and why.
type FreezeState struct {
	Frozen bool
	Reason string // if the freeze has one; no party signs for this
}

// Freezes is Frozen, with the reason of the nearest freeze that stops each target.
func (c *Client) Freezes(ctx context.Context, group string, targets ...Target) ([]FreezeState, error) {
	asked := slices.Clone(targets)
	for _, t := range targets {
		for _, above := range freeze.Above(c.cfg.Curve.binding(), t.inner()) {
			asked = append(asked, Target{t.Key, above.Path})
		}
	}
	seen, err := c.statesOf(ctx, group, asked)
	if err != nil {
		return nil, err
	}
	answers := make([]FreezeState, len(targets))
	for i, t := range targets {
		for path := range c.cfg.Curve.binding().Above(t.inner().Path) {
			if s := seen[Target{t.Key, path}.inner()]; s.Frozen() {
				answers[i] = FreezeState{true, s.reason}
			}
		}
	}
	return answers, nil
}

// shown is what a coordinator shows of one target.
type shown struct {
	freeze.State
	reason string
}

func (c *Client) statesOf(ctx context.Context, group string, targets []Target) (map[freeze.Target]shown, error) {
	seen := map[freeze.Target]shown{}
	return seen, eachQuery(ctx, c, group, targets, func(q freeze.Query) batchTry[[]shown] {
		return func(ctx context.Context, api pb.SignerClient) (*[]shown, error) {
			now, _, err := freezeStates(ctx, api, c.cfg.Identity.inner(), q, false)
			return &now, err
		}
	}, func(q freeze.Query, now *[]shown) {
		for i, t := range q.Targets {
			seen[t] = (*now)[i]
		}
	})
}

func (t Target) inner() freeze.Target {
	return freeze.Target{Key: ident.Key(t.Key), Path: pb.Label(t.Path)}
}

// batchTry is one try of a batch, at one coordinator.
type batchTry[Reply any] func(context.Context, pb.SignerClient) (*Reply, error)

// targetBatch is some targets of one call.
type targetBatch struct {
	unaryCall
	targets []freeze.Target
}

// eachQuery checks all the targets, tries each batch until it has a reply, and passes those to take, one at a time.
// Each has a round before any has another, and one that fails stops no other. Each timeout with a reply earns one more.
func eachQuery[Reply any](ctx context.Context, c *Client, group string, targets []Target,
	begin func(freeze.Query) batchTry[Reply], take func(freeze.Query, *Reply),
) error {
	distinct, err := distinctTargets(targets)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var unsent, left []*targetBatch
	replied := false
	add := func(some []freeze.Target) {
		q := freeze.Query{Group: pb.Group(group), Targets: some}
		try := begin(q)
		unsent = append(unsent, &targetBatch{unaryCall{client: c, perTry: freezeTry, missed: misses{}, call: func(ctx context.Context, api pb.SignerClient) error {
			reply, err := try(ctx, api)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				replied = true
				take(q, reply)
			}
			return err
		}}, some})
	}
	for some := range slices.Chunk(distinct, freeze.MaxItems) {
		add(some)
	}
	var final error
	sweep := func(retrying context.Context) (again error) {
		unsent, left = append(unsent, left...), nil
		for len(unsent) > 0 {
			had := unsent
			unsent = nil
			for i, err := range c.roundOfEach(ctx, had) {
				some := had[i].targets
				mixed := slices.ContainsFunc(some, func(t freeze.Target) bool { return t.Key != some[0].Key })
				unknown := errors.Is(err, ErrUnknownKey)
				if unknown && !mixed {
					final = fmt.Errorf("%w: %v", err, some[0].Key)
				} else if !errors.Is(err, ErrRetry) {
					final = cmp.Or(final, err)
				}
				parts, told := service.Apart(some, err)
				if mixed && (unknown || strings.Contains(fmt.Sprint(err), service.LacksKey)) && (told || len(unsent) < fewHalves || !expired(retrying)) {
					add(parts[0])
					add(parts[1])
				} else if errors.Is(err, ErrRetry) {
					left, again = append(left, had[i]), cmp.Or(again, err)
				}
			}
		}
		return again
	}
	for err = c.repeat(ctx, sweep); len(left) > 0 && replied && ctx.Err() == nil; err = c.repeat(ctx, sweep) {
		replied = false
	}
	return cmp.Or(final, err)
}

// roundOfEach keeps only as many batches under way as should end in half of a coordinator's patience.
// More would all be late together on slow parties, at every try (rule 33).
func (c *Client) roundOfEach(ctx context.Context, batches []*targetBatch) []error {
	errs := make([]error, len(batches))
	var calls sync.WaitGroup
	underWay, room := 0, 1
	ended := make(chan int, freezesAtOnce) // with the room that its pace allows
	for i, batch := range batches {
		for ; underWay >= room; underWay-- {
			room = <-ended
		}
		underWay++
		began, sharing := time.Now(), time.Duration(room)
		calls.Go(func() {
			retrying, cancel := bound(ctx, c.cfg.Timeout)
			defer cancel()
			errs[i] = batch.round(ctx, retrying)
			ended <- min(max(int(sharing*service.FreezePatience/2/max(time.Since(began), time.Millisecond)), 1), freezesAtOnce)
		})
	}
	calls.Wait()
	return errs
}

func distinctTargets(targets []Target) (distinct []freeze.Target, _ error) {
	if len(targets) == 0 {
		return nil, invalid("keys", errors.New("none was given"))
	}
	seen := make(map[freeze.Target]bool, len(targets))
	for _, given := range targets {
		t := given.inner()
		if no := service.CheckPath(t.Path); given.Path != "" && no != nil {
			return nil, invalid("path", errors.New(no.Message))
		}
		if !seen[t] {
			seen[t] = true
			distinct = append(distinct, t)
		}
	}
	return distinct, nil
}

func (c *Client) eachChange(ctx context.Context, group string, targets []Target, begin func(freeze.Query) batchTry[pb.FreezeResponse]) (int, error) {
	withstands := ident.MaxParties
	err := eachQuery(ctx, c, group, targets, begin, func(_ freeze.Query, reply *pb.FreezeResponse) {
		withstands = min(withstands, int(reply.Withstands))
	})
	if err != nil {
		return 0, err
	}
	return withstands, nil
}

// inLivingEpochs follows a try that got a retry with one for each earlier epoch that may still sign, since
// that must be stopped even while its successor is down. A gateway does the same for the bearer of a token.
func inLivingEpochs[Reply any](c *Client, begin func(*line.Identity) batchTry[Reply]) batchTry[Reply] {
	id := c.cfg.Identity.inner()
	newest, earlier := begin(id), map[int]batchTry[Reply]{}
	return func(ctx context.Context, api pb.SignerClient) (*Reply, error) {
		reply, err := newest(ctx, api)
		if refusal := line.Explain("", err); !errors.Is(refusal, ErrRetry) || overRateLimit(refusal) {
			return reply, err
		}
		for i, old := range id.Earlier() {
			if earlier[i] == nil {
				earlier[i] = begin(old)
			}
			if reply, no := earlier[i](ctx, api); no == nil {
				return reply, nil
			} else if errors.Is(line.Explain("", no), ErrRetry) && strings.Contains(no.Error(), service.LacksKey) && service.LackingIn(err) == "" {
				err = no
			}
		}
		return reply, err
	}
}

// askAboutKeys is unary for a call that reads keys, in whichever epochs its context allows.
func askAboutKeys[Reply any](ctx context.Context, c *Client, call func(context.Context, pb.SignerClient, *line.Identity) (*Reply, error)) (*Reply, error) {
	begin := func(as *line.Identity) batchTry[Reply] {
		return func(ctx context.Context, api pb.SignerClient) (*Reply, error) { return call(ctx, api, as) }
	}
	if line.IsToFreeze(ctx) {
		return unary(ctx, c, inLivingEpochs(c, begin))
	}
	return unary(ctx, c, begin(c.cfg.Identity.inner()))
}

// freezing keeps each target's new mark for as long as that can win. So all the tries are one freeze, and no late one outlasts its thaw.
func freezing(id *line.Identity, q freeze.Query, reason string) batchTry[pb.FreezeResponse] {
	var planned []freeze.Mark
	mustRead := true
	return func(ctx context.Context, api pb.SignerClient) (*pb.FreezeResponse, error) {
		if mustRead {
			now, next, err := freezeStates(ctx, api, id, q, true)
			if err != nil {
				return nil, err
			}
			for i := range min(len(planned), len(next)) {
				if now[i].Admits(planned[i]) {
					next[i] = planned[i]
				}
			}
			planned = next
		}
		reply, err := sendChange(ctx, api, id, freeze.Change{Query: q, Marks: planned, Reason: reason})
		refusal := line.Explain("", err)
		mustRead = !overRateLimit(refusal) // or reading again could take each request that the limit allows
		if errors.Is(refusal, ErrConflict) {
			return nil, errors.New("the keys were frozen or thawed since they were read") // this try is not late, so another follows
		}
		return reply, err
	}
}

func sendChange(ctx context.Context, api pb.SignerClient, id *line.Identity, change freeze.Change) (*pb.FreezeResponse, error) {
	request, cover := freezeRequest(id, change.Query, change.Digest)
	for i := range change.Marks {
		if change.Thaw || id != nil {
			request.Keys[i].Mark = change.Marks[i][:]
		} else {
			request.Keys[i].NextMark = change.Marks[i][:]
		}
	}
	if change.Reason != "" {
		request.Reason = &change.Reason
	}
	call := api.Freeze
	if change.Thaw {
		call = api.Thaw
	}
	reply, err := call(ctx, request, cover)
	if err != nil {
		return nil, err
	}
	return reply, id.CheckReceipts(&change, reply.Receipts)
}

func freezeRequest(id *line.Identity, q freeze.Query, digest func(ident.ClusterID) ident.Digest) (*pb.FreezeRequest, line.Covering) {
	tags, cover := id.Approve(digest)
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

// freezeStates also gives a fresh mark for each target. With a token those are the gateway's, or none if it is older than they are.
func freezeStates(ctx context.Context, api pb.SignerClient, id *line.Identity, q freeze.Query, toFreeze bool) (all []shown, next []freeze.Mark, _ error) {
	request, cover := freezeRequest(id, q, q.Digest)
	var challenge freeze.Mark
	if toFreeze { // so an earlier epoch may answer
		rand.Read(challenge[:])
		request.Keys[0].NextMark = challenge[:]
	}
	asked := time.Now()
	reply, err := api.GetFreezes(ctx, request, cover)
	if err != nil {
		return nil, nil, err
	}
	var now freeze.States
	for _, s := range reply.States {
		if len(s.Mark) == len(freeze.Mark{}) && (s.Reason == nil || ident.CheckName(*s.Reason) == nil) {
			mark := freeze.Mark(s.Mark)
			now = append(now, freeze.State{Mark: mark, Thawed: (!s.Frozen || s.Inherited) && mark != freeze.Mark{}})
			all = append(all, shown{now[len(now)-1], s.GetReason()})
		}
		if len(s.NextMark) == len(freeze.Mark{}) {
			next = append(next, freeze.Mark(s.NextMark))
		}
	}
	if len(now) != len(q.Targets) || len(next) > len(now) {
		return nil, nil, line.ErrOtherKeys
	}
	if id != nil { // no coordinator may choose what the owner tags
		next = q.Freezing(now, freeze.NewNonce(), id.Now(asked, challenge, reply.Clocks)).Marks
	}
	return all, next, id.CheckStates(&q, now, reply.Vouchers)
}
