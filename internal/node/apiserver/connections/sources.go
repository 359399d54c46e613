package connections

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

// fairTurnstile is a turnstile in whose line each source has only as many places as there are
// turns. The rest of a flood waits in its source's own line, and so holds up nobody else.
type fairTurnstile struct {
	turns  int
	shared turnstile

	mu      sync.Mutex
	sources map[netip.Prefix]*source
}

type source struct {
	turnstile
	callers int
}

func newFairTurnstile(turns int) *fairTurnstile {
	return &fairTurnstile{turns: turns, shared: turnstile{free: turns}, sources: map[netip.Prefix]*source{}}
}

// sourceOf is an IPv4 address, or the IPv6 network that one host may have to itself.
func sourceOf(from net.Addr) (prefix netip.Prefix) {
	if tcp, ok := from.(*net.TCPAddr); ok {
		address := tcp.AddrPort().Addr().Unmap()
		prefix, _ = address.Prefix(min(address.BitLen(), 64)) // no address is a source too
	}
	return prefix
}

// enter returns nil unless the caller got through in time.
func (f *fairTurnstile) enter(from net.Addr, patience time.Duration) (leave func()) {
	name, begun := sourceOf(from), time.Now()
	own := f.count(name, 1)
	if own.enter(patience) {
		if f.shared.enter(patience - time.Since(begun)) {
			return func() {
				f.shared.leave()
				own.leave()
				f.count(name, -1)
			}
		}
		own.leave()
	}
	f.count(name, -1)
	return nil
}

// count keeps a source for as long as it has callers.
func (f *fairTurnstile) count(name netip.Prefix, callers int) *source {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.sources[name]
	if s == nil {
		s = &source{turnstile: turnstile{free: f.turns}}
		f.sources[name] = s
	}
	if s.callers += callers; s.callers == 0 {
		delete(f.sources, name)
	}
	return s
}
