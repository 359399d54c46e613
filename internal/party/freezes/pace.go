package freezes

import (
	"errors"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/policy"
)

// A target counts against the bounds once, but each later change to it is audited, and may
// stay in the log. So those are paced, after a burst of twice the owner's limit (rule 33).
const (
	targetTime   = 10 * time.Millisecond
	leastTargets = 4 // that a change is charged for, since it has a certificate too
)

var errTooOften = errors.New("this client has frozen or thawed the same keys very often; call again in ten seconds")

type pacing struct {
	paidUntil map[account]time.Duration
}

// account keeps repeats from using up the power to stop a key, or to thaw it.
type account struct {
	owner  ident.Client
	effect effect
}

type effect uint8

const (
	repeats effect = iota
	stops
	frees
)

func effectOf(ch *freeze.Change, now freeze.States) effect {
	switch {
	case !slices.ContainsFunc(now, func(s freeze.State) bool { return s.Frozen() == ch.Thaw }):
		return repeats
	case ch.Thaw:
		return frees
	}
	return stops
}

// afford charges an account for some targets, unless it is too far ahead.
func (p *pacing) afford(a account, targets, limit int, now time.Duration) bool {
	if targets == 0 {
		return true
	}
	until := max(p.paidUntil[a], now) + time.Duration(max(targets, leastTargets))*targetTime
	if int64((until-now)/(2*targetTime)) > int64(max(limit, policy.DefaultMaxFreezes)) {
		return false
	}
	p.paidUntil[a] = until
	return true
}
