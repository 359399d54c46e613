package keys

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	transcriptDir = "keys/transcripts"
	indexDir      = "keys/index"
	pendingDir    = "keys/pending"
	firstLog      = transcriptDir + "/0000000001.v2.log"
)

// afterPowerCut opens what the party's disk would hold if all that is not synced were lost.
func (x *node) afterPowerCut() *Holder {
	d := x.disk.Snapshot()
	d.LoseUnsynced(func(int) int { return 0 })
	return Open(hosttest.New(1), d, x.cfg)
}

// asFiles rewrites a disk's logs as a file for each transcript, which is version 1.
func (x *node) asFiles() *memdisk.Disk {
	d := x.disk.Snapshot()
	box := seal.NewBox(x.cfg.Secret.Sealing(), x.peer.Party, x.peer.Cell)
	write := func(dir string, id ident.Digest, rec *dkg.Record) {
		_ = d.Replace(store.FileName(dir, id), box.Seal(nil, dir, id[:], codec.Append(nil, rec.Fields)))
	}
	for _, f := range d.Files() {
		if strings.HasSuffix(f.Name, ".log") {
			_ = d.Remove(f.Name)
		}
	}
	for _, r := range x.store.Runs() {
		write(transcriptDir, r.ID, must(x.store.Files.Read(r.ID)))
	}
	for _, l := range x.store.MakingLocks() {
		write(pendingDir, l.Transcript.ID, &dkg.Record{Endorsements: l.Checked, Transcript: l.Transcript.Bytes})
	}
	return d
}

// storedOnly leaves a run that every party has stored, and none has the certificate of.
func (n *network) storedOnly(label string) (id ident.Digest) {
	n.meddle = func(p *packet) bool {
		m, certify := p.m.(*wire.Certify)
		if certify {
			id = m.ID
		}
		return !certify
	}
	begin(n, n.coordinator(1).create, wanting(label))
	n.pass(0)
	n.meddle = nil
	n.restart(n.coordinator(1))
	return id
}

func TestTranscriptsOfBothVersionsLieSideBySide(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	id := n.storedOnly("b")
	for _, x := range n.parties() {
		n.restartOn(x, x.asFiles())
	}
	keys = slices.Concat(keys, n.create("b"), n.create("c"))
	if n.party(1).store.Run(id) == nil {
		t.Error("the unfinished run was forgotten")
	}
	n.checkSettled(keys)
	n.wipe(n.party(2))
	n.untilCertain(n.wipe(n.party(3)), keys)
}

func TestAnUnfinishedRunOutlivesThoseThatShareItsLog(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	id := n.storedOnly("a")
	keys := n.create("b")
	n.pass(time.Second)
	for _, x := range n.parties() {
		if n.restart(x).store.LockOf(id) == nil {
			t.Fatalf("%v has forgotten what it signed", x.peer)
		}
	}
	keys = append(keys, n.create("a")...)
	n.checkSettled(keys)
}

func TestAPendingTranscriptStaysUntilItsCertificateIsOnDisk(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	x := n.party(1)
	n.meddle = func(p *packet) bool {
		if p.m.Type() == wire.TypeCertify {
			x.stalled = true
		}
		return true
	}
	begin(n, n.coordinator(1).create, wanting("a"))
	n.until("the certificate", func() bool { return x.Count() == 1 })
	n.pass(2 * catchup.Period)
	for _, job := range x.stuck[1:] { // all but the write of the certificate
		job()
	}
	if n.restart(x).store.LockOf(x.store.Runs()[0].ID) == nil {
		t.Error("the party has forgotten what it signed")
	}
}

// A process that dies between a write and its sync leaves pages that can be read, and yet lost.
func TestWhatADeadProcessLeftUnsyncedIsSyncedBeforeItCounts(t *testing.T) {
	t.Parallel()
	inRAMAndIndexed(t, func(t *testing.T, limits store.Limits) {
		n := newLimitedNetwork(t, 2, 3, 1, limits)
		keys := n.create("a")
		for _, x := range n.parties() {
			d := memdisk.New(nil)
			for _, f := range must(x.disk.List(transcriptDir)) {
				name := transcriptDir + "/" + f.Name
				_ = d.Append(name, must(x.disk.Read(name)), false)
			}
			n.restartOn(x, d)
		}
		n.create("a")
		for _, x := range n.parties() {
			d := x.disk.Snapshot()
			if d.LoseUnsynced(nil); !slices.Equal(must(d.List(transcriptDir)), must(x.disk.List(transcriptDir))) {
				t.Errorf("a power loss would cost %v its transcripts", x.peer)
			}
		}
		n.checkSettled(keys)
	})
}

func TestALogThatIsRemovedWhileRunningIsMended(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	n.pass(time.Second)
	x := n.party(1)
	_ = x.disk.Remove(firstLog)
	n.pass(store.RescrubEvery + time.Second)
	n.checkSettled(keys)
}

// Power fails everywhere at once, after each step in turn of some runs that overlap.
func TestNoConfirmedKeyIsLostToAPowerCut(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	var calls []*outcome[[]service.KeyInfo]
	for i := range 5 {
		calls = append(calls, begin(n, n.coordinator(1).create, wanting(fmt.Sprint(i))))
	}
	for n.step() {
		for _, x := range n.parties() {
			d := x.disk.Snapshot()
			d.LoseUnsynced(func(unsynced int) int { return n.rng.IntN(unsynced+1) * n.rng.IntN(2) })
			h := hosttest.New(1)
			reborn := &node{Holder: Open(h, d, x.cfg)}
			reborn.follow()
			h.Run()
			for _, o := range calls {
				if o.done && (reborn.Find(o.value[0].ID) == nil || !reborn.store.RunOf(reborn.Find(o.value[0].ID)).OnDisk()) {
					t.Fatalf("%v would lose %v", x.peer, o.value)
				}
			}
		}
	}
	if slices.ContainsFunc(calls, func(o *outcome[[]service.KeyInfo]) bool { return !o.done }) {
		t.Error("a call was never answered")
	}
}

func TestAStalledDiskTiesUpFewWorkers(t *testing.T) {
	t.Parallel()
	inRAMAndIndexed(t, func(t *testing.T, limits store.Limits) {
		n := newLimitedNetwork(t, 2, 3, 1, limits)
		key := n.create("a")[0].ID
		x := n.party(1)
		x.stalled = true
		for i := range 16 {
			for number := range uint16(2) {
				d := n.coordinator(number + 1).desk
				begin(n, d.Create, service.CreateKeys{Group: fmt.Sprint("g", i), Labels: []string{fmt.Sprint(number)}})
				d.VerificationShares(key, func([]curve.Eighth) {})
			}
		}
		locks := 32
		workers := store.ErrandsAtOnce + 2
		if limits == tiny { // no run gets past the search for its label
			locks = 0
			workers = store.LookupsAtOnce + 2
		}
		n.pass(10 * time.Second)
		if x.store.Unfinished() != locks || len(x.stuck) > workers {
			t.Errorf("%d runs and their retries hold %d workers", x.store.Unfinished(), len(x.stuck))
		}
	})
}
