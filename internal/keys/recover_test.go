package keys

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/index"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

func (n *network) wipe(x *node) *node { return n.restartOn(x, memdisk.New(nil)) }

// corruptFirstRun flips a bit of the first certified transcript on the party's disk.
func (x *node) corruptFirstRun() { x.disk.Corrupt(firstLog, 200*8) }

// untilCertain fails if a party could ever call one of the keys unknown.
func (n *network) untilCertain(x *node, keys []service.KeyInfo) {
	n.t.Helper()
	var absent ident.Key
	binary.BigEndian.PutUint64(absent[:], n.rng.Uint64())
	n.until("certainty", func() bool { return x.Unknown(absent) })
	n.checkHeld(x, keys)
}

// untilReadable asks a party for the keys at each step while its index cannot give them, and fails if it calls one unknown.
func (n *network) untilReadable(x *node, keys []service.KeyInfo) {
	n.t.Helper()
	n.until("a sound index", func() bool {
		for _, key := range keys {
			if x.Unknown(key.ID) {
				n.t.Fatalf("%v calls %v unknown", x.peer, key)
			}
		}
		_, unread := x.store.LookNow(toVouch(service.VouchKeys{Keys: keys}))
		return unread == nil
	})
}

func sameShare(a, b *Share) bool {
	place := a.Position() == b.Position() && a.Column() == b.Column()
	return place && a.Entry() == b.Entry() && a.Secret == b.Secret && a.Point == b.Point && a.Public == b.Public && a.Bond == b.Bond
}

// counterpart returns the party's file of some name. Each party has other names for its segments.
func (x *node) counterpart(name string) []byte {
	if strings.HasSuffix(name, index.Suffix) {
		name = indexDir + "/" + must(x.disk.List(indexDir))[0].Name
	}
	return must(x.disk.Read(name))
}

func TestRestartNeedsNoPeerAndNoArithmetic(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	keys := n.create("a", "b")
	old := n.party(1)
	x := n.startParty(0, 1, old.disk.Snapshot())
	n.checkHeld(x, keys)
	if !sameShare(x.Find(keys[0].ID), old.Find(keys[0].ID)) || x.Usable() || x.Bytes() != x.disk.Used() {
		t.Error("the share changed, the party is usable before any peer has spoken, or it miscounts its disk")
	}
	secret := x.Find(keys[0].ID).Secret.Bytes()
	for _, f := range x.disk.Files() {
		if bytes.Contains(must(x.disk.Read(f.Name)), secret[:]) {
			t.Errorf("%s holds a share in the clear", f.Name)
		}
	}
}

func TestWipedOrOldPartyRecoversFromOnePeer(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	keys := n.create("a")
	old := n.party(1).disk.Snapshot()
	keys = append(keys, n.create("b", "c")...)
	n.untilCertain(n.restartOn(n.party(1), old), keys)

	keeper := n.party(7)
	n.kill(keeper)
	for _, x := range n.parties() {
		n.kill(x)
	}
	for p := ident.Party(1); p < 7; p++ {
		n.startParty(0, p, memdisk.New(nil))
	}
	n.pass(time.Second)
	if o := call(n, n.coordinator(1).desk.Get, service.GetKey{ID: keys[0].ID}); o.code() != service.Retry {
		t.Fatalf("six empty parties said %v", o)
	}
	n.startParty(0, 7, keeper.disk)
	for _, x := range n.parties() {
		n.untilCertain(x, keys)
	}
	n.pass(0)
	n.checkSettled(keys)
	n.checkShares(keys[2].ID)
}

func TestUsableNeedsThresholdAndCertainNeedsAll(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	for _, x := range n.parties() {
		n.kill(x)
	}
	for p := ident.Party(1); p <= 7; p++ {
		n.startParty(0, p, newDisk())
		if n.pass(0); n.party(1).Usable() != (p >= 4) || n.party(1).copier.Certain() != (p == 7) {
			t.Fatalf("with %d up: usable %t, certain %t", p, n.party(1).Usable(), n.party(1).copier.Certain())
		}
	}
	n.kill(n.party(7))
	if n.pass(time.Second); !n.party(1).copier.Certain() {
		t.Error("a peer that has gone can have made no key")
	}
}

func TestAnyDamagedFileIsMended(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := slices.Concat(n.create("a"), n.create("b", "c"))
	good := n.party(1).disk.Snapshot()
	for _, f := range good.Files() {
		for _, damage := range []func(*memdisk.Disk){
			func(d *memdisk.Disk) { d.Corrupt(f.Name, 3) },
			func(d *memdisk.Disk) { d.Corrupt(f.Name, 100) },
			func(d *memdisk.Disk) { d.Corrupt(f.Name, uint64(f.Size*8-1)) },
			func(d *memdisk.Disk) { d.Truncate(f.Name, f.Size/2) },
			func(d *memdisk.Disk) { d.Truncate(f.Name, 0) },
			func(d *memdisk.Disk) { _ = d.Remove(f.Name) },
			func(d *memdisk.Disk) { _ = d.Replace(f.Name, n.party(2).counterpart(f.Name)) },
		} {
			d := good.Snapshot()
			damage(d)
			x := n.startParty(0, 1, d)
			n.untilReadable(x, keys)
			n.untilCertain(x, keys)
			n.pass(time.Second)
			n.checkShares(keys[0].ID)
			for _, r := range x.store.Runs() {
				must(x.store.Files.Read(r.ID))
			}
			n.checkSettled(keys)
			n.kill(x)
		}
	}
}

func TestALabelIsFoundAgainFromAnyOneKindOfFile(t *testing.T) {
	t.Parallel()
	for _, spared := range []string{transcriptDir, "keys/shares"} {
		n := newNetwork(t, 2, 3, 1)
		keys := n.create("a")
		n.pass(time.Second)
		var disks []*memdisk.Disk
		for _, x := range n.parties() {
			d := memdisk.New(nil)
			for _, f := range must(x.disk.List(spared)) {
				_ = d.Replace(spared+"/"+f.Name, must(x.disk.Read(spared+"/"+f.Name)))
			}
			n.kill(x)
			disks = append(disks, d)
		}
		for i, d := range disks {
			n.startParty(0, ident.Party(i+1), d)
		}
		n.pass(2 * time.Second)
		n.checkNamed(0, keys)
	}
}

func TestDamageWhileRunningIsFoundInTime(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.create("a")
	n.pass(time.Second)
	x := n.party(1)
	x.corruptFirstRun()
	n.pass(store.RescrubEvery + time.Second)
	must(x.store.Files.Read(x.store.Runs()[0].ID))
}

func TestPartyWithAFullDiskStillHoldsAndServesKeys(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := slices.Concat(n.create("a"), n.create("b"))
	full := memdisk.New(nil)
	full.SetCapacity(0)
	n.untilCertain(n.restartOn(n.party(1), full), keys)
	n.kill(n.party(2))
	n.wipe(n.party(3))
	n.untilCertain(n.startParty(0, 2, memdisk.New(nil)), keys)
	for room := int64(0); room < 4000; room += 100 { // so that appends are torn too
		full.SetCapacity(room)
		n.pass(store.SaveRetry + catchup.Period)
	}
	n.checkSettled(keys)
}

func TestTranscriptThatNobodyCanReadDoesNotStopSigning(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.create("a")
	kept := n.create("b")
	for _, x := range n.parties() {
		x.corruptFirstRun()
	}
	x := n.wipe(n.party(1))
	n.until("the party is usable", x.Usable)
	if n.checkHeld(x, kept); x.copier.Certain() {
		t.Error("the party would call an existing key unknown")
	}
}

func TestNewCellFillsAndNeverCallsAConfirmedKeyUnknown(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	n.addCell(1)
	n.addCell(2) // which may lag, unlike the second
	for _, x := range n.parties() {
		n.untilCertain(x, keys)
	}
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched || p.to.peer.Cell == 1 }
	keys = append(keys, n.create("b")...)
	n.meddle = nil
	for _, x := range n.parties() {
		n.untilCertain(x, keys)
	}
	if o := call(n, n.startDesk(1, 3).create, wanting("c")); o.refusal == nil || !strings.Contains(o.refusal.Message, "cell 0") {
		t.Errorf("the second cell made a key: %v", o)
	}
	for _, x := range n.parties() {
		if x.peer.Cell == 0 {
			n.kill(x)
		}
	}
	n.startCell(0)
	if again := n.create("a", "b"); !slices.Equal(again, keys) {
		t.Errorf("after the first cell was wiped: got %v, want %v", again, keys)
	}
	n.pass(0)
	n.checkSettled(keys)
}

func TestNewCellIsNotUsableWithoutItsKeys(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched }
	n.addCell(1)
	n.pass(time.Second)
	for _, x := range n.parties() {
		if x.Usable() != (x.peer.Cell == 0) {
			t.Errorf("%v: usable %t with %d keys", x.peer, x.Usable(), x.Count())
		}
	}
	n.meddle = nil
	for _, x := range n.parties() {
		if n.untilCertain(x, keys); !x.Usable() {
			t.Errorf("%v has its keys and is not usable", x.peer)
		}
	}
}

func TestOtherCellIsUncertainWhileItMayLag(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2) // which may lag, unlike the second
	n.pass(0)
	twin := n.find(func(p ident.Peer) bool { return p.Cell == 2 && p.Party == 1 })
	certified := false
	n.meddle = func(p *packet) bool {
		certified = certified || p.m.Type() == wire.TypeCertify
		return !certified || p.to.peer.Cell != 2
	}
	keys := n.create("a")
	if twin.copier.Certain() {
		t.Error("a confirmed key is unknown in a cell that has not heard of it yet")
	}
	n.meddle = nil
	n.untilCertain(twin, keys)
	if n.kill(n.party(1)); twin.copier.Certain() {
		t.Error("a party is certain although it is cut off from the cell that makes keys")
	}
}

func TestEmptyCloneDoesNotVouchForItsTwin(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.create("a")
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched }
	x := n.wipe(n.party(1))
	n.wipe(n.party(3))
	n.startParty(0, 2, memdisk.New(nil))
	if n.pass(time.Second); x.copier.Certain() {
		t.Error("a party is certain although one incarnation of a peer lists a key that it lacks")
	}
}

func TestRollbackOfEveryoneKeepsBothKeysOfALabel(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	backup := n.party(1).disk.Snapshot()
	n.rollBackToFirstStart()
	keys = append(keys, n.create("a")...)
	n.restartOn(n.party(1), backup)
	n.pass(time.Second)
	n.checkSettled(keys)
	// One party's word moves no label.
	if got := n.create("a"); got[0] != keys[1] || !strings.Contains(n.party(2).Logged(), "two keys") {
		t.Errorf("got %v, want %v and an error in the log", got, keys[1])
	}
	if slices.ContainsFunc(n.parties(), func(x *node) bool { return !slices.Contains(x.alarms, status.LabelClash) }) {
		t.Error("some party has raised no alarm")
	}
}

func TestCatchingUpIsBoundedAndIdlingIsCheap(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	var keys []service.KeyInfo
	for i := range 3*wire.MaxFetch - 10 {
		keys = append(keys, n.create(fmt.Sprint(i))...)
	}
	n.kill(n.party(3))
	open, fetched, sent := 0, 0, 0
	n.meddle = func(p *packet) bool {
		switch m := p.m.(type) {
		case *wire.Fetch:
			if open++; open > catchup.FetchesAtOnce {
				t.Errorf("%d fetches at once", open)
			}
		case *wire.Fetched:
			open, fetched = open-1, fetched+len(m.Records)
		}
		sent += len(wire.Append(nil, p.m))
		return true
	}
	x := n.wipe(n.party(1))
	n.until("the party is usable", x.Usable)
	n.checkHeld(x, keys)
	n.pass(time.Second)
	sent = 0
	if n.pass(time.Minute); fetched != len(keys) || sent > 200 {
		t.Errorf("%d transcripts fetched for %d, and %d bytes sent in an idle minute", fetched, len(keys), sent)
	}
}
