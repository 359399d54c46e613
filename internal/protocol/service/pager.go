package service

import "time"

// firstPage keys, from each of seven parties, take under two seconds of 10 Mbit/s with the longest labels.
const firstPage = 1000

// Pager sizes the pages of a whole listing. Each must come from every party within
// seconds, so they grow only while they are quick. Its zero value is ready.
type Pager struct{ size int }

// Size is how many keys to ask for next.
func (p *Pager) Size() int { return max(p.size, firstPage) }

// Took learns from a page.
func (p *Pager) Took(d time.Duration) {
	if d < 250*time.Millisecond {
		p.size = min(2*p.Size(), MaxPage)
	} else if d > time.Second {
		p.size /= 2
	}
}
