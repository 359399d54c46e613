//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	random "math/rand/v2"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/client"
)

const (
	dialsAtOnce = 32
	connectFor  = 10 * time.Second
	// patience ends a request that nobody answers.
	patience = 3 * time.Second
	// One signature in verifyEvery is checked; all would take the load's cores.
	verifyEvery = 64
)

type request struct {
	id, key string
	message []byte
}

// session is one caller, with one request at a time. It connects when it has no connection.
type session interface {
	connect(ctx context.Context) error
	sign(ctx context.Context, r request) ([]byte, error)
}

// work reads a job, connects, says so, waits to be told to start, and reports a tally.
func work() error {
	var j job
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	if err := in.Decode(&j); err != nil {
		return err
	}
	stamps, err := client.OpenStream(context.Background(), "https://"+j.Target.Addresses[0], client.StreamConfig{Access: j.Target.access()})
	if err != nil {
		return err
	}
	stamp := stamps.Stamp() // it outlasts a run
	stamps.Close()
	sessions := make([]session, j.Conns)
	connecting, cancel := context.WithTimeout(context.Background(), connectFor)
	defer cancel()
	var dialing errgroup.Group
	dialing.SetLimit(dialsAtOnce)
	for i := range sessions {
		if sessions[i] = newSession(&j, i); sessions[i] == nil {
			return fmt.Errorf("there is no API %q", j.API)
		}
		dialing.Go(func() error { return sessions[i].connect(connecting) })
	}
	_ = dialing.Wait() // a session that was turned away tries again with each request
	if err := out.Encode(struct{}{}); err != nil {
		return err
	}
	if err := in.Decode(new(struct{})); err != nil {
		return err
	}
	t := newTally()
	if j.Nuisance != "" {
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(j.Seconds)*time.Second)
		defer cancel()
		if err := nuisances[j.Nuisance](ctx, &j); err != nil {
			return err
		}
		<-ctx.Done()
	} else {
		load(&j, stamp, sessions, t)
	}
	if err := out.Encode(t); err != nil {
		return err
	}
	_ = in.Decode(new(struct{})) // the connections last until the parent has done
	runtime.KeepAlive(sessions)
	return nil
}

// load gives the sessions their requests in turn, at a steady rate.
func load(j *job, stamp client.Stamp, sessions []session, t *tally) {
	total, prefix := int(j.Rate)*j.Seconds, rand.Text()[:8]
	t.Sent = total
	t.start = time.Now()
	var running sync.WaitGroup
	for first, s := range sessions {
		running.Go(func() {
			for n := first; n < total; n += len(sessions) {
				due := t.start.Add(time.Duration(float64(n) / j.Rate * float64(time.Second)))
				time.Sleep(time.Until(due))
				r := request{string(stamp.ID(fmt.Sprint(prefix, n))), j.Target.Keys[random.IntN(len(j.Target.Keys))], make([]byte, 256)}
				rand.Read(r.message)
				bad := random.Float64() < j.BadShare
				if bad {
					if r.key = j.BadKey; r.key == "" {
						r.key = hex.EncodeToString(r.message[:32])
					}
				}
				ctx, cancel := context.WithDeadline(context.Background(), due.Add(patience))
				signature, err := s.sign(ctx, r)
				cancel()
				switch key, _ := hex.DecodeString(r.key); {
				case bad && err != nil:
					t.mu.Lock()
					t.Sent--
					t.mu.Unlock()
				case err != nil:
					t.note(due, cause(err))
				case bad || n%verifyEvery == 0 && !ed25519.Verify(key, r.message, signature):
					t.note(due, "WRONG")
				default:
					t.note(due, "")
				}
			}
		})
	}
	running.Wait()
}
