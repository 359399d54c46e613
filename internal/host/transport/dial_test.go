package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// startMute returns the port of a listener that answers no SYN, since its queue is full.
func startMute(t *testing.T, ip [4]byte) (port int) {
	fd := must(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0))
	t.Cleanup(func() { syscall.Close(fd) })
	if syscall.Bind(fd, &syscall.SockaddrInet4{Addr: ip}) != nil || syscall.Listen(fd, 0) != nil {
		t.Skip("loopback has only one address")
	}
	port = must(syscall.Getsockname(fd)).(*syscall.SockaddrInet4).Port
	for {
		conn, err := net.DialTimeout("tcp", fmt.Sprint(net.IP(ip[:]), ":", port), 300*time.Millisecond)
		if err != nil {
			return port
		}
		t.Cleanup(func() { conn.Close() })
	}
}

func TestEveryAddressOfANameIsTried(t *testing.T) {
	const silent, refusing, alive = "127.0.0.2", "127.0.0.3", "127.0.0.4"
	port := startMute(t, [4]byte{127, 0, 0, 2})
	l := must(net.Listen("tcp", fmt.Sprint(alive, ":", port)))
	defer l.Close()
	defer func(was func(context.Context, string) ([]string, error)) { lookUp = was }(lookUp)
	for _, c := range []struct {
		addresses []string
		reached   bool
	}{
		{[]string{silent, alive}, true},
		{[]string{refusing, alive}, true},
		{[]string{silent, refusing, silent, silent, silent, silent, silent, alive}, true},
		{[]string{refusing, silent}, false},
	} {
		lookUp = func(context.Context, string) ([]string, error) { return c.addresses, nil }
		conn, err := ConnectTCP(t.Context(), fmt.Sprint("party.test:", port))
		if (err == nil) != c.reached || err == nil && conn.RemoteAddr().String() != l.Addr().String() {
			t.Errorf("%v: %v", c.addresses, err)
		}
		if err == nil {
			conn.Close()
		}
	}
}

// Each address accepts a connection and drops it, as a forwarder with nothing behind it does.
func TestAnAddressThatIsNotThePartyHidesNoOther(t *testing.T) {
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	defer stop()
	addresses, port := []string{"127.0.0.2", "127.0.0.3"}, 0
	for _, address := range addresses {
		l, err := net.Listen("tcp", fmt.Sprint(address, ":", port))
		if err != nil {
			t.Skip("loopback has only one address")
		}
		defer l.Close()
		port = l.Addr().(*net.TCPAddr).Port
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				if conn.Close(); address == addresses[1] {
					stop()
				}
			}
		}()
	}
	defer func(was func(context.Context, string) ([]string, error)) { lookUp = was }(lookUp)
	lookUp = func(context.Context, string) ([]string, error) { return addresses, nil }
	c := must(fixture.New(rand.Reader, 2, 3, 1, frost.RFC9591))
	n := New(ident.Peer{Coordinator: 1}, must(NewCredentials(c.Coordinators[0])), c.Manifest, slog.New(slog.DiscardHandler))
	if n.keepDialing(ctx, Target{Party: 2, Address: fmt.Sprint("party.test:", port)}); !errors.Is(ctx.Err(), context.Canceled) {
		t.Error("the second address was never tried")
	}
}
