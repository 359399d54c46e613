package oncall

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"keelway.example/oncesig/internal/protocol/status"
)

func soFar(p status.Party) string {
	return fmt.Sprintf(" (%s so far)", humanize.Comma(int64(p.Storage.CopiedTotal)))
}

// firstGap says why a party's disk may lack something that only one other has (rules 30 and 37). That is no reason to keep
// that party running, unless what it has lost may be lost to all. Nor is it one to keep a party down that it waits for, if that costs no disk.
func (r Restart) firstGap(p status.Party, cell status.Cell) string {
	down := !serves(cell, r.Party)
	settled := down && r.DiskSettled
	for _, gap := range p.Gaps() {
		gap, left := gap.Except(func(peer int) bool {
			return slices.Contains(r.Gone, peer) || settled && (peer == r.Party || slices.ContainsFunc(incarnations(cell, peer), unreadable))
		})
		harmless := gap.State == status.LeftOut && r.DiskSettled || gap.State == status.Unreadable && settled
		if !left || harmless || p.Party == r.Party && (gap.State != status.Lost || !p.Ready) {
			continue
		}
		reason := plain(strings.TrimPrefix(gap.String(), "it "))
		if gap.Of == status.Signatures && gap.State == status.Copying {
			reason += soFar(p)
		}
		if down && slices.Contains(gap.From, r.Party) {
			reason += fmt.Sprintf(", and party %d's disk may have the only copy of some: "+
				"start it on that disk (--disk kept), or say that the disk is beyond recovery (--disk lost)", r.Party)
		}
		return reason
	}
	return ""
}

// serves reports whether a party's signatures can be copied before it is restarted.
func serves(cell status.Cell, party int) bool {
	return slices.ContainsFunc(incarnations(cell, party), func(p status.Party) bool { return p.Ready && !unreadable(p) })
}

func unreadable(p status.Party) bool {
	return slices.ContainsFunc(p.Gaps(), func(gap status.Gap) bool { return gap.State == status.Unreadable })
}

// lastUncopyable says why signatures in an older format, which no new disk gets, could be left with fewer than
// t parties. Those that are about to expire do not count, since parties delete them at different times.
// A party that does not answer may have whatever another has.
func lastUncopyable(cell status.Cell, threshold int, r Restart) string {
	silent := r.Party != 0 && len(incarnations(cell, r.Party)) == 0
	var holders []int
	var life float64
	for _, p := range cell.Parties {
		if p.Storage.UncopyableSeconds > 0 {
			holders = append(holders, p.Party)
		}
		if p.Storage.UncopyableSeconds > p.Storage.RetentionTargetSeconds/16 && (r.Party == 0 || silent || p.Party == r.Party) {
			life = max(life, p.Storage.UncopyableSeconds)
		}
	}
	if life == 0 || r.DiskSettled || len(holders) == len(cell.Parties) {
		return ""
	}
	if silent {
		holders = append(holders, r.Party)
		slices.Sort(holders)
	}
	if len(holders) > threshold {
		return ""
	}
	return fmt.Sprintf("only parties %v have signatures from before the upgrade, which cannot be copied: keep their disks for %s more", holders, seconds(life))
}
