package coordinator

import "keelway.example/oncesig/internal/coordinator/freezing"

// Freezing is where keys are frozen and thawed. Use it in steps.
func (c *Coordinator) Freezing() *freezing.Desk { return c.freezing }
