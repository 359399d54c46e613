package main

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"keelway.example/oncesig/client"
)

// retryEvery makes 2% of the bulk requests retries.
const retryEvery = 50

// runBulk adds the peak's kind of load to the jobs: SDK calls on a fixed schedule, with a few keys taking most of them.
func (l *load) runBulk(ctx context.Context) {
	o, rec := l.cluster.options, l.cluster.rec
	l.mu.Lock()
	keys := slices.Clone(l.keys)
	l.mu.Unlock()
	var jobs sync.WaitGroup
	start := rec.now()
	for n := 0; o.sdkRate > 0 && ctx.Err() == nil; n++ {
		due := start + time.Duration(n)*time.Second/time.Duration(o.sdkRate)
		time.Sleep(due - rec.now())
		jobs.Go(func() {
			j := job{load: l, number: n, due: due, lag: rec.now() - due, random: rand.New(rand.NewPCG(o.seed, 1<<62+uint64(n)))}
			j.bulk(keys)
		})
	}
	jobs.Wait()
}

func (j *job) anySDK() *client.Client { return j.sdks[j.random.IntN(len(j.sdks))] }

func (j *job) bulk(keys []key) {
	rank := int(math.Pow(float64(len(keys)+1), j.random.Float64())) // Zipf's law, with exponent 1
	c := call{Kind: signCall, Via: sdk, Due: j.due, Lag: j.lag, Fresh: true, Key: keys[min(rank, len(keys))-1].ID}
	c.Message = message{j.random.Uint64(), 200 + j.random.IntN(101)}
	s, rec := j.anySDK(), j.cluster.rec
	c.Time.From = rec.now()
	id, err := s.NewRequestID(context.Background(), j.cluster.name+"bulk-"+strconv.Itoa(j.number))
	if err != nil {
		c.refuseAs(err)
		c.Time.To = rec.now()
		rec.add(&c)
		return
	}
	c.ID = string(id)
	if j.random.IntN(retryEvery) != 0 {
		j.doWith(s, c)
		return
	}
	j.remember(c)
	each([]func(){
		func() {
			if !j.doWith(s, c).Code.final() {
				j.keep(&j.open, c)
			}
		},
		func() { j.retryBulk(c) },
	}, func(step func()) { step() })
}

// retryBulk repeats c while it may be under way, or an earlier request. One in ten has another message.
func (j *job) retryBulk(c call) {
	if j.random.IntN(2) == 0 {
		time.Sleep(time.Duration(j.random.Int64N(int64(100 * time.Millisecond))))
	} else {
		c, _ = j.earlier()
	}
	c.Via, c.Fresh, c.Due, c.Lag = sdk, false, 0, 0
	if j.random.IntN(10) == 0 {
		c.Message.Seed = j.random.Uint64()
		c.Message.Size = max(c.Message.Size, 32)
	}
	j.doWith(j.anySDK(), c)
}
