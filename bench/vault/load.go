package main

import (
	"crypto/ed25519"
	crand "crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A call that has waited giveUp for a connection is not sent, and counts as never answered.
const (
	giveUp = time.Second
	never  = time.Hour
)

// load is open-loop: calls are due at random, whatever the replies do.
type load struct {
	server      *server
	keys        []ed25519.PublicKey
	rate, batch int
}

type result struct {
	rate, cpu float64
	p50, p99  string
}

var errInvalid = errors.New("a signature is invalid")

func (l *load) run() (result, error) {
	n := int(float64(l.rate) * duration.Seconds())
	type call struct {
		number int
		due    time.Time
	}
	calls, waits := make(chan call, n), make([]time.Duration, n)
	var workers sync.WaitGroup
	var signed, invalid atomic.Int64
	for range connections {
		workers.Go(func() {
			for c := range calls {
				if waits[c.number] = never; time.Since(c.due) > giveUp {
					continue
				}
				switch at, err := l.call(); {
				case err == nil:
					waits[c.number] = at.Sub(c.due)
					signed.Add(int64(l.batch))
				case errors.Is(err, errInvalid):
					invalid.Add(1)
				}
			}
		})
	}
	start, cpu := time.Now(), l.server.cpu()
	for i, due := 0, start; i < n; i++ {
		due = due.Add(time.Duration(rand.ExpFloat64() / float64(l.rate) * float64(time.Second)))
		time.Sleep(time.Until(due))
		calls <- call{i, due}
	}
	close(calls)
	workers.Wait()
	if invalid.Load() > 0 {
		return result{}, errInvalid
	}
	slices.Sort(waits)
	count := float64(signed.Load())
	return result{count / time.Since(start).Seconds(), float64((l.server.cpu() - cpu).Microseconds()) / count, show(waits[n/2]), show(waits[n*99/100])}, nil
}

func show(wait time.Duration) string {
	if wait == never {
		return "unanswered"
	}
	return fmt.Sprintf("%.1f ms", wait.Seconds()*1000)
}

// call returns when its reply came.
func (l *load) call() (time.Time, error) {
	key := int(math.Pow(float64(len(l.keys)+1), rand.Float64())) - 1
	messages, inputs := make([][]byte, l.batch), make([]string, l.batch)
	for i := range messages {
		messages[i] = make([]byte, *size)
		crand.Read(messages[i])
		inputs[i] = `{"input":"` + base64.StdEncoding.EncodeToString(messages[i]) + `"}`
	}
	type one struct{ Signature, Error string }
	var reply struct {
		Data struct {
			one
			Batch []one `json:"batch_results"`
		}
	}
	body := inputs[0]
	if l.batch > 1 {
		body = `{"batch_input":[` + strings.Join(inputs, ",") + `]}`
	}
	err := post(l.server, fmt.Sprint("transit/sign/k", key), body, &reply)
	at, results := time.Now(), append(reply.Data.Batch, reply.Data.one)
	for i := 0; err == nil && i < l.batch; i++ {
		signature, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(results[i].Signature, "vault:v1:"))
		if results[i].Error != "" {
			err = errors.New(results[i].Error)
		} else if !ed25519.Verify(l.keys[key], messages[i], signature) {
			err = errInvalid
		}
	}
	return at, err
}
