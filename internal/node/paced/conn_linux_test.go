package paced

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"
)

const patience = 20 * time.Second

// eachSocket runs a test on the listener's kind of socket, and on the kind for any connection.
func eachSocket(t *testing.T, test func(*testing.T, Socket, net.Conn, *Crew)) {
	for _, name := range []string{"own", "plain"} {
		t.Run(name, func(t *testing.T) {
			accepted, dialed, err := pair(minPeriod)
			if err != nil {
				t.Fatal(err)
			}
			crew := new(Crew)
			defer func() { _, _ = accepted.Close(), dialed.Close(); crew.Close() }()
			socket, peer := Socket(accepted), dialed
			if name == "plain" {
				socket, peer = SocketOf(dialed), accepted
			}
			_ = peer.SetDeadline(time.Now().Add(patience))
			test(t, socket, peer, crew)
		})
	}
}

// Each byte is answered by 64, so the output fills the kernel's buffers many times over.
func TestStepsLoseNothingAndKeepItsOrder(t *testing.T) {
	eachSocket(t, func(t *testing.T, socket Socket, peer net.Conn, crew *Crew) {
		var c *Conn
		buffer, steps := make([]byte, 1000), 0
		echo := func() {
			n, err := c.Read(buffer)
			for _, b := range buffer[:n] {
				_, _ = c.Write(bytes.Repeat([]byte{b}, 64))
			}
			if err == nil {
				c.Wake()
			} else if !errors.Is(err, ErrDrained) {
				_ = c.Close()
			}
		}
		c = NewConn(socket, crew, patience, func() time.Time {
			if steps++; steps%7 == 0 {
				c.Aside(echo)
			} else {
				echo()
			}
			return time.Time{}
		})
		c.Start()
		sent := make([]byte, 128<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
		go func() { _, _ = peer.Write(sent) }()
		time.Sleep(100 * time.Millisecond) // for the output to back up
		got := make([]byte, 64*len(sent))
		if _, err := io.ReadFull(peer, got); err != nil {
			t.Fatal(err)
		}
		for i, b := range got {
			if b != sent[i/64] {
				t.Fatalf("byte %d is wrong", i)
			}
		}
	})
}

func TestOutputThatIsNotTakenClosesTheSocket(t *testing.T) {
	eachSocket(t, func(t *testing.T, socket Socket, _ net.Conn, crew *Crew) {
		var c *Conn
		ended := make(chan error, 1)
		c = NewConn(socket, crew, time.Millisecond, func() time.Time {
			_, err := c.Read(make([]byte, 1))
			if !errors.Is(err, ErrDrained) {
				select {
				case ended <- err:
				default:
				}
			}
			return time.Time{}
		})
		_, _ = c.Write(make([]byte, 32<<20))
		c.Start()
		if err := <-ended; !errors.Is(err, net.ErrClosed) {
			t.Errorf("got %v", err)
		}
	})
}

func TestEveryPostRunsAndNoTwoOverlap(t *testing.T) {
	eachSocket(t, func(t *testing.T, socket Socket, _ net.Conn, crew *Crew) {
		const posters, each = 8, 2000
		c := NewConn(socket, crew, patience, func() time.Time { return time.Time{} })
		c.Start()
		var posting sync.WaitGroup
		count, done := 0, make(chan struct{})
		for range posters {
			posting.Go(func() {
				for range each {
					c.Post(func() {
						if count++; count == posters*each {
							close(done)
						}
					})
				}
			})
		}
		posting.Wait()
		select {
		case <-done:
		case <-time.After(patience):
			t.Error("some were lost")
		}
	})
}

func TestAStepComesByTheTimeThatTheLastAskedFor(t *testing.T) {
	eachSocket(t, func(_ *testing.T, socket Socket, _ net.Conn, crew *Crew) {
		var c *Conn
		waits, done := []time.Duration{time.Hour, time.Millisecond, 2 * time.Millisecond}, make(chan struct{})
		finish := sync.OnceFunc(func() { close(done) })
		c = NewConn(socket, crew, patience, func() time.Time {
			if len(waits) == 0 {
				finish()
				return time.Time{}
			}
			wait := waits[0]
			if waits = waits[1:]; wait == time.Hour {
				c.Wake()
			}
			return time.Now().Add(wait)
		})
		c.Start()
		<-done
	})
}

func TestASocketIsGoneOnlyOnceNothingIsLeft(t *testing.T) {
	accepted, dialed, err := pair(0)
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	_, _ = io.WriteString(dialed, "ab")
	_ = dialed.Close()
	for _, left := range []string{"ab", "b"} {
		if accepted.Gone() {
			t.Errorf("gone with %q left", left)
		}
		_, _ = accepted.Read(make([]byte, 1))
	}
	for !accepted.Gone() {
		time.Sleep(time.Millisecond)
	}
}

func TestASlowTaskDoesNotHoldTheQueueUp(*testing.T) {
	var crew Crew
	defer crew.Close()
	release := make(chan struct{})
	crew.Add(func() { <-release })
	time.Sleep(2 * hireAfter)
	crew.Add(func() { close(release) })
	<-release
}

func TestATurnIsDueFromBeforeItsWaitForTheCrew(t *testing.T) {
	eachSocket(t, func(t *testing.T, socket Socket, _ net.Conn, crew *Crew) {
		var c *Conn
		due, began := make(chan time.Time, 1), time.Now()
		c = NewConn(socket, crew, patience, func() time.Time {
			select {
			case due <- c.Due():
			default:
			}
			return time.Time{}
		})
		crew.hold(true)
		c.Start()
		queued := time.Now()
		crew.hold(false)
		if at := <-due; at.Before(began) || at.After(queued) {
			t.Errorf("it was queued by %v, and is due at %v", queued, at)
		}
	})
}
