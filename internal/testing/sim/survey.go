package sim

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// Summary adds up the results of many seeds.
type Summary struct {
	Seeds      int
	Failures   []Result
	Reached    map[Mark]int // seeds that reached each mark
	Signatures int
	Shares     int64
	Simulated  time.Duration
}

// RunRange simulates count seeds from first, on the given number of goroutines.
// It calls each, unless nil, with one result at a time.
func RunRange(first uint64, count, workers int, options Options, each func(Result)) *Summary {
	s := &Summary{Reached: map[Mark]int{}}
	var mu sync.Mutex
	var taken atomic.Int64
	var group sync.WaitGroup
	for range workers {
		group.Go(func() {
			for i := taken.Add(1) - 1; i < int64(count); i = taken.Add(1) - 1 {
				result := Run(first+uint64(i), options)
				mu.Lock()
				if s.add(result); each != nil {
					each(result)
				}
				mu.Unlock()
			}
		})
	}
	group.Wait()
	return s
}

func (s *Summary) add(r Result) {
	s.Seeds++
	s.Signatures, s.Shares, s.Simulated = s.Signatures+r.Signatures, s.Shares+r.Shares, s.Simulated+r.Simulated
	for mark := range r.Marks {
		s.Reached[mark]++
	}
	if r.Err != nil {
		s.Failures = append(s.Failures, r)
	}
}

// Unreached lists the marks that no seed reached.
func (s *Summary) Unreached() (marks []Mark) {
	for _, mark := range Marks {
		if s.Reached[mark] == 0 {
			marks = append(marks, mark)
		}
	}
	return marks
}

// Print writes how many seeds reached each mark, and the totals.
func (s *Summary) Print(out io.Writer) {
	for _, mark := range Marks {
		_, _ = fmt.Fprintf(out, "%8d  %s\n", s.Reached[mark], mark)
	}
	_, _ = fmt.Fprintf(out, "%d seeds, %d failed; %d signatures and %d shares in %v of simulated time\n",
		s.Seeds, len(s.Failures), s.Signatures, s.Shares, s.Simulated.Round(time.Second))
}
