package party

import "time"

// Restocking after a restart is seconds of work. Within the process it yields to
// signing, but the operating system cannot tell the two apart. So where cores are
// shared or taken away, the work that no client waits for must rest.
const (
	// A job that waits less than this for a core shows no crowding.
	fairWait = 2 * time.Millisecond
	// Spare work rests for restFactor times what a job was kept waiting, up to maxPause.
	restFactor = 16
	maxPause   = time.Second
)

// crowding judges, from the time that blocks take to make, whether cores are short.
type crowding struct {
	fastest time.Duration // for one pair
	// No lease of an idle lane is filled before leasesAt, and no other spare stock made before stockAt.
	leasesAt, stockAt time.Duration
}

// observe takes the time that a job took to make some pairs.
func (c *crowding) observe(begun, now time.Duration, pairs int) {
	each := (now - begun) / time.Duration(pairs)
	if c.fastest == 0 || each < c.fastest {
		c.fastest = each
	}
	// Sharing a physical core may double the time without delaying anyone.
	if waited := now - begun - 2*c.fastest*time.Duration(pairs) - fairWait; waited > 0 {
		c.leasesAt = max(c.leasesAt, now+min(waited, maxPause/restFactor))
		c.stockAt = max(c.stockAt, now+min(restFactor*waited, maxPause))
	}
}
