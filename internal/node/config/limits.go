package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/dustin/go-humanize"
	"keelway.example/oncesig/internal/party/requests"
)

// Outside these limits a node would start, and then not work.
const (
	maxCores = 1024
	minQuota = 64 << 10
	minNames = 1 << 20
	// A coordinator hands a stamp out for 20 s, and it must outlast that.
	minStampLife = requests.LeastLife
	// A party keeps 512 stamps of a coordinator, which opens 360 in this time, and more when parties restart.
	maxStampLife = 2 * time.Hour
	// The reserve's deed and its survey list every chunk, of up to 16 blocks.
	maxBlocks = 1 << 16
)

func (n *Node) checkLimits() error {
	var errs []error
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
		atLeast("names_memory", p.NamesMemory, minNames), reachable("listen", p.Listen), p.checkMemory(cmp.Or(p.Memory, PartyMemory), asSet),
	}
	if life := p.StampLife.Duration; life > 0 && life < minStampLife {
		errs = append(errs, fmt.Errorf("stamp_life is at least %v, or stamps would close while they are handed out", minStampLife))
	} else if life > maxStampLife {
		errs = append(errs, fmt.Errorf("stamp_life is at most %v, for a party keeps no more stamps than a coordinator opens in that time", maxStampLife))
	}
	pool, block := cmp.Or(p.Pool, DefaultPool), cmp.Or(p.BlockSize, 1024)
	if block > 0 && pool/block > maxBlocks {
		errs = append(errs, fmt.Errorf("pool is at most %d times block_size, which makes %d", maxBlocks, maxBlocks*block))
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
