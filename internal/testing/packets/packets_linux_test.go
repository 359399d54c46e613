package packets

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func direction(c Conditions) *Direction {
	return &Direction{conditions: c, random: rand.New(rand.NewPCG(1, 1))}
}

func TestSharesOfPackets(t *testing.T) {
	const packets = 200_000
	for _, burst := range []float64{0, 8} {
		d := direction(Conditions{Loss: 0.05, Burst: burst, Reorder: 0.1, ReorderDelay: 1, Duplicate: 0.2})
		var lost, runs, held, twice float64
		for i, last := 0, 1; i < packets; i++ {
			due, copies := d.admit(0, 100, false)
			if copies == 0 {
				lost, runs = lost+1, runs+float64(min(last, 1))
			}
			last, held, twice = copies, held+float64(due), twice+float64(copies/2)
		}
		for name, ratio := range map[string]float64{
			"loss": lost / packets / 0.05, "run": lost / runs / max(burst, 1/0.95), "reorder": held / (packets - lost) / 0.1, "duplicate": twice / (packets - lost) / 0.2,
		} {
			if math.Abs(ratio-1) > 0.1 {
				t.Errorf("burst %v: %s is %.2f times what was set", burst, name, ratio)
			}
		}
		if got := d.Counts(); got != (Counts{Packets: packets, Bytes: 100 * packets, Dropped: int64(lost)}) {
			t.Errorf("counted %+v", got)
		}
	}
}

func TestCapSpacesPacketsAndDropsTheTail(t *testing.T) {
	d := direction(Conditions{Delay: time.Second, Rate: 8e6, Queue: 2500})
	for i, want := range []time.Duration{1001, 1002, 1003, 0, 0} {
		if due, _ := d.admit(0, 1000, true); due != want*time.Millisecond {
			t.Errorf("packet %d is due at %v", i, due)
		}
	}
	if due, _ := d.admit(time.Second, 1000, true); due != 2001*time.Millisecond {
		t.Errorf("an empty queue holds a packet until %v", due)
	}
}

func TestLineKeepsTimeThenOrder(t *testing.T) {
	var l line
	for i, due := range []time.Duration{2, 1, 2, 1, 9, 2} {
		l.add(due, []byte{byte(i)})
	}
	var got []byte
	for f := l.take(2); f != nil; f = l.take(2) {
		got = append(got, f.packet...)
	}
	if !bytes.Equal(got, []byte{1, 3, 0, 2, 5}) || l.wait(2, time.Hour) != 7 {
		t.Fatalf("got %v", got)
	}
}

func TestNothingIsSetUpInTheHostsNamespace(t *testing.T) {
	if n, err := New(Config{MTU: 1500, Congestion: "cubic"}); err == nil {
		n.Close()
		t.Fatal("it made a network")
	}
}

func open(t *testing.T, congestion string) *Path {
	n := must(New(Config{MTU: 1280, Congestion: congestion}))
	t.Cleanup(n.Close)
	return must(n.Path())
}

func TestTCPRepairsWhatThePathLoses(t *testing.T) {
	if !Rerun(t) {
		return
	}
	for _, congestion := range []string{"cubic", "bbr"} {
		t.Run(congestion, func(t *testing.T) {
			path, l := open(t, congestion), must(net.Listen("tcp", FarHost.String()+":9"))
			defer l.Close()
			path.Set(Conditions{Delay: 5 * time.Millisecond})
			began := time.Now()
			near := must(net.Dial("tcp", path.Far.String()+":9"))
			if took := time.Since(began); took < 10*time.Millisecond {
				t.Errorf("the handshake took %v", took)
			}
			far := must(l.Accept())
			defer far.Close()
			if a, b := algorithm(near), algorithm(far); a != congestion || b != congestion {
				t.Errorf("the ends use %q and %q", a, b)
			}
			path.Out.Set(Conditions{Delay: time.Millisecond, Loss: 0.03})
			sent := bytes.Repeat([]byte("packets"), 100_000)
			go func() {
				must(near.Write(sent))
				near.Close()
			}()
			got, out := must(io.ReadAll(far)), path.Out.Counts()
			if !bytes.Equal(got, sent) || out.Dropped == 0 || out.Bytes > 1280*out.Packets || out.Bytes < int64(len(sent)) {
				t.Errorf("%d bytes arrived, in %+v", len(got), out)
			}
		})
	}
}

func TestUDPBothWaysUnlessBlocked(t *testing.T) {
	if !Rerun(t) {
		return
	}
	path := open(t, "cubic")
	near, far := must(net.ListenUDP("udp4", nil)), must(net.ListenUDP("udp4", &net.UDPAddr{Port: 9}))
	pass := func(from, to *net.UDPConn, address netip.AddrPort, size int) netip.AddrPort {
		t.Helper()
		must(from.WriteToUDPAddrPort(make([]byte, size), address))
		got, source, err := to.ReadFromUDPAddrPort(make([]byte, 9000))
		if err != nil || got != size {
			t.Fatalf("got %d bytes of %d, and %v", got, size, err)
		}
		return source
	}
	there := netip.AddrPortFrom(path.Far, 9)
	path.Out.Set(Conditions{BlockUDP: true})
	must(near.WriteToUDPAddrPort([]byte("blocked"), there))
	for path.Out.Counts().Dropped == 0 {
		time.Sleep(time.Millisecond)
	}
	path.Out.Set(Conditions{})
	here := pass(near, far, there, 4000) // in fragments
	if back := pass(far, near, here, 100); here.Addr() != path.Near || back != there || path.Out.Counts().Packets != 5 {
		t.Errorf("the sources are %v and %v, after %+v", here, back, path.Out.Counts())
	}
}

func algorithm(c net.Conn) (name string) {
	tcp, _ := c.(*net.TCPConn)
	_ = must(tcp.SyscallConn()).Control(func(fd uintptr) { // a failure leaves the name empty
		name = must(unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION))
	})
	return name
}
