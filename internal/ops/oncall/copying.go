package oncall

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"keelway.example/oncesig/internal/protocol/status"
)

func copying(from []int, copied uint64) string {
	return fmt.Sprintf("copying signatures from parties %v (%s so far)", from, humanize.Comma(int64(copied)))
}

// stillCopying says why a party may lack signatures that only one other disk has (rule 30). That is no reason
// to keep it running, nor to keep a party down whose signatures it is waiting for.
func stillCopying(p status.Party, cell status.Cell, restarting int, gone []int) string {
	from := slices.DeleteFunc(slices.Clone(p.Storage.CopyingFrom), func(peer int) bool {
		return slices.Contains(gone, peer) || peer == restarting && !serves(cell, peer)
	})
	if p.Party == restarting || len(from) == 0 {
		return ""
	}
	return "is still " + copying(from, p.Storage.CopiedTotal)
}

// serves reports whether a party's signatures can be copied before it is restarted.
func serves(cell status.Cell, party int) bool {
	return slices.ContainsFunc(incarnations(cell, party), func(p status.Party) bool { return p.Ready })
}

// lastUncopyable says why signatures in an older format, which no new disk gets, could be left with fewer than
// t parties. Those that are about to expire do not count, since parties delete them at different times.
func lastUncopyable(cell status.Cell, threshold, restarting int) string {
	var holders []int
	var life float64
	for _, p := range cell.Parties {
		if p.Storage.UncopyableSeconds > 0 {
			holders = append(holders, p.Party)
		}
		if p.Storage.UncopyableSeconds > p.Storage.RetentionTargetSeconds/16 && (restarting == 0 || p.Party == restarting) {
			life = max(life, p.Storage.UncopyableSeconds)
		}
	}
	if life == 0 || len(holders) > threshold || len(holders) == len(cell.Parties) {
		return ""
	}
	return fmt.Sprintf("only parties %v have signatures from before the upgrade, which cannot be copied: keep their disks for %s more", holders, seconds(life))
}
