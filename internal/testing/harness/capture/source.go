package capture

import (
	"encoding/binary"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

// Source is a finished capture, on this machine or another.
type Source interface {
	// Finish is called first, once nothing more will be observed.
	Finish() (Tally, error)
	// Marks yields the marks of one part. It reuses the slice.
	Marks(part Part, yield func([]Mark)) error
	// Uses returns the shares under these nonces whose inputs it still has.
	Uses(nonces []solver.Nonce) ([]solver.Use, error)
}

// Part is one of Of equal slices of the space of commitments.
type Part struct{ Index, Of int }

func (p Part) has(m *Mark) bool { return int(binary.BigEndian.Uint16(m[:]))*p.Of>>16 == p.Index }

// Finish implements [Source].
func (c *Capture) Finish() (Tally, error) {
	c.awaitLeases(func(ident.Block) bool { return true })
	c.checks.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.early {
		if !c.file(r) {
			c.tally.Orphans += int64(len(r.shares))
			c.tally.note("%v released shares under block %v/%d, whose commitments were never seen", r.from, r.name.Birth, r.name.Index)
		}
	}
	c.early = nil
	return c.tally, c.blocks.err
}

// Marks implements [Source].
func (c *Capture) Marks(part Part, yield func([]Mark)) error {
	const chunk = 1 << 16
	c.mu.Lock()
	defer c.mu.Unlock()
	var out []Mark
	pick := func(marks []Mark) {
		for i := range marks {
			if marks[i].share() != 0 && part.has(&marks[i]) {
				out = append(out, marks[i])
			}
		}
	}
	room := make([]Mark, ident.MaxBlockSize)
	for _, b := range c.blocks.all {
		if pick(c.blocks.read(b, room)); len(out) >= chunk {
			yield(out)
			out = out[:0]
		}
	}
	pick(c.extra)
	yield(out)
	return c.blocks.err
}

// Uses implements [Source].
func (c *Capture) Uses(nonces []solver.Nonce) ([]solver.Use, error) {
	wanted := map[solver.Nonce]bool{}
	for _, n := range nonces {
		wanted[n] = true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	var uses []solver.Use
	for b := range c.window.all() {
		var spend *wire.Spend
		for _, r := range b.releases {
			for i := 0; r.block != nil && i < len(r.items); i++ {
				nonce := c.blocks.load(r.block)[r.offset+r.items[i]].nonce()
				if !wanted[nonce] {
					continue
				}
				if spend == nil {
					spend = b.decode()
				}
				in, ok := inputs(&c.cfg, spend, r.items[i])
				if eq, err := in.Equation(r.from.Party, r.shares[i]); ok && err == nil {
					uses = append(uses, solver.Use{Nonce: nonce, Unknown: solver.Unknown{Party: r.from.Party, Key: in.Key}, Equation: eq})
				}
			}
		}
	}
	return uses, c.blocks.err
}
