package main

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// promise is one of the checks that doc.go lists.
type promise struct {
	name  string
	timed bool // its verdict depends on the machine's speed
	judge func(*history, *verdict)
}

var promises = []promise{
	{"valid", false, validSignatures},
	{"one-signature", false, oneSignature},
	{"one-message", false, oneMessage},
	{"lookup-never-signs", false, lookupsNeverSign},
	{"never-signed", false, neverSignedIsTrue},
	{"cancel-final", false, cancelsAreFinal},
	{"cancel-answers", false, cancelsAnswer},
	{"final-stays", false, finalAnswersStay},
	{"fresh-r", false, freshCommitments},
	{"nonce-once", false, noncesUsedOnce},
	{"needs-four", false, thresholdNeeded},
	{"stale-waits", false, staleWaits},
	{"policy", false, disabledKey.obeyed},
	{"revocation", false, revokedClient.obeyed},
	{"disabled-shown", false, disabledKeysShown},
	{"derived", false, childrenAsSpecified},
	{"idempotency-key", false, headerIsTheID},
	{"labels", false, labelsNameTheirKeys},
	{"batch", false, batchesInOrder},
	{"transit", false, transitAsVault},
	{"retention", false, signaturesOutliveMessages},
	{"no-leak", false, nothingLeaks},
	{"one-key", false, oneKeyForALabel},
	{"needs-seven", false, allNeededForKeys},
	{"keys-kept", false, keysKept},
	{"key-order", false, keysInOrder},
	{"results-kept", false, resultsKept},
	{"restart-denies-none", false, restartsDenyNothing},
	{"results-outlive", false, resultsOutliveStamps},
	{"stamp-closes", false, stampsClose},
	{"stamp-lasts", false, stampsLast},
	{"room-ends-aloud", false, roomEndsAloud},
	{"moves-freely", false, callsMoveFreely},
	{"every-cell", false, labelsInEveryCell},
	{"refusal-form", false, wellFormedRefusals},
	{"refusal-true", false, trueRefusals},
	{"open-id-signs", false, openIDsSign},
	{"sdk-persists", false, sdkPersists},
	{"stamp-given", false, stampsGiven},
	{"settles", false, retriesSettle},
	{"job-ends", false, jobsEnd},
	{"job-once", false, jobsEndOnce},
	{"bad-input", false, badRequestsRefused},
	{"alarm-due", false, alarmsWhenDue},
	{"alarm-true", false, noFalseAlarms},
	{"audit", false, auditHolds},
	{"no-hang", false, alwaysAnswers},
	{"heals", false, healsUnaided},
	{"commands", false, commandsWork},
	{"one-second", true, promptAnswers},
	{"250-ms", true, viaJSON.fastWithFour},
	{"sdk-250-ms", true, viaBulk.fastWithFour},
	{"repeats-250-ms", true, repeats.fastWithFour},
	{"retries-250-ms", true, jsonRetries.fastWithFour},
	{"sdk-retries-250-ms", true, sdkRetries.fastWithFour},
	{"races-250-ms", true, races.fastWithFour},
	{"abandoned-250-ms", true, abandoned.fastWithFour},
	{"slow-disk", true, slowDisksCostNothing},
	{"recovery", true, quickRecovery},
	{"rarely-unknown", true, rarelyUnknown},
	{"unheard-true", true, promptParties},
	{"job-in-time", true, jobsEndInTime},
	{"keys-found", true, keysFound},
	{"ready-true", true, trueReadiness},
	{"gentle-restart", true, gentleRestarts},
}

// verdict counts the cases that a promise applied to and those that broke it, from any goroutine.
type verdict struct {
	cases    atomic.Int64
	mu       sync.Mutex
	failures int
	examples []string // its capacity is the number wanted
	scenes   map[scene]int
}

func (v *verdict) require(holds bool, format string, args ...any) {
	v.cases.Add(1)
	if holds {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.failures++; len(v.examples) < cap(v.examples) {
		v.examples = append(v.examples, fmt.Sprintf(format, args...))
	}
	v.place(args)
}
