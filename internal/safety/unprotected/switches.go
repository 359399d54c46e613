//go:build unprotected

// Package unprotected holds the switches of the control experiment. A binary
// that sets one gives its key shares away.
//
// The tag `unprotected` shows that the harness's attacks succeed once a protection is gone, and
// gains nothing else. Only cmd/oncesig-unprotected is built with it. See journal/control.md.
package unprotected

// The switches, which fixed.go describes. They are set before the party starts.
var (
	NoDrawWitnesses  bool
	NoSpendWitnesses bool
)
