package credential

import (
	"encoding/binary"
	"sync"
	"time"
)

const (
	// Skew is how far a credential's time may be from the coordinator's.
	Skew = 15 * time.Second
	// maxMarks is 70,000 calls a second. Callers faster than that have streams.
	maxMarks = 1 << 21
	// Anyone can make valid claims, so those of strangers stop sooner.
	maxStrangersMarks = 1 << 16
)

// Ledger remembers the credentials that a coordinator has honoured. It is safe
// for concurrent use, and its zero value is empty.
type Ledger struct {
	mu sync.Mutex
	// marks go by the second at which they were made, so that they expire together.
	marks     map[int64]*page
	count     int
	strangers int
	floor     int64 // seconds before it have been forgotten
}

type page struct {
	marks     map[uint64]struct{}
	strangers int
}

// First records a valid claim, and reports whether it is sure to be the first
// sight of it. A wrong clock or a full ledger makes it unsure.
func (l *Ledger) First(c *Claim, stranger bool, now time.Time) bool {
	if c.Subject == nil || now.Sub(c.Made).Abs() > Skew {
		return false
	}
	second, mark := c.Made.Unix(), binary.BigEndian.Uint64(c.mark)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expire(now.Add(-Skew).Unix())
	if l.count >= maxMarks || stranger && l.strangers >= maxStrangersMarks {
		return false
	}
	p := l.marks[second]
	if p == nil {
		p = &page{marks: map[uint64]struct{}{}}
		l.marks[second] = p
	}
	if _, seen := p.marks[mark]; seen {
		return false
	}
	p.marks[mark] = struct{}{}
	if l.count++; stranger {
		p.strangers++
		l.strangers++
	}
	return true
}

func (l *Ledger) expire(floor int64) {
	if l.marks == nil {
		l.marks = map[int64]*page{}
	}
	if floor == l.floor {
		return
	}
	l.floor = floor
	for second, p := range l.marks {
		if second < floor {
			l.count, l.strangers = l.count-len(p.marks), l.strangers-p.strangers
			delete(l.marks, second)
		}
	}
}
