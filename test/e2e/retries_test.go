package e2e

import (
	"bytes"
	"errors"
	"sync"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func TestOneIDGivesOneSignatureThroughAnyCoordinator(t *testing.T) {
	c := start(t, testcluster.Options{})
	first, second := c.Client(c.Coordinators[0]), c.Client(c.Coordinators[1])
	key, message := c.Keys[0].ID, []byte("pay")
	signed := map[client.RequestID][]byte{}
	for range 50 {
		id := c.newID(first)
		var a, b []byte
		var errA, errB error
		var both sync.WaitGroup
		both.Go(func() { a, errA = first.Sign(t.Context(), id, key, message) })
		both.Go(func() { b, errB = second.Sign(t.Context(), id, key, message) })
		both.Wait()
		c.Must(errors.Join(errA, errB))
		if signed[id] = a; !bytes.Equal(a, b) {
			t.Fatalf("%s got two signatures at once", id)
		}
	}
	check := func(when string) {
		for id, want := range signed {
			if got, err := second.Sign(t.Context(), id, key, message); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("%s, %s: got %x, %v; want %x", when, id, got, err, want)
			}
			if _, err := second.Sign(t.Context(), id, key, []byte("steal")); !errors.Is(err, client.ErrConflict) {
				t.Fatalf("%s, %s with another message: %v", when, id, err)
			}
		}
	}
	check("later")
	c.Restart(c.Coordinators...)
	check("after both coordinators were killed")
}

func TestRetryFinishesWhatAKilledCoordinatorBegan(t *testing.T) {
	c := start(t, testcluster.Options{})
	doomed, other := c.Coordinators[0], c.Client(c.Coordinators[1])
	for round := range 5 {
		ids, replies := make([]client.RequestID, 40), make([]reply, 40)
		var calls sync.WaitGroup
		for i := range ids {
			ids[i] = c.newID(other)
			calls.Go(func() {
				time.Sleep(time.Duration(i) * 500 * time.Microsecond)
				replies[i] = c.post(doomed, ids[i], "pay")
			})
		}
		time.Sleep(time.Duration(4+3*round) * time.Millisecond)
		c.Kill(doomed)
		calls.Wait()
		for i, id := range ids {
			calls.Go(func() {
				got, err := other.Sign(t.Context(), id, c.Keys[0].ID, []byte("pay"))
				if before := replies[i].Signature; err != nil || before != nil && !bytes.Equal(got, before) {
					t.Errorf("%s: got %x, %v after %x", id, got, err, before)
				}
			})
		}
		calls.Wait()
		c.Start(doomed)
		c.AwaitReady(doomed)
	}
}
