package datagram

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/host/congestion"
)

// path finds out whether datagrams reach the peer, and how large they may be.
// Until the peer has echoed a token that was sent to its address alone, that
// address gets nothing but small pings and pongs.
type path struct {
	token   token
	proven  bool
	size    int // the largest that was echoed
	tries   int // since the last change of stage
	pingAt  time.Duration
	aimedAt time.Duration
}

// pong reports whether it echoes a ping of this path.
func (p *path) pong(now time.Duration, pong *packet, t *congestion.Trip) bool {
	if pong.token != p.token || pong.time < 0 || pong.time > now {
		return false
	}
	t.Add(now, now-pong.time)
	if !p.proven {
		p.proven, p.tries, p.pingAt = true, 0, now
	} else if slices.Contains(probeSizes[:], pong.size) {
		p.size = max(p.size, pong.size)
	}
	return true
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
		out.send(now, &packet{kind: kindPing, token: p.token, time: now}, overUDP)
	}
	for _, size := range probeSizes {
		if p.proven && size > p.size {
			out.send(now, &packet{kind: kindPing, token: p.token, time: now, size: size}, overUDP)
		}
	}
	p.pingAt = now + min(max(minPingPause<<min(p.tries, 6), 2*out.trip.Smooth), maxPingPause)
	p.tries++
}
