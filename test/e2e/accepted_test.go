package e2e

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// bySize returns a backup's transcripts, the smallest first. That is the end of a handover, which holds no key.
func (c *cluster) bySize(backup string) []string {
	files, err := filepath.Glob(filepath.Join(backup, "transcripts", "*"))
	c.Must(err)
	size := func(path string) int64 {
		info, err := os.Stat(path)
		c.Must(err)
		return info.Size()
	}
	slices.SortFunc(files, func(a, b string) int { return cmp.Compare(size(a), size(b)) })
	return files
}

func TestASuccessorRecoversFromADamagedBackupAsTheManualSays(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	spare, err := c.api.CreateKeys(t.Context(), "other", []string{"spare"}, nil)
	c.Must(err)
	next := c.successor(twoOfThree(1))
	c.handOver(next)
	c.MoveTo(next.Cluster, c.Coordinators...)
	next.AwaitReady(next.Parties...)
	one := next.Party(1).Config
	damaged := c.file("damaged")
	accepted := c.file("accepted")
	sound := c.file("sound")
	c.does("backup", "export", "--config", one, sound)
	c.does("backup", "export", "--config", one, damaged)
	for _, file := range c.bySize(damaged)[:2] {
		c.Must(os.Truncate(file, 100))
	}
	next.Kill(next.Parties...)
	for _, p := range next.Parties {
		next.Wipe(p)
	}

	c.refuses("bad or missing files: 2", "backup", "restore", "--config", one, damaged)
	const short = "lacks 1 of the keys that the last epoch handed over"
	c.awaitOutput(true, short, 1, "backup", "export", "--config", one, "--offline", accepted)
	c.refuses(short, "backup", "verify", "--config", one, "--offline", accepted)
	c.awaitOutput(true, short, 1, "backup", "restore", "--config", one, accepted)
	next.Start(next.Parties...)
	next.AwaitReady(next.Parties...)
	c.awaitMove(c.api)
	c.awaitOutput(false, "succession run", 1, "keys", "create", "--group", "other", "--timeout", "1s", "spare")
	c.refuses(short, "succession", "check", "--config", one, "--backup", accepted)
	list := c.file("keys")
	c.Must(os.WriteFile(list, []byte(spare[0].ID.String()), 0o600))
	check := []string{"succession", "check", "--config", one, "--keys", list, "--backup"}
	c.refuses("the party lacks 1 of the backup's transcripts", append(check, sound)...)

	c.handOver(next)
	c.awaitOutput(true, spare[0].ID.String(), 1, "keys", "create", "--group", "other", "spare", "fresh")
	c.awaitOutput(true, "that is all", 1, "backup", "export", "--config", one, accepted)
	c.awaitOutput(true, "may be retired", 1, append(check, accepted)...)

	// Without any copy of the handover's end, the backup is not called whole even once its loss is accepted.
	indexes, err := filepath.Glob(filepath.Join(accepted, "index*"))
	c.Must(err)
	for _, file := range append(indexes, c.bySize(accepted)[0]) {
		c.Must(os.Remove(file))
	}
	next.Kill(next.Party(1))
	next.Wipe(next.Party(1))
	c.refuses("not whole", "backup", "restore", "--config", one, accepted)
	endless := c.file("endless")
	for _, verb := range []string{"export --offline", "verify --offline", "restore"} {
		c.refuses("lacks the end of the handover", append(strings.Fields("backup "+verb), "--config", one, endless)...)
	}
}
