package transport

// For tests that count out the ticks themselves, so that a machine that stalls cannot pass for a silent peer.

const (
	TickLength  = tick
	SilentTicks = silentTicks
)

// StopTicks leaves ticks to Tick.
func (n *Network) StopTicks() { n.ticker.Remove() }

// Tick is one tick.
func (n *Network) Tick() { n.turn.Step(n.sweep) }

// Resting counts the connections that need no keep-alives.
func (n *Network) Resting() (conns int) {
	n.turn.Step(func() {
		n.eachConn(func(c *conn) {
			if c.resting() {
				conns++
			}
		})
	})
	return conns
}

// Silence is the most ticks for which any connection has heard nothing.
func (n *Network) Silence() (ticks int) {
	n.turn.Step(func() { n.eachConn(func(c *conn) { ticks = max(ticks, int(c.silent.Load())) }) })
	return ticks
}
