package client

import "keelway.example/oncesig/internal/caller/line"

// NewApart is New for a test on virtual time. Its client dials in memory, and shares no channel with the process's others.
func NewApart(cfg Config, dial line.Dialer) (*Client, error) {
	return newClient(cfg, dial, make(spacer, 1))
}
