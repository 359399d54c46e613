package jobs_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/testing/known"
)

// site is a gateway's round trips to the store, to the fourth party, and to the second, which decides a vote. Nothing else takes time.
type site struct {
	*world
	store, fourth, second time.Duration
}

func (s site) Swap(_ context.Context, _ string, writes []store.Write) ([]store.Row, error) {
	time.Sleep(s.store)
	return []store.Row{writes[0].Next}, nil
}

func (s site) Show(context.Context) (<-chan struct{}, error) {
	time.Sleep(s.fourth)
	return nil, nil
}

func (s site) Submit(calls []*service.Call) {
	time.AfterFunc(s.fourth+s.second, func() { calls[0].Caller.Answer(calls[0]) })
}

// The sites are the large and the far one of docs/performance.md, with three machines down.
func TestAJobIsInTimeFromEverySite(t *testing.T) {
	const ms = time.Millisecond
	var fault error
	for _, s := range []site{{nil, 0, 70 * ms, 0}, {nil, 70 * ms, 70 * ms, 50 * ms}} {
		synctest.Test(t, func(t *testing.T) {
			s.world = newWorld(t, 0)
			g := jobs.New(s, "ours", s)
			s.want("signed", sign(g)) // after which the client needs no question
			began := time.Now()
			s.want("signed", sign(g))
			took := time.Since(began)
			if most := 2*s.store + 3*s.fourth + s.second; took > most {
				t.Errorf("a job took %v, which is more than its six trips' %v", took, most)
			}
			if took > timing.Promise {
				fault = errors.Join(fault, fmt.Errorf("%v from the store, distance alone makes a job take %v", s.store, took))
			}
		})
	}
	known.Bug(t, "distant-jobs-are-late", fault)
}
