package rig

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// Ports are taken from below the range that the kernel gives to outgoing
// connections, so that a node finds its own still free when it restarts.
const firstPort, lastPort = 26000, 27999

const scratchPrefix = "oncesig-harness-run-"

// Scratch is one run's directory and loopback ports.
type Scratch struct {
	Dir  string
	keep bool

	mu    sync.Mutex
	next  int
	spare []string
	holds []io.Closer
}

// NewScratch uses keepIn, which it leaves behind, or else a temporary directory.
func NewScratch(keepIn string) (s *Scratch, err error) {
	s = &Scratch{keep: keepIn != "", next: firstPort}
	if s.keep {
		if s.Dir, err = filepath.Abs(keepIn); err != nil {
			return nil, err
		}
		return s, os.Mkdir(s.Dir, 0o700)
	}
	sweep()
	if s.Dir, err = os.MkdirTemp("", scratchPrefix); err != nil {
		return nil, err
	}
	held, err := lock(s.Dir)
	s.holds = append(s.holds, held)
	return s, err
}

// ReuseScratch uses a directory that an earlier run may have left, and leaves it behind.
func ReuseScratch(dir string) (*Scratch, error) {
	dir, err := filepath.Abs(dir)
	if err := errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	held, err := lock(dir)
	if err != nil {
		return nil, fmt.Errorf("another run is using %s: %w", dir, err)
	}
	return &Scratch{Dir: dir, keep: true, next: firstPort, holds: []io.Closer{held}}, nil
}

func lock(dir string) (*os.File, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// sweep removes the directories of runs that were killed before they could.
func sweep() {
	dirs, _ := filepath.Glob(filepath.Join(os.TempDir(), scratchPrefix+"*"))
	for _, dir := range dirs {
		if info, err := os.Lstat(dir); err != nil || !info.IsDir() || time.Since(info.ModTime()) < time.Minute {
			continue // a new one may not be locked yet
		}
		if held, err := lock(dir); err == nil {
			os.RemoveAll(dir)
			held.Close()
		}
	}
}

// Address returns a free loopback address. A socket that is named after it
// keeps other runs off it while its node is down.
func (s *Scratch) Address() (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.spare) > 0 {
		address := s.spare[0]
		s.spare = s.spare[1:]
		return address, nil
	}
	for ; s.next <= lastPort; s.next++ {
		address := fmt.Sprintf("127.0.0.1:%d", s.next)
		hold, err := net.Listen("unix", "@"+scratchPrefix+address)
		if err != nil {
			continue
		}
		tcp, udp, err := ListenBoth(address)
		if err != nil {
			hold.Close()
			continue
		}
		s.holds = append(s.holds, hold)
		return address, errors.Join(tcp.Close(), udp.Close())
	}
	return "", fmt.Errorf("no free loopback port from %d to %d", firstPort, lastPort)
}

// Release lets Address return these again.
func (s *Scratch) Release(addresses ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spare = append(s.spare, addresses...)
}

// Close gives everything back.
func (s *Scratch) Close() (err error) {
	if !s.keep {
		err = os.RemoveAll(s.Dir)
	}
	for _, hold := range s.holds {
		err = errors.Join(err, hold.Close())
	}
	return err
}

// ListenBoth opens the TCP and the UDP port of one number, as a party does. Port 0 finds a free pair.
func ListenBoth(address string) (*net.TCPListener, *net.UDPConn, error) {
	at, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, nil, err
	}
	for tries := 1; ; tries++ {
		tcp, err := net.ListenTCP("tcp", at)
		if err != nil {
			return nil, nil, err
		}
		udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(tcp.Addr().String())))
		if err == nil {
			return tcp, udp, nil
		}
		if tcp.Close(); at.Port != 0 || tries == 100 {
			return nil, nil, err
		}
	}
}
