package capture

import (
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

// sample is a share to be checked against the commitment that its party named.
type sample struct {
	from    Process
	item    int
	share   frost.Share
	own     frost.Commitment
	batches []*batch // it answers one of these
}

func (r *release) samples(cfg *Config, batches []*batch) (samples []sample) {
	if r.block == nil || cfg.SampleEvery == 0 || cfg.Public == nil || len(batches) == 0 {
		return nil
	}
	for i, item := range r.items {
		if at := r.offset + item; at%cfg.SampleEvery == r.block.phase {
			samples = append(samples, sample{r.from, item, r.shares[i], r.block.sampled[at/cfg.SampleEvery], batches})
		}
	}
	return samples
}

func (c *Capture) check(samples []sample) {
	for i := range samples {
		holds, judged := samples[i].holds(&c.cfg)
		if !judged {
			continue
		}
		c.mu.Lock()
		c.tally.Sampled++
		if !holds {
			c.tally.Misnamed++
			c.tally.note("a share from %v does not fit the commitment that it names", samples[i].from)
		}
		c.mu.Unlock()
	}
}

func (s *sample) holds(cfg *Config) (holds, judged bool) {
	judged = true
	for _, b := range s.batches {
		in, ok := inputs(cfg, b.decode(), s.item)
		if !ok {
			continue
		}
		public, known := cfg.Public(solver.Unknown{Party: s.from.Party, Key: in.Key})
		judged = judged && known
		if eq, err := in.Equation(s.from.Party, s.share); known && err == nil && eq.Holds(s.own, public) {
			return true, true
		}
	}
	return false, judged
}
