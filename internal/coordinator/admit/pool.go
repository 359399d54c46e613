package admit

import "keelway.example/oncesig/internal/base/ident"

// clientOdds is how many times what it leaves free a client may hold. Alone, it
// thus gets seven eighths. Strangers may hold only as much as they leave.
const clientOdds = 7

// Pool shares out a fixed amount of something. Whoever holds much is refused
// while there is still room, so no number of floods shuts out a client that
// holds little, and floods end up with equal shares.
type Pool struct {
	Size int
	used int
	held map[ident.Client]int
}

// Take gives a client n more, if that is within its share.
func (p *Pool) Take(who ident.Client, n int) bool {
	odds := clientOdds
	if who == Strangers {
		odds = 1
	}
	if p.held[who]+n > odds*(p.Size-p.used-n) {
		return false
	}
	if p.held == nil {
		p.held = map[ident.Client]int{}
	}
	p.used += n
	p.held[who] += n
	return true
}

// Give returns what Take gave.
func (p *Pool) Give(who ident.Client, n int) {
	if n == 0 {
		return
	}
	p.used -= n
	if p.held[who] -= n; p.held[who] == 0 {
		delete(p.held, who)
	}
}

// Used is how much all clients hold.
func (p *Pool) Used() int { return p.used }

// Held is how much one client holds.
func (p *Pool) Held(who ident.Client) int { return p.held[who] }

// Holders is how many clients hold any.
func (p *Pool) Holders() int { return len(p.held) }

// Roll is the clients that the parties have accepted. It grows only with their
// policies, so it needs no bound.
type Roll map[ident.Client]struct{}

// Accept gives a client a share of its own.
func (r Roll) Accept(who ident.Client) { r[who] = struct{}{} }

// Share is the name under which a client's calls are counted.
func (r Roll) Share(who ident.Client) ident.Client {
	if _, accepted := r[who]; accepted {
		return who
	}
	return Strangers
}
