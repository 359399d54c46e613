//go:build unprotected

// Package unprotected holds the switches of the control experiment. A binary
// that sets one gives its key shares away.
package unprotected

// The switches, which fixed.go describes. They are set before the party starts.
var (
	NoDrawWitnesses  bool
	NoSpendWitnesses bool
)
