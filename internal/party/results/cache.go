package results

import (
	"slices"
	"time"
)

// Few results are ever read, and most of those within seconds. Left to itself the kernel would fill
// all free memory with the rest, and finding each page for that costs more than writing it.
const (
	// uncacheEvery is how much is written between two rounds of giving up pages.
	uncacheEvery = 4 << 20
	// The end of a log stays in memory for repeats, until it has had no write for a while.
	// Details are not read for those.
	cachedLogBytes = 16 << 20
	cachedLogTime  = 10 * time.Second
)

// cache is what the store has yet to tell the disk that it may forget.
type cache struct {
	warm    []*part // written lately
	written int64   // since the last round
}

// cold is the start of a file, up to an offset.
type cold struct {
	name   string
	before int64
}

func (c *cache) wrote(p *part, bytes int64) {
	if c.written += bytes; !slices.Contains(c.warm, p) {
		c.warm = append(c.warm, p)
	}
}

// takeCold returns what the sweeper is to give up, if a round is due.
func (s *Store) takeCold() (list []cold) {
	round := s.cache.written >= uncacheEvery
	if round {
		s.cache.written = 0
	}
	s.cache.warm = slices.DeleteFunc(s.cache.warm, func(p *part) bool {
		quiet := s.age()-(p.expires-s.retention) >= cachedLogTime
		for k := range kinds {
			before := p.size[k]
			if k >= logKind && !quiet {
				before -= cachedLogBytes
			}
			if before > 0 && (round || quiet) && !p.failed {
				list = append(list, cold{p.path(k), before})
			}
		}
		return quiet || p.evicted()
	})
	return list
}
