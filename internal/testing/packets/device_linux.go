package packets

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	device = "oncesig0"
	// deviceQueue is long, so that packets are not lost while a thread waits for a core.
	deviceQueue = 20_000
	// atOnce is the most packets read, or written, before turning to the other.
	atOnce = 32
)

// New makes the device and its routes.
func New(cfg Config) (*Network, error) {
	if !isolated() {
		return nil, errors.New("a packet network needs a network namespace of the process's own")
	}
	n := &Network{cfg: cfg, began: time.Now()}
	for range min(max(runtime.NumCPU()/4, 1), 8) {
		queue, err := openQueue()
		if err != nil {
			n.Close()
			return nil, fmt.Errorf("making a TUN device: %w", err)
		}
		n.running.Go(func() { n.carry(queue) })
	}
	// The routes name the algorithm, since a namespace's sysctl takes only those that the host lists.
	if err := configure(fmt.Sprintf(`link set %[1]s mtu %[2]d txqueuelen %[3]d up
		address add %[4]v dev %[1]s
		address add %[5]v dev %[1]s
		route add %[6]d.%[7]d.0.0/16 dev %[1]s src %[4]v congctl %[9]s
		route add %[6]d.%[8]d.0.0/16 dev %[1]s src %[5]v congctl %[9]s`,
		device, cfg.MTU, deviceQueue, NearHost, FarHost, pathsByte, farByte, nearByte, cfg.Congestion)); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func configure(commands string) error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(commands + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("setting up the packet network with ip, from iproute2: %w: %s", err, bytes.TrimSpace(out))
	}
	return nil
}

// routeLoopback lets the device, which only this namespace has, carry packets to and from 127.0.0.1.
func routeLoopback() error {
	return os.WriteFile("/proc/sys/net/ipv4/conf/"+device+"/route_localnet", []byte("1"), 0)
}

// openQueue adds a queue to the device. The kernel keeps each flow on one queue.
func openQueue() (int, error) {
	request, err := unix.NewIfreq(device)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	queue, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, &os.PathError{Op: "open", Path: "/dev/net/tun", Err: err}
	}
	if err := unix.IoctlIfreq(queue, unix.TUNSETIFF, request); err != nil {
		return 0, errors.Join(err, unix.Close(queue))
	}
	return queue, nil
}

// carry serves one queue. It sleeps in the kernel, whose timers are finer than Go's.
func (n *Network) carry(queue int) {
	defer unix.Close(queue)
	// A real network takes no turns with the machine's other work. This thread ends with the goroutine.
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -20) // without the right, Errors shows the delay
	var held line
	room, ready := make([]byte, n.cfg.MTU), []unix.PollFd{{Fd: int32(queue), Events: unix.POLLIN}}
	for !n.closed.Load() {
		wait := unix.NsecToTimespec(held.wait(time.Since(n.began), 50*time.Millisecond).Nanoseconds())
		if events, _ := unix.Ppoll(ready, &wait, nil); events > 0 { // a signal only cuts the wait short
			n.collect(queue, room, &held)
		}
		n.deliver(queue, &held)
	}
}

func (n *Network) collect(queue int, room []byte, held *line) {
	for range atOnce {
		size, err := unix.Read(queue, room)
		if err != nil {
			return
		}
		if d := n.turn(room[:size]); d != nil {
			due, copies := d.admit(time.Since(n.began), size, room[protocolAt] == protocolUDP)
			for range copies {
				held.add(due, room[:size])
			}
		}
	}
}

func (n *Network) deliver(queue int, held *line) {
	var carried int64
	for ; carried < atOnce; carried++ {
		now := time.Since(n.began)
		f := held.take(now)
		if f == nil {
			break
		}
		if now-f.due > Tolerance {
			n.late.Add(1)
		}
		if _, err := unix.Write(queue, f.packet); err != nil {
			n.refused.Add(1)
		}
	}
	n.carried.Add(carried)
}

// Errors returns the totals so far.
func (n *Network) Errors() Errors {
	const sendDrops = 12
	e := Errors{Carried: n.carried.Load(), Late: n.late.Load(), Lost: n.refused.Load()}
	table, _ := os.ReadFile("/proc/self/net/dev") // without it, only the refused are counted
	for row := range strings.Lines(string(table)) {
		if fields := strings.Fields(row); len(fields) > sendDrops && fields[0] == device+":" {
			dropped, _ := strconv.ParseInt(fields[sendDrops], 10, 64)
			e.Lost += dropped
		}
	}
	return e
}
