package links

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestHandshakesComputeInTheOrderOfTheirRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := &turns{free: 1}
		turns.take(9)
		var order []int
		for _, rank := range []int{3, 1, 2, 1} {
			go func() {
				turns.take(rank)
				order = append(order, rank)
				turns.give()
			}()
			synctest.Wait()
		}
		turns.give()
		synctest.Wait()
		if !slices.Equal(order, []int{1, 1, 2, 3}) || turns.free != 1 {
			t.Errorf("they went in the order %v, and left %d turns free", order, turns.free)
		}
	})
}

func TestNothingIsComputedForADialerThatHasGivenUp(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialer, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	h := &handshake{turns: &turns{free: 1}, dialer: accepted}
	_, _ = dialer.Write([]byte("ab"))
	if n, err := h.read(accepted, make([]byte, 1)); n != 1 || h.turns.free != 0 {
		t.Fatalf("it read %d bytes, with %d turns free: %v", n, h.turns.free, err)
	}
	dialer.Close()
	for deadline := time.Now().Add(time.Minute); !hungUp(accepted) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	if _, err := h.read(accepted, make([]byte, 1)); err == nil {
		t.Error("the handshake went on")
	}
}
