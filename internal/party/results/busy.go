package results

import (
	"time"

	"keelway.example/oncesig/internal/party/results/page"
)

// A file of details goes whole. So busy clients' are written to one of their own, and push out only each other's.

const (
	// A client is quiet while its details come to no more than this. What they came to is halved for each partLife.
	quietBytes = 16 << 10
	// Pages are cut short where the two kinds meet, so only this much counts as quiet in one partLife.
	allQuietBytes = 64 * quietBytes
)

// rates is how much each client has lately stored. It belongs to the log's jobs.
type rates struct {
	lately map[page.Tag]int
	quiet  int
	period time.Duration // in partLives
}

func (r *rates) decay(age time.Duration) {
	halvings := age/partLife - r.period
	if halvings <= 0 && r.lately != nil {
		return
	}
	left := map[page.Tag]int{}
	for client, bytes := range r.lately {
		if bytes = min(bytes, 4*quietBytes) >> halvings; bytes > 0 {
			left[client] = bytes
		}
	}
	*r = rates{lately: left, period: age / partLife}
}

// busy counts a record, and reports whether its client is.
func (r *rates) busy(record *Record) bool {
	bytes := len(record.Result.Key) + len(record.Result.Path) + len(record.Undo)
	if !record.Large() {
		bytes += len(record.Result.Message)
	}
	if r.lately[record.Client] += bytes; r.lately[record.Client] > quietBytes {
		return true
	}
	r.quiet += bytes
	return r.quiet > allQuietBytes
}

func detailsOf(busy bool) kind {
	if busy {
		return busyKind
	}
	return detailsKind
}
