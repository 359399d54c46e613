//go:build unprotected

package party

import "keelway.example/oncesig/internal/safety"

// UnprotectedIncarnation lets the control experiment load seats from a disk, against rule 1.
func (p *Party) UnprotectedIncarnation() *safety.Incarnation { return p.cfg.Incarnation }
