package manifest

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
)

const maxAddress = 260

// check expects sorted lists.
func (c *Contents) check() error {
	t, n := c.Threshold, len(c.Parties)
	switch {
	case n < 3 || n > ident.MaxParties:
		return fmt.Errorf("a cluster has 3 to %d parties, not %d", ident.MaxParties, n)
	case t <= n/2 || t >= n:
		return fmt.Errorf("the threshold must be over half of the %d parties and under all (%d to %d), not %d", n, n/2+1, n-1, t)
	case c.Revision < 1 || c.Revision > math.MaxInt64:
		return fmt.Errorf("revision %d is out of range: they count from 1", c.Revision)
	case len(c.Coordinators) > MaxCoordinators:
		return fmt.Errorf("a cluster has at most %d coordinators, not %d", MaxCoordinators, len(c.Coordinators))
	case len(c.Cells) < 1 || len(c.Cells) > MaxCells:
		return fmt.Errorf("a cluster has 1 to %d cells, not %d", MaxCells, len(c.Cells))
	}
	if _, err := c.Binding.MarshalText(); err != nil {
		return err
	}
	if err := c.checkCards(); err != nil {
		return err
	}
	if err := c.checkSuccession(); err != nil {
		return err
	}
	return c.checkCells()
}

func (c *Contents) checkCards() error {
	// A key held twice would let one process answer as two.
	holders := map[string]*Card{}
	for role, cards := range [][]Card{c.Parties, c.Coordinators} {
		for i := range cards {
			card, wantParty := &cards[i], role == 0
			switch {
			case card.IsParty() != wantParty || card.Number == 0:
				return fmt.Errorf("the card of %v is out of place", card)
			case i > 0 && card.Number == cards[i-1].Number:
				return fmt.Errorf("two cards are for %v; each needs its own number", card)
			case c.Removes(card.Fingerprint()):
				return fmt.Errorf("the card of %v has been removed, for good; its owner makes a new secret", card)
			case wantParty && int(card.Number) != i+1:
				return fmt.Errorf("no card is for party %d; parties are numbered from 1 without gaps", i+1)
			}
			for _, key := range card.keys() {
				if other := holders[string(key)]; other != nil {
					return fmt.Errorf("%v repeats a key of %v; each node makes its own secret", card, other)
				}
				holders[string(key)] = card
			}
		}
	}
	return nil
}

func (c *Contents) checkCells() error {
	taken := map[string]bool{}
	if c.Predecessor != nil && !c.Retired {
		for _, cell := range slices.Concat(c.Predecessor.Cells, c.Source().Cells) {
			for _, address := range cell.Addresses {
				taken[strings.ToLower(address)] = true
			}
		}
	}
	for i, cell := range c.Cells {
		if i > 0 && cell.Number == c.Cells[i-1].Number {
			return fmt.Errorf("cell %d is listed twice", cell.Number)
		}
		if len(cell.Addresses) != len(c.Parties) {
			return fmt.Errorf("cell %d has %d addresses and needs one for each of the %d parties",
				cell.Number, len(cell.Addresses), len(c.Parties))
		}
		for p, address := range cell.Addresses {
			err := checkAddress(address)
			if err == nil && taken[strings.ToLower(address)] {
				err = errors.New("another process has that address")
			}
			if err != nil {
				return fmt.Errorf("cell %d, party %d, address %.80q: %w", cell.Number, p+1, address, err)
			}
			taken[strings.ToLower(address)] = true
		}
	}
	return nil
}

var hostName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

func checkAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil || len(address) > maxAddress {
		return errors.New("write it as host:port, with an IPv6 host in brackets")
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return errors.New("the port must be a number from 1 to 65535")
	}
	ip, err := netip.ParseAddr(host)
	if ip.IsUnspecified() || ip.Zone() != "" || err != nil && !hostName.MatchString(host) {
		return errors.New("the host must be a name or an IP address that other nodes can dial")
	}
	return nil
}
