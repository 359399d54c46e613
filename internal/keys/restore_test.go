package keys

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/backup"
	"keelway.example/oncesig/internal/protocol/service"
)

const confirmedDir = "keys/confirmed"

// without returns a copy of a disk that lacks some directories.
func without(d *memdisk.Disk, dirs ...string) *memdisk.Disk {
	d = d.Snapshot()
	for _, f := range d.Files() {
		if slices.ContainsFunc(dirs, func(dir string) bool { return strings.HasPrefix(f.Name, dir+"/") }) {
			_ = d.Remove(f.Name)
		}
	}
	return d
}

func readable(d *memdisk.Disk) fstest.MapFS {
	files := fstest.MapFS{}
	for _, f := range d.Files() {
		files[f.Name] = &fstest.MapFile{Data: must(d.Read(f.Name))}
	}
	return files
}

func (n *network) operator(peer ident.Peer) backup.Operator {
	e := n.epochOf(peer.Cell)
	return backup.Operator{Manifest: e.Manifest, Secret: e.Parties[peer.Party-1], Cell: peer.Cell}
}

// export makes a backup. An old one does not say which keys are confirmed, like those of earlier releases.
func (n *network) export(x *node, old bool) (dir string) {
	d, dir := x.disk, n.t.TempDir()
	if old {
		d = without(d, confirmedDir)
	}
	must(n.operator(x.peer).Export(n.t.Context(), readable(d), dir, time.Unix(0, 0)))
	return dir
}

func (n *network) restore(peer ident.Peer, dir string, d *memdisk.Disk, known ...ident.Key) *memdisk.Disk {
	return must(d, second(n.operator(peer).Restore(n.t.Context(), os.DirFS(dir), d, keyList(known...))))
}

// keyList is nil without keys.
func keyList(ids ...ident.Key) *backup.KeyList {
	if len(ids) == 0 {
		return nil
	}
	list := new(backup.KeyList)
	for _, id := range ids {
		list.Add(service.KeyInfo{ID: id})
	}
	return list
}

func keysIn(r *backup.Report) (keys []service.KeyInfo) {
	must(0, r.EachKey(context.Background(), func(key service.KeyInfo) error {
		keys = append(keys, key)
		return nil
	}))
	return keys
}

func second[T any](_ T, err error) error { return err }

// restoreOn stops a party, restores a backup to a disk, and starts the party on that.
func (n *network) restoreOn(x *node, dir string, d *memdisk.Disk, known ...ident.Key) {
	n.kill(x)
	n.startParty(x.peer.Cell, x.peer.Party, n.restore(x.peer, dir, d, known...))
	n.pass(2 * time.Second)
}

func (n *network) killAll(nodes []*node) {
	for _, x := range nodes {
		n.kill(x)
	}
}

// wipeAll starts those parties on empty disks, all at once.
func (n *network) wipeAll(nodes []*node) {
	n.killAll(nodes)
	for _, x := range nodes {
		n.startParty(x.peer.Cell, x.peer.Party, memdisk.New(nil))
	}
	n.pass(2 * time.Second)
}

// checkRefuses demands that a cell neither gives a key's label another, nor calls the key unknown, nor lists keys without it.
func (n *network) checkRefuses(cell ident.Cell, key service.KeyInfo, advice string) {
	n.t.Helper()
	desk := n.startDesk(cell, 4)
	defer n.kill(desk)
	if o := call(n, desk.create, wanting(key.Label)); o.code() != service.Retry || !strings.Contains(o.refusal.Message, advice) {
		n.t.Fatalf("creating %v gave %v, %v", key, o.value, o.refusal)
	}
	find, get, list := call(n, desk.desk.Find, service.FindKey{Group: "g", Label: key.Label}), call(n, desk.desk.Get, service.GetKey{ID: key.ID}), call(n, n.listAsOneOfTwo(desk), service.ListKeys{})
	if find.code() != service.Retry || get.code() != service.Retry || list.code() != service.Retry {
		n.t.Fatalf("finding gave %v, getting %v and listing %v", find, get, list)
	}
}

func forBothFormats(t *testing.T, test func(t *testing.T, old bool)) {
	t.Run("a new backup", func(t *testing.T) { test(t, false) })
	t.Run("an old backup", func(t *testing.T) { test(t, true) })
}

func TestARestoreDoesNotConfirmAStrandedKey(t *testing.T) {
	t.Parallel()
	forBothFormats(t, func(t *testing.T, old bool) {
		n := newNetwork(t, 2, 3, 1)
		n.addCell(1)
		n.pass(time.Second)
		first := n.party(1)
		n.strand(0, "a")
		dir := n.export(first, old)
		n.startCell(0)
		keys := n.create("a")
		held := must(n.operator(first.peer).Survey(readable(n.party(1).disk)))
		if lost := must(must(n.operator(first.peer).Verify(t.Context(), os.DirFS(dir))).Compare(held)).Beyond; lost > 0 && !old {
			t.Error("a key that was never confirmed counts as lost")
		}
		for _, d := range []*memdisk.Disk{n.party(1).disk, memdisk.New(nil)} {
			n.restoreOn(n.party(1), dir, d)
			n.checkNamed(0, keys)
			n.checkNamed(1, keys)
		}
	})
}

// withLaterVoidKey returns a cluster in which label a has a confirmed key, and a void one of a later revision.
func withLaterVoidKey(n *network) (*network, []service.KeyInfo) {
	n.addCell(1)
	n.addCell(2)
	n.pass(time.Second)
	reviveFirst := n.strand(0, "a")
	n.settle(1, 2)
	reviveSecond := n.strand(1, "a")
	n.settle(0, 2)
	reviveFirst()
	keys := n.create("a")
	n.settle(0, 1, 2)
	reviveSecond()
	return n, keys
}

func TestARestoreDoesNotConfirmAVoidKey(t *testing.T) {
	t.Parallel()
	forBothFormats(t, func(t *testing.T, old bool) {
		n, keys := withLaterVoidKey(newNetwork(t, 2, 3, 1))
		n.restoreOn(n.party(1), n.export(n.party(1), old), memdisk.New(nil))
		for cell := range ident.Cell(3) {
			n.checkNamed(cell, keys)
		}
	})
}

func TestAVoidKeyStaysVoidWhenEveryDiskIsLost(t *testing.T) {
	t.Parallel()
	forBothFormats(t, func(t *testing.T, old bool) {
		n, keys := withLaterVoidKey(newNetwork(t, 2, 3, 1))
		dir := n.export(n.party(1), old)
		n.wipeAll(n.parties())
		restore := func(known ...ident.Key) {
			for _, x := range n.cell(0)[:2] { // t of them, since the cell was once removed
				n.restoreOn(x, dir, x.disk, known...)
			}
		}
		if restore(); old {
			n.checkRefuses(0, keys[0], "restore")
			restore(keys[0].ID)
		}
		n.checkNamed(0, keys)
	})
}

func TestABackupListsAVoidKeyWithoutItsLabel(t *testing.T) {
	t.Parallel()
	forBothFormats(t, func(t *testing.T, old bool) {
		n, keys := withLaterVoidKey(newNetwork(t, 2, 3, 1))
		o, dir := n.operator(n.party(1).peer), os.DirFS(n.export(n.party(1), old))
		held := keysIn(must(o.Verify(t.Context(), dir)))
		if len(held) != 2 || !old && !slices.Contains(held, keys[0]) || slices.ContainsFunc(held, func(key service.KeyInfo) bool { return key.Label != "" && key != keys[0] }) {
			t.Errorf("it lists %v, and clients know %v", held, keys)
		}
		if _, err := o.Restore(t.Context(), dir, memdisk.New(nil), keyList(held[0].ID, held[1].ID)); err == nil {
			t.Error("a list with both keys confirmed both")
		}
	})
}

func TestARestoreThatIsCutShortAnywhereCanBeRepeated(t *testing.T) {
	t.Parallel()
	forBothFormats(t, func(t *testing.T, old bool) {
		n := newNetwork(t, 2, 3, 1)
		keys := slices.Concat(n.create("a"), n.create("b"))
		n.settle(0) // so that the keys are of an earlier revision
		peer, dir := n.party(1).peer, n.export(n.party(1), old)
		size := n.restore(peer, dir, memdisk.New(nil)).Used()
		for room := size - 1; room > 0; room -= 100 {
			n.killAll(n.parties())
			d := memdisk.New(nil)
			d.SetCapacity(room)
			if second(n.operator(peer).Restore(t.Context(), os.DirFS(dir), d, nil)) == nil {
				t.Fatalf("a restore of %d bytes fits in %d", size, room)
			}
			d.SetCapacity(1 << 30)
			cut := n.startParty(0, 1, d.Snapshot())
			if n.kill(cut); cut.copier.Whole() {
				t.Fatalf("with room for %d bytes of %d, the party passes for whole", room, size)
			}
			n.startParty(0, 1, n.restore(peer, dir, d))
			n.startParty(0, 2, memdisk.New(nil))
			n.pass(time.Second)
			n.checkListedOnceAllAreUp(0, keys, "{3}")
		}
	})
}

func TestOneRestoredPartyServesWithTheSecondCellDown(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	n.addCell(1)
	keys := n.create("a")
	dir := n.export(n.party(1), false)
	n.killAll(slices.Concat(n.cell(1), n.cell(0)[4:]))
	n.wipeAll(n.cell(0))
	n.restoreOn(n.party(1), dir, memdisk.New(nil))
	n.checkListedOnceAllAreUp(0, keys, "{5,6,7}")
}

func TestOneRestoredPartyOfAnyCellRefillsThemAll(t *testing.T) {
	t.Parallel()
	forBothFormats(t, func(t *testing.T, old bool) {
		for cell := range ident.Cell(3) {
			n := newNetwork(t, 2, 3, 1)
			n.addCell(1)
			n.addCell(2)
			keys := n.create("a")
			dir := n.export(n.party(1), old)
			n.wipeAll(n.parties())
			n.checkRefuses(0, keys[0], "backup restore")
			n.restoreOn(n.cell(cell)[1], dir, memdisk.New(nil))
			keys = append(keys, n.create("b")...)
			for cell := range ident.Cell(3) {
				n.checkNamed(cell, keys)
			}
		}
	})
}

// The third cell need not copy a key before a client is told of it.
func TestARestoreInAThirdCellDoesNotSpeakForLaterKeys(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	n.create("a")
	n.restoreOn(n.cell(2)[0], n.export(n.party(1), false), memdisk.New(nil))
	third := n.cell(2)
	n.killAll(third)
	keys := n.create("b")
	n.wipeAll(n.parties())
	for _, x := range third {
		n.startParty(2, x.peer.Party, x.disk)
	}
	n.pass(time.Second)
	n.checkRefuses(0, keys[0], "backup restore")
}

func TestABackupThatLacksAListedKeyIsNotWhole(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	stale := n.export(n.party(1), false)
	keys = append(keys, n.create("b")...)
	report := must(n.operator(n.party(1).peer).Restore(t.Context(), os.DirFS(stale), memdisk.New(nil), keyList(keys[0].ID, keys[1].ID)))
	if len(report.Problems) != 1 || !strings.Contains(report.Problems[0].Error(), keys[1].ID.String()) {
		t.Errorf("the restore finds %v", report.Problems)
	}
	n.wipeAll(n.parties())
	n.restoreOn(n.party(1), stale, n.party(1).disk, keys[0].ID, keys[1].ID)
	n.checkRefuses(0, keys[1], "restore")
	n.restoreOn(n.party(1), stale, n.party(1).disk, keys[0].ID)
	n.checkNamed(0, keys[:1])
}

func TestAThirdCellsExportRefillsTheOthers(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	keys := n.create("a")
	n.pass(time.Second)
	n.wipeAll(slices.Concat(n.cell(0), n.cell(1)))
	n.checkRefuses(0, service.KeyInfo{Label: "b"}, "backup restore")
	n.restoreOn(n.party(1), n.export(n.cell(2)[0], false), n.party(1).disk)
	n.checkNamed(0, append(keys, n.create("b")...))
}
