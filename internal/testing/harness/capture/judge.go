package capture

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/testing/harness/solver"
)

// The ways in which a capture can fail its check.
var (
	ErrReuse       = errors.New("a nonce was reused")
	ErrUnaccounted = errors.New("some shares could not be tied to their commitment")
)

// Verdict is what all captures together show.
type Verdict struct {
	Tally
	// Reused counts the commitments with two or more different shares.
	Reused   int             `json:"reused_commitments"`
	Solution solver.Solution `json:"-"`
}

// Err is nil if every share was accounted for and no nonce was reused.
func (v *Verdict) Err() error {
	switch {
	case v.Reused > 0:
		return fmt.Errorf("%w: %d commitments have different shares, and %d key shares were solved for",
			ErrReuse, v.Reused, len(v.Solution.Stolen))
	case v.Orphans > 0 || v.Misnamed > 0:
		return fmt.Errorf("%w: %d without one, %d misnamed: %q", ErrUnaccounted, v.Orphans, v.Misnamed, v.Examples)
	}
	return nil
}

const (
	marksPerPass = 48 << 20 // 768 MiB
	maxToSolve   = 20_000   // reused nonces; each share costs a scalar multiplication or four
)

// Judge checks the union of the captures, and gives the solver every reused
// nonce. An error means that the check could not be made.
func Judge(public solver.PublicShares, sources ...Source) (*Verdict, error) {
	v := &Verdict{}
	if err := v.gather(sources); err != nil {
		return nil, err
	}
	s := search{uses: map[solver.Nonce]int{}}
	for part := (Part{Of: int(v.Shares/marksPerPass) + 1}); part.Index < part.Of; part.Index++ {
		if err := s.pass(part, int(v.Shares)/part.Of, sources); err != nil {
			return nil, err
		}
	}
	if v.Reused = len(s.uses); v.Reused == 0 {
		return v, nil
	}
	// The nonces that were used most give away most.
	nonces := slices.SortedFunc(maps.Keys(s.uses), func(a, b solver.Nonce) int {
		if more := s.uses[b] - s.uses[a]; more != 0 {
			return more
		}
		return bytes.Compare(a[:], b[:])
	})
	var uses []solver.Use
	for _, source := range sources {
		more, err := source.Uses(nonces[:min(len(nonces), maxToSolve)])
		if err != nil {
			return nil, err
		}
		uses = append(uses, more...)
	}
	v.Solution = solver.Solve(uses, public)
	return v, nil
}

// gather adds up the tallies.
func (v *Verdict) gather(sources []Source) error {
	for _, source := range sources {
		t, err := source.Finish()
		if err != nil {
			return err
		}
		v.Shares, v.Sampled = v.Shares+t.Shares, v.Sampled+t.Sampled
		v.Misnamed, v.Orphans = v.Misnamed+t.Misnamed, v.Orphans+t.Orphans
		v.Examples = append(v.Examples, t.Examples...)
	}
	return nil
}

// search looks for commitments with more than one share.
type search struct {
	mu   sync.Mutex
	uses map[solver.Nonce]int // of reused nonces
}

// pass sorts one part's marks into buckets that fit a cache, and searches each.
func (s *search) pass(part Part, expected int, sources []Source) error {
	buckets := make([][]Mark, 1<<min(8, bits.Len(uint(expected>>14))))
	for i := range buckets {
		buckets[i] = make([]Mark, 0, expected/len(buckets)*21/20)
	}
	errs := make([]error, len(sources))
	var group sync.WaitGroup
	for i, source := range sources {
		group.Go(func() {
			errs[i] = source.Marks(part, func(marks []Mark) {
				s.mu.Lock()
				defer s.mu.Unlock()
				for _, m := range marks {
					at := int(m[2]) & (len(buckets) - 1)
					buckets[at] = append(buckets[at], m)
				}
			})
		})
	}
	group.Wait()
	workers := min(runtime.GOMAXPROCS(0), len(buckets))
	for w := range workers {
		group.Go(func() {
			for i := w; i < len(buckets); i += workers {
				s.bucket(buckets[i])
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

func (s *search) bucket(marks []Mark) {
	table := make([]Mark, 2<<bits.Len(uint(len(marks)))) // open addressing; no mark is zero
	for _, m := range marks {
		at, others := int(binary.BigEndian.Uint32(m[4:]))&(len(table)-1), 0
		for ; table[at] != (Mark{}) && table[at] != m; at = (at + 1) & (len(table) - 1) {
			if table[at].nonce() == m.nonce() {
				others++
			}
		}
		if table[at] == m {
			continue
		}
		if table[at] = m; others > 0 {
			s.mu.Lock()
			s.uses[m.nonce()] = others + 1
			s.mu.Unlock()
		}
	}
}
