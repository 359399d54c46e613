//go:build unprotected

package party

import "keelway.example/oncesig/internal/safety/witness"

// UnprotectedSeats lets the control experiment load seats from a disk, against rule 1.
func (p *Party) UnprotectedSeats() *witness.Seats { return p.seats }
