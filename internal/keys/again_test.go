package keys

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/store"
)

func TestARestoreThatFailsWithdrawsAnEarlierOnesWord(t *testing.T) {
	for _, fault := range []string{"lacks a listed key", "lacks a listed key after a start", "is damaged", "is interrupted"} {
		t.Run(fault, func(t *testing.T) {
			n := newNetwork(t, 2, 3, 1)
			keys := n.create("a")
			peer, stale := n.party(1).peer, n.export(n.party(1), false)
			keys = append(keys, n.create("b")...)
			latest := n.export(n.party(1), false)
			n.killAll(n.parties())
			d := n.restore(peer, stale, memdisk.New(nil))
			switch fault {
			case "lacks a listed key after a start":
				x := n.startParty(0, 1, d)
				n.pass(time.Second)
				n.kill(x)
				d = x.disk
				fallthrough
			case "lacks a listed key":
				n.restore(peer, stale, d, keys[1].ID)
			case "is damaged":
				damaged := t.TempDir()
				must(0, os.CopyFS(damaged, os.DirFS(latest)))
				must(0, os.RemoveAll(filepath.Join(damaged, "transcripts")))
				n.restore(peer, damaged, d)
			case "is interrupted":
				ctx, cancel := context.WithCancel(t.Context())
				if cancel(); second(n.operator(peer).Restore(ctx, os.DirFS(latest), d, nil)) == nil {
					t.Fatal("the restore was not interrupted")
				}
			}
			if _, err := d.Read(string(store.Restored)); err == nil {
				t.Error("the party keeps the mark of the earlier restore")
			}
			n.startParty(0, 1, d)
			n.startParty(0, 2, memdisk.New(nil))
			n.startParty(0, 3, memdisk.New(nil))
			n.pass(2 * time.Second)
			n.checkRefuses(0, keys[1], "restore")
			n.restoreOn(n.party(1), latest, n.party(1).disk, keys[0].ID, keys[1].ID)
			n.checkNamed(0, keys)
		})
	}
}

func TestAnExportToTheUsualDirectoryRecordsPresentRanks(t *testing.T) {
	for _, mirror := range []bool{false, true} { // which keeps the copies of the index that an export removes
		t.Run(fmt.Sprint("mirror ", mirror), func(t *testing.T) {
			n := newNetwork(t, 3, 5, 1)
			labels := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
			_, usual := n.makeAndLose(labels...)
			keys := n.create(labels...)
			n.restoreOn(n.party(3), usual, n.party(3).disk)
			n.checkKept("after the clash", keys)
			name := filepath.Join(usual, must(fs.Glob(os.DirFS(usual), "index-*"))[0])
			earlier := must(os.ReadFile(name))
			must(n.operator(n.party(1).peer).Export(t.Context(), readable(n.party(1).disk), usual, time.Unix(1, 0)))
			if mirror {
				must(0, os.WriteFile(name, earlier, 0o600))
			}
			n.loseAll(usual, n.party(1).peer)
			n.checkKept("after a restore of every disk", keys)
		})
	}
}
