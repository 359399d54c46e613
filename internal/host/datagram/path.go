package datagram

import (
	"slices"
	"time"
)

// path finds out whether datagrams reach the peer, and how large they may be.
// Until the peer has echoed a token that was sent to its address alone, that
// address gets nothing but small pings and pongs.
type path struct {
	token  token
	proven bool
	size   int // the largest that was echoed
	tries  int // since the last change of stage
	pingAt time.Duration
}

func (p *path) pong(now time.Duration, t token, size int) {
	switch {
	case t != p.token:
	case !p.proven:
		p.proven, p.tries, p.pingAt = true, 0, now
	case slices.Contains(probeSizes[:], size):
		p.size = max(p.size, size)
	}
}

func (p *path) poll(now time.Duration, out *output) {
	if now < p.pingAt {
		return
	}
	if p.proven && p.tries == probeRounds {
		if p.pingAt = Never; p.size == 0 {
			p.proven, p.pingAt = false, now+maxPingPause
		}
		return
	}
	if !p.proven {
		out.send(now, &packet{kind: kindPing, token: p.token})
	}
	for _, size := range probeSizes {
		if p.proven && size > p.size {
			out.send(now, &packet{kind: kindPing, token: p.token, size: size})
		}
	}
	out.probed = out.number + 1
	p.pingAt = now + min(max(minPingPause<<min(p.tries, 6), 2*out.trip.smooth), maxPingPause)
	p.tries++
}
