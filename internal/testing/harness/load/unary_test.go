package load

import (
	"context"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"keelway.example/oncesig/client"
)

// stuckCaller counts the calls that it has begun, and answers none.
type stuckCaller struct{ begun *atomic.Int32 }

func (c stuckCaller) sign(ctx context.Context, _ *client.Request) (answer, error) {
	c.begun.Add(1)
	<-ctx.Done()
	return answer{}, ctx.Err()
}

func (stuckCaller) stamp(context.Context) (answer, error) { return answer{Stamp: "s"}, nil }
func (stuckCaller) close()                                {}

func TestEverySessionCanHaveACallUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sessions = 3 * callsAtOnce
		c, stuck := new(Client), stuckCaller{new(atomic.Int32)}
		dial := func(context.Context, Coordinator, *url.URL) (caller, error) { return stuck, nil }
		var links []Link
		for range sessions {
			links = append(links, must(c.dialUnary(t.Context(), Coordinator{Session: true}, dial, nil)))
		}
		for _, want := range []int32{sessions, sessions + callsAtOnce} {
			for _, link := range links {
				if err := link.Send(client.Request{}); err != nil {
					t.Fatal(err)
				}
			}
			if synctest.Wait(); stuck.begun.Load() != want {
				t.Errorf("%d calls are under way, not %d", stuck.begun.Load(), want)
			}
		}
		for _, link := range links {
			link.Close()
		}
	})
}
