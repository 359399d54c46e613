package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/dustin/go-humanize"
)

// Outside these limits a node would start, and then not work.
const (
	// With less, the garbage collector never rests.
	minMemory = 64 << 20
	maxCores  = 1024
	minQuota  = 64 << 10
	minNames  = 1 << 20
	// A coordinator hands a stamp out for 20 s, and it must outlast that.
	minStampLife = 30 * time.Second
	// The reserve's deed and its survey list every chunk, of up to 16 blocks.
	maxBlocks = 1 << 16

	// A quarter of the pool is in RAM, with its commitments, up to a bound.
	pairMemory   = 200
	maxLanePairs = 2 << 20
)

// PartyMemory is the default size of a party, of which the names of open stamps get namesShare.
const (
	PartyMemory = 1536 << 20
	namesShare  = 400.0 / 1536
)

// Names is how much RAM the names of open stamps may take.
func (p *Party) Names() Size {
	return cmp.Or(p.NamesMemory, Size(float64(min(cmp.Or(p.Memory, PartyMemory), 1<<40))*namesShare))
}

func (n *Node) checkLimits() error {
	errs := []error{atLeast("memory", n.Memory, minMemory)}
	if n.Cores > maxCores {
		errs = append(errs, fmt.Errorf("cores is at most %d", maxCores))
	}
	seen := map[Route]bool{}
	for _, r := range n.Routes {
		errs = append(errs, reachable("route.address", r.Address))
		if r.Address = ""; seen[r] {
			errs = append(errs, fmt.Errorf("there are two routes to party %d of cell %d", r.Party, r.Cell))
		}
		seen[r] = true
	}
	return errors.Join(errs...)
}

func (p *Party) checkLimits() error {
	errs := []error{
		atLeast("journal_quota", p.JournalQuota, minQuota), atLeast("results_quota", p.ResultsQuota, minQuota),
		atLeast("names_memory", p.NamesMemory, minNames), reachable("listen", p.Listen),
	}
	if life := p.StampLife.Duration; life > 0 && life < minStampLife {
		errs = append(errs, fmt.Errorf("stamp_life is at least %v, or stamps would close while they are handed out", minStampLife))
	}
	pool, block := cmp.Or(p.Pool, DefaultPool), cmp.Or(p.BlockSize, 1024)
	if block > 0 && pool/block > maxBlocks {
		errs = append(errs, fmt.Errorf("pool is at most %d times block_size, which makes %d", maxBlocks, maxBlocks*block))
	}
	memory := cmp.Or(p.Memory, PartyMemory)
	if need := minMemory/2 + Size(min(pool/4, maxLanePairs))*pairMemory + p.Names(); memory >= minMemory && memory < need {
		errs = append(errs, fmt.Errorf("memory is %s, but this pool and names_memory need %s: raise it, or lower them", memory.text(), need.text()))
	}
	return errors.Join(errs...)
}

func (s Size) text() string { return humanize.IBytes(uint64(s)) }

func atLeast(field string, value, least Size) error {
	if value > 0 && value < least {
		return fmt.Errorf("%s is at least %s", field, least.text())
	}
	return nil
}

// reachable refuses port 0, at which no peer could find a party.
func reachable(field, value string) error {
	if _, port, err := net.SplitHostPort(value); err == nil && (port == "" || port == "0") {
		return fmt.Errorf("%s needs a port other than 0", field)
	}
	return nil
}
