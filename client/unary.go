package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/caller"
	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/trust/credential"
)

// How long one coordinator gets for a unary call.
const (
	readTry   = 5 * time.Second
	createTry = time.Minute
)

// The pauses between the rounds of a unary call.
const minBackoff, maxBackoff = 10 * time.Millisecond, 250 * time.Millisecond

// unary makes a call that is safe to repeat, at one coordinator after another, until it has a reply or
// a final refusal. Once the timeout has passed, it ends with the next refusal.
func unary[Reply any](ctx context.Context, c *Client, call func(context.Context, pb.SignerClient) (*Reply, error)) (*Reply, error) {
	return unaryInTurn(ctx, c, 0, readTry, call)
}

// unaryRequest is unary for a call about a request ID, which ends at the timeout as Sign does. When parties
// are cut apart, only a coordinator that hands out the ID's stamp may reach its seats. While there is one,
// no other's outcome_unknown is final. It calls onDoubt, if set, when a coordinator first says that the ID is in doubt.
func unaryRequest[Reply any](ctx context.Context, c *Client, id RequestID, onDoubt func(),
	call func(context.Context, pb.SignerClient) (*Reply, error),
) (*Reply, error) {
	ctx, cancel := bound(ctx, c.cfg.Timeout)
	defer cancel()
	doubt := doubt{onFirst: onDoubt}
	reply, err := unary(ctx, c, func(ctx context.Context, api pb.SignerClient) (*Reply, error) {
		reply, err := call(ctx, api)
		refusal := line.Explain("", err)
		doubt.note(refusal)
		cancelled, _ := any(reply).(*pb.CancelResponse)
		if cancelled.GetOutcome() == pb.OutcomeUnknown || errors.Is(refusal, ErrOutcomeUnknown) {
			if sources := c.handingOut(id); len(sources) > 0 && !slices.Contains(sources, api) {
				return nil, errors.New("it cannot tell the outcome, and the coordinator that hands out the ID's stamp has yet to say")
			}
		}
		return reply, err
	})
	return reply, doubt.explain(err)
}

// handingOut lists the coordinators that answer, and whose current stamp is an ID's.
func (c *Client) handingOut(id RequestID) (sources []pb.SignerClient) {
	c.lock()
	defer c.unlock()
	stamp, _, _ := strings.Cut(string(id), ".")
	for i := range c.cfg.Coordinators {
		if l := c.machine.Link(i); l.Grade > caller.Silent {
			if stream := lineOf(l.Conn).stream; strings.EqualFold(stream.News().Stamp, stamp) {
				sources = append(sources, stream.Conn().API)
			}
		}
	}
	return sources
}

// order lists the coordinators that are connected, best first, with a signal for when that
// may have changed. Later turns begin at later ones of those that are sound.
func (c *Client) order(turn int) (links []int, change <-chan struct{}) {
	c.lock()
	defer c.unlock()
	sound := 0
	for grade := caller.Sound; grade > caller.Down && !c.closed; grade-- {
		for i := range c.cfg.Coordinators {
			if c.machine.Link(i).Grade == grade {
				links = append(links, i)
			}
		}
		if grade == caller.Sound {
			sound = len(links)
		}
	}
	if sound > 0 {
		links[0], links[turn%sound] = links[turn%sound], links[0]
	}
	return links, c.change
}

// unaryInTurn is unary for one of a series of large calls. Each try may take up to perTry.
func unaryInTurn[Reply any](ctx context.Context, c *Client, turn int, perTry time.Duration,
	call func(context.Context, pb.SignerClient) (*Reply, error),
) (reply *Reply, err error) {
	u := &unaryCall{client: c, turn: turn, perTry: perTry, missed: misses{}}
	u.call = func(ctx context.Context, api pb.SignerClient) (err error) {
		reply, err = call(ctx, api)
		return err
	}
	// Making keys is so slow that its first round does not count.
	if perTry == createTry {
		if err = u.round(ctx, ctx); !errors.Is(err, ErrRetry) {
			return reply, err
		}
	}
	err = c.repeat(ctx, func(retrying context.Context) error { return u.round(ctx, retrying) })
	return reply, err
}

// repeat has rounds until one gives no ErrRetry. The timeout cuts none short.
func (c *Client) repeat(ctx context.Context, round func(retrying context.Context) error) error {
	retrying, cancel := bound(ctx, c.cfg.Timeout)
	defer cancel()
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		_, change := c.order(0)
		err := round(retrying)
		if !errors.Is(err, ErrRetry) {
			return err
		}
		select {
		case <-change:
		case <-time.After(backoff):
		case <-retrying.Done():
		}
		if retrying.Err() != nil {
			return line.GaveUp(retrying.Err(), err)
		}
	}
}

// unaryCall is one call's way through the coordinators.
type unaryCall struct {
	client *Client
	turn   int
	perTry time.Duration
	call   func(context.Context, pb.SignerClient) error
	missed misses
	last   error // the retry that says most
}

// round tries each coordinator that is connected. Once it doubts a refusal, it tries all that it can reach,
// and leaves none for a short silence, since the one that seems better has already refused.
func (u *unaryCall) round(ctx, retrying context.Context) error {
	c, doubting := u.client, false
	// The order is taken afresh for each try, since a coordinator may connect during the last.
	for tried := []int(nil); ; {
		links, _ := c.order(u.turn)
		if doubting {
			links, _ = c.jobOrder()
		}
		untried := slices.IndexFunc(links, func(link int) bool { return !slices.Contains(tried, link) })
		if untried < 0 {
			break
		}
		link := links[untried]
		if tried = append(tried, link); doubting {
			c.open(retrying, link)
		}
		err := c.try(ctx, link, u.perTry, doubting, u.call)
		if u.missed[link] = err; c.doubts(link, err) {
			tried = slices.DeleteFunc(tried, func(left int) bool { return !doubting && errors.Is(u.missed[left], errAbandoned) })
			doubting = true
			continue
		}
		if !errors.Is(err, ErrRetry) {
			return err
		}
		if u.last == nil || !expired(ctx) && !errors.Is(err, errAbandoned) {
			u.last = err
		}
		if u.perTry != createTry && expired(retrying) && !errors.Is(u.last, errAbandoned) {
			return u.last
		}
	}
	if err := u.missed.refusal(nil); doubting && err != nil {
		return err
	}
	if err := c.troubleNow(); u.last == nil || !errors.Is(err, ErrRetry) {
		return err
	}
	return u.last
}

// doubts takes the end of a try, and reports whether it is a refusal that other gateways must confirm.
func (c *Client) doubts(link int, err error) bool {
	now := c.lock()
	defer c.unlock()
	if err == nil {
		c.machine.Served(now, link)
	}
	return c.cfg.Identity == nil && doubtful(err) && !c.machine.Trusts(link)
}

func (c *Client) troubleNow() error {
	c.lock()
	defer c.unlock()
	return c.trouble()
}

// errAbandoned says less than any refusal, so it replaces none.
var errAbandoned = errors.New("the coordinator fell silent")

// holding makes one call of so many bytes, and has the machine watch its link meanwhile.
func (c *Client) holding(ctx context.Context, link, size int, call func(*line.Conn) error) (err error) {
	if err := c.cfg.Identity.inner().Stopped(); err != nil {
		return err
	}
	url := c.cfg.Coordinators[link]
	c.machine.Hold(c.lock(), link, size)
	held := c.machine.Link(link).Conn
	c.unlock()
	defer func() {
		c.machine.Unhold(c.lock(), link, size, errors.Is(err, ErrRetry))
		c.unlock()
	}()
	if held == nil {
		return line.Retry(url, errAbandoned)
	}
	conn := lineOf(held).stream.Conn()
	if err = call(conn); errors.Is(err, ErrWrongCurve) {
		return err
	}
	err = line.Explain(url, err)
	if refusal, _ := errors.AsType[*Refusal](err); line.Outdated(refusal) {
		return cmp.Or(conn.Follow(ctx), err)
	}
	return err
}

// try makes one call, and abandons it if the coordinator falls silent while another answers.
func (c *Client) try(ctx context.Context, link int, timeout time.Duration, patient bool, call func(context.Context, pb.SignerClient) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	return c.holding(ctx, link, 0, func(conn *line.Conn) error {
		if !patient {
			go c.watchTry(ctx, link, conn, abandon)
		}
		err := call(ctx, conn.API)
		if errors.Is(line.Explain("", err), ErrRetry) && errors.Is(context.Cause(ctx), errAbandoned) {
			return errAbandoned
		}
		return err
	})
}

func (c *Client) watchTry(ctx context.Context, link int, conn *line.Conn, abandon context.CancelCauseFunc) {
	for ctx.Err() == nil {
		var again <-chan time.Time
		left, change := c.outdone(link)
		if quiet := conn.Quiet(); left && quiet >= c.cfg.Failover {
			abandon(errAbandoned)
		} else if left { // it only seems silent, since its heartbeats wait behind a reply
			again = time.After(c.cfg.Failover - quiet)
		}
		select {
		case <-ctx.Done():
		case <-change:
		case <-again:
		}
	}
}

// outdone reports whether a coordinator is silent while another is not.
func (c *Client) outdone(link int) (yes bool, change <-chan struct{}) {
	c.lock()
	defer c.unlock()
	for i := range c.cfg.Coordinators {
		yes = yes || c.machine.Link(i).Grade > caller.Silent
	}
	return yes && c.machine.Link(link).Grade == caller.Silent, c.change
}

// Status returns one coordinator's account of the cluster, as JSON.
func (c *Client) Status(ctx context.Context) (json.RawMessage, error) {
	reply, err := unary(ctx, c, func(ctx context.Context, api pb.SignerClient) (*structpb.Struct, error) {
		return api.GetStatus(ctx, &pb.GetStatusRequest{}, line.Covering{Subject: credential.GetStatus})
	})
	if err != nil {
		return nil, err
	}
	return json.Marshal(reply.AsMap())
}
