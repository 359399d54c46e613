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
// to keep it running. Nor is it one to keep a party down whose signatures it waits for, if that costs no disk.
func stillCopying(p status.Party, cell status.Cell, r Restart) string {
	down := !serves(cell, r.Party)
	from := slices.DeleteFunc(slices.Clone(p.Storage.CopyingFrom), func(peer int) bool {
		return slices.Contains(r.Gone, peer) || peer == r.Party && down && r.DiskSettled
	})
	if p.Party == r.Party || len(from) == 0 {
		return ""
	}
	reason := "is still " + copying(from, p.Storage.CopiedTotal)
	if down && slices.Contains(from, r.Party) {
		reason += fmt.Sprintf(", and party %d's disk may have the only copy of some: "+
			"start it on that disk (--disk kept), or say that the disk is beyond recovery (--disk lost)", r.Party)
	}
	return reason
}

// serves reports whether a party's signatures can be copied before it is restarted.
func serves(cell status.Cell, party int) bool {
	return slices.ContainsFunc(incarnations(cell, party), func(p status.Party) bool { return p.Ready })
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
