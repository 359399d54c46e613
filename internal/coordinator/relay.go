package coordinator

import "keelway.example/oncesig/internal/peers/relay"

// Relay is the coordinator's copies of the signed files. Use it in steps.
func (c *Coordinator) Relay() *relay.Relay { return c.relay.Relay }
