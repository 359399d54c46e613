package loop

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

type counter struct{ rounds atomic.Int64 }

func (c *counter) Settle()   { c.rounds.Add(1) }
func (*counter) Spare() bool { return false }

func start(t *testing.T) (*Loop, *counter) {
	l, c := New(), new(counter)
	l.Start(c)
	t.Cleanup(l.Close)
	return l, c
}

func await(t *testing.T, c <-chan struct{}) {
	select {
	case <-c:
	case <-time.After(20 * time.Second):
		t.Error("it never happened")
	}
}

// Nothing else wakes the loop, so one lost Set would hang this.
func TestAlarmsSetFromManyGoroutinesAllRingAndNoneEarly(t *testing.T) {
	l, _ := start(t)
	var all sync.WaitGroup
	for seed := range uint64(4) {
		all.Go(func() {
			rung, random := make(chan struct{}, 1), rand.New(rand.NewPCG(seed, 0))
			a := l.NewAlarm(func() { rung <- struct{}{} })
			for i := 0; i < 500 && !t.Failed(); i++ {
				at := l.Clock() + time.Duration(random.IntN(300)-50)*time.Microsecond
				a.Set(at + time.Hour)
				a.Set(at)
				if await(t, rung); l.Clock() < at {
					t.Error("it rang early")
				}
			}
		})
	}
	all.Wait()
}

// watch returns a function that sends one datagram, and a channel that is told of each.
func watch(t *testing.T, l *Loop) (send func(), got chan struct{}) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0)
	got = make(chan struct{}, 1000)
	if err == nil {
		err = l.Watch(pair[0], func() bool {
			_, err := unix.Read(pair[0], make([]byte, 1))
			if err == nil {
				got <- struct{}{}
			}
			return err == nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close(); unix.Close(pair[0]); unix.Close(pair[1]) })
	return func() { _, _ = unix.Write(pair[1], []byte{1}) }, got
}

func TestEveryDatagramIsReadAndThenTheLoopSleeps(t *testing.T) {
	l, c := start(t)
	send, got := watch(t, l)
	for range 25 {
		send()
		await(t, got)
	}
	for before, tries := int64(-1), 0; before != c.rounds.Load(); tries++ {
		if before = c.rounds.Load(); tries == 100 {
			t.Fatal("it keeps waking")
		}
		time.Sleep(50 * time.Millisecond)
	}
}
