package paced

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/nettest"
	"golang.org/x/sys/unix"
)

func pair(period time.Duration) (accepted *socket, dialed net.Conn, err error) {
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, nil, err
	}
	l, err := Listen(tcp, Config{Crew: new(Crew), Pace: func() (_, _ time.Duration) { return period / 2, period }, UserTimeout: 10 * time.Second})
	if err != nil {
		return nil, nil, err
	}
	defer l.Close()
	if dialed, err = net.Dial("tcp", l.Addr().String()); err != nil {
		return nil, nil, err
	}
	c, err := l.Accept()
	accepted, _ = c.(*socket)
	return accepted, dialed, err
}

func TestItIsANetConn(t *testing.T) {
	for mode := range 6 {
		period, hurried, swapped := time.Duration(min(mode/2, 1))*minPeriod, mode/2 == 2, mode%2 == 1
		t.Run(fmt.Sprint(period, hurried, swapped), func(t *testing.T) {
			t.Parallel()
			nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
				accepted, dialed, err := pair(period)
				if err != nil {
					return nil, nil, nil, err
				}
				if hurried {
					accepted.Hurry()
				}
				stop := func() { _, _ = accepted.Close(), dialed.Close() }
				if swapped {
					return dialed, accepted, stop, nil
				}
				return accepted, dialed, stop, nil
			})
		})
	}
}

func TestAnEndThatCameWithTheLastBytesIsSeen(t *testing.T) {
	accepted, dialed, err := pair(minPeriod)
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	_ = accepted.begin()
	fmt.Fprint(dialed, "bye")
	dialed.Close()
	time.Sleep(5 * minPeriod)
	_ = accepted.SetDeadline(time.Now().Add(20 * time.Second))
	if got, err := io.ReadAll(accepted); string(got) != "bye" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
	if millis, err := unix.GetsockoptInt(accepted.fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); millis != 10_000 {
		t.Errorf("its user timeout is %d ms, %v", millis, err)
	}
}

func TestALookComesJustBeforeInputIsNeeded(t *testing.T) {
	const us, period = time.Microsecond, 16 * time.Millisecond
	for next, want := range map[time.Duration]time.Duration{16000: 5500, 10501: 1, 10500: 6000, 4500: 3000, 1501: 1, 1500: 7000, 1: 5501} {
		if got := untilLook(next*us, period, fewFound+1); got != want*us {
			t.Errorf("needed in %v: look in %v, not %v", next*us, got, want*us)
		}
	}
}

func TestTheCrewStartsOnlyOnceABurstsReadersHaveRun(t *testing.T) {
	for _, leaves := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			crew := new(Crew)
			defer crew.Close()
			l := &listener{cfg: Config{Crew: crew}, conns: map[int32]*socket{}}
			c := l.adopt(1, nil)
			outcomes := make(chan bool)
			go func() { _ = c.persist(&c.in, "read", func() bool { return <-outcomes }) }()
			synctest.Wait()
			go l.gather([]unix.EpollEvent{{Events: unix.EPOLLIN, Fd: 1}})
			synctest.Wait()

			var ran atomic.Bool
			crew.Add(func() { ran.Store(true) })
			synctest.Wait()
			if ran.Load() {
				t.Error("the crew started before the reader")
			}
			outcomes <- leaves
			synctest.Wait()
			if !ran.Load() {
				t.Errorf("the crew is still held; the reader has left: %v", leaves)
			}
			if !leaves {
				outcomes <- true
			}
		})
	}
}
