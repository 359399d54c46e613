package rawconn

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func pair(t testing.TB) (*Conn, *Conn) {
	t.Helper()
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	tcp, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	near, err := Wrap(tcp)
	far, acceptErr := Listener{l}.Accept()
	if err := errors.Join(err, acceptErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(near.Close(), far.Close()) })
	return near, far.(*Conn)
}

func TestMoreThanTheKernelHoldsArrivesWhole(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	taken, err := near.Offer(sent)
	if err != nil || taken == 0 || taken == len(sent) {
		t.Fatalf("Offer took %d bytes with no reader: %v", taken, err)
	}
	written := make(chan error)
	go func() {
		_, err := near.Write(sent[taken:])
		written <- errors.Join(err, near.CloseWrite())
	}()
	got, err := io.ReadAll(far)
	if err := errors.Join(err, <-written); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("got %d of %d bytes: %v", len(got), len(sent), err)
	}
}

func TestADeadlineEndsARead(t *testing.T) {
	near, _ := pair(t)
	if err := near.SetReadDeadline(time.Now().Add(time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	if n, err := near.Read(make([]byte, 1)); n != 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("got %d, %v", n, err)
	}
}

// BenchmarkEcho is the CPU that both ends spend on an exchange, when the process has slept since the last.
func BenchmarkEcho(b *testing.B) {
	cpuTime := func() int64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	for name, use := range map[string]func(*Conn) net.Conn{
		"raw":   func(c *Conn) net.Conn { return c },
		"plain": func(c *Conn) net.Conn { return c.TCPConn },
	} {
		b.Run(name, func(b *testing.B) {
			x, y := pair(b)
			near, far, message := use(x), use(y), make([]byte, 200)
			go io.Copy(struct{ io.Writer }{far}, struct{ io.Reader }{far}) //nolint:errcheck // it ends when closed
			before := cpuTime()
			for b.Loop() {
				time.Sleep(time.Millisecond)
				_, err := near.Write(message)
				if _, readErr := io.ReadFull(near, message); errors.Join(err, readErr) != nil {
					b.Fatal(err, readErr)
				}
			}
			b.ReportMetric(float64(cpuTime()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}
