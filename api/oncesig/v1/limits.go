// Package oncesigv1 is the Go form of the public schema, signer.proto. Most
// programs want package client instead.
package oncesigv1

import "time"

// Limits of the API that the schema cannot state.
const (
	// MaxBatchCalls is the most calls in one CallBatch.
	MaxBatchCalls = 1024
	// MaxListedJobs is the most jobs in one page.
	MaxListedJobs = 1000
	// MaxRequestBytes is the largest gRPC message or JSON body that a coordinator reads.
	MaxRequestBytes = 512 << 10
	// Heartbeat is the longest that a healthy stream with unanswered calls
	// stays quiet, if its client has asked for heartbeats.
	Heartbeat = 50 * time.Millisecond
	// MaxSlack is the most that a crowded coordinator may add to that.
	MaxSlack = 750 * time.Millisecond
)
