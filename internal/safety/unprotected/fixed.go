//go:build !unprotected

// Package unprotected holds the switches of the control experiment, which shows
// that each protection is needed by taking it away (CONTRIBUTING.md#testing).
//
// Without the build tag of the same name they are constants, so the compiler
// removes every trace of them. With it, only cmd/oncesig-unprotected sets them.
package unprotected

const (
	// NoDrawWitnesses makes a reserve's seats grant every claim, against rule 5.
	NoDrawWitnesses = false
	// NoSpendWitnesses makes a member release shares without receipts, against rule 8.
	NoSpendWitnesses = false
)
