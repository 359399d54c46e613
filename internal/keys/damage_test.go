package keys

import (
	"cmp"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/backup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/keys/succession"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

var damageSeeds = flag.Uint64("damage-seeds", 1, "how many ways to damage each file of each kind of backup")

// backedUp is an epoch, and a backup of it that a test may damage.
type backedUp struct {
	*network
	epoch *fixture.Cluster
	dir   string
	sound *memdisk.Disk // the exporter's
	// keys are those of each transcript's file.
	keys      map[string][]service.KeyInfo
	inherited []service.KeyInfo
	endFile   string // the file of the handover's end
	old       map[ident.Party]*memdisk.Disk
}

// backupKinds are the stages of a cluster's life at which a backup is made.
var backupKinds = []string{"first epoch", "successor", "successor that made a key", "retired predecessor"}

func newBackedUp(t *testing.T, kind string) *backedUp {
	n := newNetwork(t, 2, 3, 1)
	b := &backedUp{network: n, epoch: n.Cluster, keys: map[string][]service.KeyInfo{}, old: map[ident.Party]*memdisk.Disk{}}
	keys := n.someKeys()
	if kind != "first epoch" {
		b.inherited = keys
		b.epoch = n.succeed(n.Cluster, 2, 3, partySet(1, 2))
		n.handOver(b.epoch)
		for _, x := range n.partiesOf(n.Cluster) {
			b.old[x.peer.Party] = x.disk
		}
	}
	if kind == "successor that made a key" || kind == "retired predecessor" {
		n.createAt(b.epoch, "made")
	}
	n.pass(time.Second)
	one := n.partiesOf(b.epoch)[0]
	b.dir = n.export(one, false)
	b.sound = one.disk.Snapshot()
	for _, r := range one.store.Runs() {
		name := store.FileName("transcripts", r.ID)
		for i := range r.Keys {
			b.keys[name] = append(b.keys[name], service.KeyInfo(one.store.Entry(one.store.ShareOf(r, i))))
		}
		if r.Keys == 0 {
			b.endFile = name
		}
	}
	if kind == "retired predecessor" {
		certificate := string(n.ending(one))
		must(0, b.epoch.Revise(func(c *manifest.Contents) {
			c.Retired = true
			c.Ending = certificate
		}))
	}
	n.later[0] = n.Cluster
	n.Cluster = b.epoch
	n.tagger = approval.NewTagger(b.epoch.Client, b.epoch.Manifest)
	return b
}

func (b *backedUp) cellNumber() ident.Cell { return b.Manifest.Cells[0].Number }

func (b *backedUp) as(p ident.Party) backup.Operator {
	return b.operator(ident.Peer{Cell: b.cellNumber(), Party: p})
}

// files returns the index, its copy and the transcripts, in that order.
func (b *backedUp) files() []string {
	return slices.Concat(must(fs.Glob(os.DirFS(b.dir), "index*")), must(fs.Glob(os.DirFS(b.dir), "transcripts/*")))
}

// spoil copies the backup, and flips a bit in some files, cuts them short or removes them.
func (b *backedUp) spoil(rng *rand.Rand, how string, names ...string) (dir string) {
	dir = b.t.TempDir()
	must(0, os.CopyFS(dir, os.DirFS(b.dir)))
	for _, name := range names {
		path := filepath.Join(dir, name)
		data := must(os.ReadFile(path))
		switch how {
		case "flip":
			data[rng.IntN(len(data))] ^= 1 << rng.IntN(8)
		case "cut":
			data = data[:rng.IntN(len(data))]
		}
		must(0, os.WriteFile(path, data, 0o600))
		if how == "remove" {
			must(0, os.Remove(path))
		}
	}
	return dir
}

// startFrom ends every process, and starts the epoch with one disk and the rest empty.
func (b *backedUp) startFrom(d *memdisk.Disk) {
	b.killAll(slices.Clone(b.nodes))
	b.startParty(b.cellNumber(), 1, d)
	b.startParty(b.cellNumber(), 2, memdisk.New(nil))
	b.startParty(b.cellNumber(), 3, memdisk.New(nil))
	b.startDesk(b.cellNumber(), 1)
	b.pass(time.Second)
}

// checkSigns demands that every party may sign, with just those keys.
func (b *backedUp) checkSigns(keys []service.KeyInfo) {
	b.t.Helper()
	for _, x := range b.partiesOf(b.epoch) {
		if b.checkHeld(x, keys); !x.Usable() {
			b.t.Fatalf("%v has %d keys, and may not sign", x.peer, len(keys))
		}
	}
}

// checkServes demands that the epoch lists just those keys and makes another, or with none, that it does neither.
func (b *backedUp) checkServes(keys []service.KeyInfo) {
	b.t.Helper()
	desk := b.startDesk(b.cellNumber(), 4)
	defer b.kill(desk)
	list := call(b.network, desk.desk.List, service.ListKeys{})
	find := call(b.network, desk.desk.Find, service.FindKey{Group: "g", Label: "new"})
	made := call(b.network, desk.create, wanting("new"))
	if keys == nil {
		if list.code() != service.Retry || find.code() != service.Retry || made.code() != service.Retry {
			b.t.Fatalf("a key may be missing, yet listing gives %v, finding %v and creating %v", list, find, made)
		}
		return
	}
	unlisted := slices.ContainsFunc(keys, func(key service.KeyInfo) bool { return !slices.Contains(list.value.Keys, key) })
	if unlisted || len(list.value.Keys) != len(keys) || find.code() != service.UnknownKey || made.refusal != nil {
		b.t.Fatalf("with the keys %v, listing gives %v, finding %v and creating %v", keys, list, find, made)
	}
}

// keysBut returns the keys of all the other files.
func (b *backedUp) keysBut(names ...string) (keys []service.KeyInfo) {
	for _, name := range b.files() {
		if !slices.Contains(names, name) {
			keys = append(keys, b.keys[name]...)
		}
	}
	return keys
}

func (b *backedUp) handOverAgain() {
	for p := range ident.Party(len(b.old)) {
		b.startParty(0, p+1, b.old[p+1].Snapshot())
	}
	b.handOver(b.epoch)
	b.pass(time.Second)
}

// loseAllAndRecover restores a backup in which some files were spoilt, and then does as docs/operate/backup.md says.
// Only the keys of those files may be lost, and each command's verdict must be what the cluster then does.
func (b *backedUp) loseAllAndRecover(dir string, spoilt ...string) {
	t, ctx := b.t, b.t.Context()
	left := b.keysBut(spoilt...)
	verified := must(b.as(2).Verify(ctx, os.DirFS(dir)))
	d := memdisk.New(nil)
	restored := must(b.as(1).Restore(ctx, os.DirFS(dir), d, nil))
	if fmt.Sprint(verified.Err(), keysIn(verified)) != fmt.Sprint(restored.Err(), keysIn(restored)) || verified.Keys != len(left) {
		t.Fatalf("%d keys are left; verify gives %+v, and restore %+v", len(left), verified, restored)
	}
	b.startFrom(d.Snapshot())
	b.giveUpLost() // so that any refusal is the parties' own
	endless := !b.Manifest.Retired && !slices.ContainsFunc(append(b.files()[:2], b.endFile), func(name string) bool { return !slices.Contains(spoilt, name) })
	if restored.Unended != endless {
		t.Fatalf("with the handover's end lost %t, restore gives %+v", endless, restored)
	}
	if !endless {
		b.checkSigns(left)
	}
	if verified.Err() == nil {
		b.checkServes(b.keysBut())
		return
	}
	b.checkServes(nil)

	accepted := t.TempDir()
	exported := must(b.as(1).Export(ctx, readable(d), accepted, time.Unix(0, 0)))
	restored = must(b.as(1).Restore(ctx, os.DirFS(accepted), d, nil))
	verdict := cmp.Or(restored.Err(), restored.Short())
	if len(restored.Problems) > 0 || fmt.Sprint(verdict) != fmt.Sprint(cmp.Or(exported.Err(), exported.Short())) {
		t.Fatalf("accepting the loss, export gives %+v, and restore %+v", exported, restored)
	}
	b.startFrom(d)
	b.giveUpLost()
	lost := slices.DeleteFunc(slices.Clone(b.inherited), func(key service.KeyInfo) bool { return slices.Contains(left, key) })
	if again := !b.Manifest.Retired && (len(lost) > 0 || restored.Unended); again != (verdict != nil) {
		t.Fatalf("the last epoch has %d keys that this one lacks, and the verdict is %v", len(lost), verdict)
	}
	if verdict != nil {
		b.checkServes(nil)
		b.handOverAgain()
		left = append(left, lost...)
	}
	b.checkSigns(left)
	b.checkServes(left)
}

func TestDamageToABackupCostsOnlyTheKeysOfItsFile(t *testing.T) {
	t.Parallel()
	for _, kind := range backupKinds {
		for _, how := range []string{"flip", "cut", "remove"} {
			t.Run(kind+"/"+how, func(t *testing.T) {
				t.Parallel()
				b := newBackedUp(t, kind)
				for seed := range *damageSeeds {
					b.damageEachFile(rand.New(rand.NewPCG(seed, 1)), how)
				}
			})
		}
	}
}

// damageEachFile spoils each file alone, and then with the handover's end or another.
func (b *backedUp) damageEachFile(rng *rand.Rand, how string) {
	files := b.files()
	for _, name := range files {
		other := cmp.Or(b.endFile, files[2+rng.IntN(len(files)-2)])
		for _, names := range [][]string{{name}, slices.Compact([]string{name, other})} {
			b.t.Logf("%s %v", how, names)
			dir := b.spoil(rng, how, names...)
			b.loseAllAndRecover(dir, names...)

			exported := must(b.as(1).Export(b.t.Context(), readable(b.sound), dir, time.Unix(1, 0)))
			verified := must(b.as(3).Verify(b.t.Context(), os.DirFS(dir)))
			if err := cmp.Or(exported.Err(), verified.Err(), verified.Short()); err != nil || verified.Keys != len(b.keysBut()) {
				b.t.Fatalf("after an export from a party that has every key, %d are there: %v", verified.Keys, err)
			}
		}
	}
}

// The indexes of earlier releases do not repeat the end of the handover, any more than these that are gone.
func TestABackupThatLacksTheHandoversEndAltogetherIsRecovered(t *testing.T) {
	t.Parallel()
	for _, kind := range backupKinds[1:] {
		b := newBackedUp(t, kind)
		for _, name := range b.files()[2:] {
			t.Logf("%s, without %s", kind, name)
			names := slices.Compact(append(b.files()[:2], b.endFile, name))
			dir := b.spoil(nil, "remove", names...)
			b.loseAllAndRecover(dir, names...)
		}
	}
}

func TestAKeyThatASuccessorMadeShowsThatItsHandoverHasEnded(t *testing.T) {
	b := newBackedUp(t, "successor that made a key")
	dir := b.spoil(nil, "remove", append(b.files()[:2], b.endFile)...)
	b.startFrom(b.restore(ident.Peer{Cell: b.cellNumber(), Party: 1}, dir, memdisk.New(nil)))
	if b.checkSigns(b.keysBut()); slices.ContainsFunc(b.parties(), (*node).Unended) {
		t.Error("a further successor could pass over the epoch, and lose that key")
	}
}

// acceptLoss starts a successor without one file of inherited keys, as its operator has accepted.
func acceptLoss(t *testing.T) (b *backedUp, lost string) {
	b = newBackedUp(t, "successor")
	lost = b.files()[2+slices.IndexFunc(b.files()[2:], func(name string) bool { return name != b.endFile })]
	peer := ident.Peer{Cell: b.cellNumber(), Party: 1}
	d := b.restore(peer, b.spoil(nil, "remove", lost), memdisk.New(nil))
	b.startFrom(b.restore(peer, b.export(&node{peer: peer, disk: d}, false), d))
	return b, lost
}

func TestASuccessorThatLacksInheritedKeysSaysSoAndHandsNoneOn(t *testing.T) {
	b, _ := acceptLoss(t)
	if b.pass(succession.StallAfter); !slices.Contains(b.parties()[0].alarms, status.HandoverStalled) {
		t.Errorf("its alarms are %v", b.parties()[0].alarms)
	}
	courier := b.startCourier(b.succeed(b.epoch, 2, 3, partySet(1, 2)).Manifest).courier
	if b.pass(3 * time.Second); !strings.Contains(courier.Progress().Trouble, "keys that were handed over") {
		t.Errorf("a further handover comes to %+v", courier.Progress())
	}
}

func TestARetirementGivesUpKeysThatBothEpochsHaveLost(t *testing.T) {
	b, lost := acceptLoss(t)
	for p := range ident.Party(3) {
		b.startParty(0, p+1, newDisk())
	}
	courier := b.startCourier(b.Manifest)
	if b.pass(5 * time.Second); !strings.Contains(courier.courier.Progress().Trouble, "retiring") {
		t.Fatalf("the handover comes to %+v", courier.courier.Progress())
	}
	b.checkServes(nil)
	certificate := string(b.ending(b.partiesOf(b.epoch)[0]))
	must(0, b.Revise(func(c *manifest.Contents) {
		c.Retired = true
		c.Ending = certificate
	}))
	for _, x := range b.partiesOf(b.epoch) {
		x.SetManifest(b.Manifest)
	}
	b.pass(time.Second)
	b.checkServes(b.keysBut(lost))
}

func TestABackupFromTheMiddleOfAHandoverIsNeverCalledWhole(t *testing.T) {
	n := newNetwork(t, 2, 3, 1)
	keys := n.someKeys()
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	var first *wire.Inherit
	n.meddle = func(p *packet) bool {
		m, ok := p.m.(*wire.Inherit)
		first = cmp.Or(first, m)
		return !ok || m.Serial == first.Serial
	}
	courier, one := n.startCourier(next.Manifest), n.partiesOf(next)[0]
	n.until("some keys", func() bool { return one.Count() > 0 && one.store.Saved() })
	o, dir := n.operator(one.peer), os.DirFS(n.export(one, false))
	if r := must(o.Verify(t.Context(), dir)); r.Keys == len(keys) || r.Err() == nil {
		t.Fatalf("before the end, it verifies as %+v", r)
	}
	n.meddle = nil
	n.awaitEnd(courier)
	certificate := string(n.ending(one))
	must(0, next.Revise(func(c *manifest.Contents) {
		c.Retired = true
		c.Ending = certificate
	}))
	d := memdisk.New(nil)
	if r := must(n.operator(one.peer).Restore(t.Context(), dir, d, nil)); r.Err() == nil || n.restartOn(one, d).copier.Whole() {
		t.Errorf("after the retirement, it restores as %+v", r)
	}
}
