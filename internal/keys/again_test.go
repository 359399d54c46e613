package keys

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/policy"
)

func TestARestoreThatFailsWithdrawsAnEarlierOnesWord(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"lacks a listed key", "lacks a listed key after a start", "is damaged", "is interrupted", "is interrupted after a start"} {
		t.Run(fault, func(t *testing.T) {
			n := newNetwork(t, 2, 3, 1)
			keys := n.create("a")
			peer, stale := n.party(1).peer, n.export(n.party(1), false)
			keys = append(keys, n.create("b")...)
			latest := n.export(n.party(1), false)
			n.killAll(n.parties())
			d := n.restore(peer, stale, memdisk.New(nil))
			fault, started := strings.CutSuffix(fault, " after a start")
			if started {
				x := n.startParty(0, 1, d)
				n.pass(time.Second)
				n.kill(x)
			}
			switch fault {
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

func TestPeersOfAStaleRestoreDoNotUndoAFailedOne(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"lacks a listed key", "is interrupted"} {
		for _, cure := range []string{"the latest backup", "its own export", "removing the mark"} {
			t.Run(fault+", then "+cure, func(t *testing.T) {
				n := newNetwork(t, 2, 3, 1)
				keys := n.create("a")
				peer, stale := n.party(1).peer, n.export(n.party(1), false)
				keys = append(keys, n.create("b")...)
				latest := n.export(n.party(1), false)
				n.loseAll(stale, peer)
				n.checkNamed(0, keys[:1])

				d := n.party(1).disk
				n.kill(n.party(1))
				if fault == "is interrupted" {
					ctx, cancel := context.WithCancel(t.Context())
					if cancel(); second(n.operator(peer).Restore(ctx, os.DirFS(latest), d, nil)) == nil {
						t.Fatal("the restore was not interrupted")
					}
				} else {
					n.restore(peer, stale, d, keys[1].ID)
				}
				x := n.startParty(0, 1, d)
				n.pass(2 * time.Second)
				if o := n.tryCreate("b"); o.code() != service.Retry || !strings.Contains(o.refusal.Message, "last restore failed") {
					t.Fatalf("a label whose key is missing got %v, %v", o.value, o.refusal)
				}
				if slices.ContainsFunc(n.parties(), func(x *node) bool { return x.store.Unfinished() > 0 }) {
					t.Fatal("a peer has stored a second key for that label")
				}
				if x.copier.Whole() || n.create("a")[0] != keys[0] {
					t.Fatal("the party is whole, or a label that it has does not give its key")
				}

				switch cure {
				case "the latest backup":
					n.restoreOn(x, latest, d)
				case "its own export":
					keys = keys[:1]
					n.giveUpLost()
					n.restoreOn(x, n.export(x, false), d)
				case "removing the mark":
					keys = keys[:1]
					n.giveUpLost()
					n.kill(x)
					must(0, d.Erase(string(store.RestoreUnfinished)))
					n.startParty(0, 1, d)
					n.pass(2 * time.Second)
				}
				n.checkNamed(0, append(keys, n.create("c")...))
			})
		}
	}
}

func TestDeletingTheMarkOfAFailedRestoreMakesNoPartyWholeByItself(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.create("a")
	n.create("b")
	peer, dir := n.party(1).peer, n.export(n.party(1), false)
	later := n.create("c")[0].ID
	n.killAll(n.parties())
	check := func(how string, d *memdisk.Disk) {
		must(0, d.Erase(string(store.RestoreUnfinished)))
		x := n.startParty(0, 1, d)
		if n.kill(x); x.copier.Whole() || x.store.Unlogged() {
			t.Errorf("after a restore %s, the party passes for whole, or would beside peers like it", how)
		}
	}
	check("that lacks a listed key", n.restore(peer, dir, n.restore(peer, dir, memdisk.New(nil)), later))
	for room := n.restore(peer, dir, memdisk.New(nil)).Used() - 1; room > 0; room -= 100 {
		d := memdisk.New(nil)
		if d.SetCapacity(room); second(n.operator(peer).Restore(t.Context(), os.DirFS(dir), d, nil)) == nil {
			t.Fatalf("a restore fits in %d bytes", room)
		}
		d.SetCapacity(1 << 30)
		check(fmt.Sprintf("with room for %d bytes", room), d)
	}
}

func TestAnExportToTheUsualDirectoryRecordsPresentRanks(t *testing.T) {
	t.Parallel()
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

// unsyncedRemovals is a disk on which a power cut undoes every plain removal.
type unsyncedRemovals struct{ *memdisk.Disk }

func (unsyncedRemovals) Remove(string) error { return nil }

func TestNoPowerCutBringsBackTheMarkOfARestore(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.create("a")
	peer, stale := n.party(1).peer, n.export(n.party(1), false)
	later := n.create("b")[0].ID
	n.killAll(n.parties())
	for how, unmark := range map[string]func(host.Disk){
		"a restore that failed": func(d host.Disk) {
			must(n.operator(peer).Restore(t.Context(), os.DirFS(stale), d, keyList(later)))
		},
		"a start": func(d host.Disk) {
			h := hosttest.New(1)
			Open(h, d, Config{Manifest: n.Manifest, Secret: n.Parties[0], Self: peer, Gate: func() *policy.Gate { return nil }})
			for h.Step() {
			}
		},
	} {
		d := n.restore(peer, stale, memdisk.New(nil))
		if unmark(unsyncedRemovals{d}); second(d.Read(string(store.Restored))) == nil {
			t.Errorf("after %s and a power cut, the party has the mark again", how)
		}
	}
}
