package keys

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

var testBox = seal.NewBox(&seal.Key{1}, 1, 0)

func numbered(i int) (ident.Digest, *dkg.Record) {
	return ident.Digest{byte(i), 1}, &dkg.Record{Transcript: bytes.Repeat([]byte{byte(i)}, 10+i)}
}

func entries(numbers ...int) (group []entry) {
	for _, i := range numbers {
		group = append(group, newEntry(numbered(i)))
	}
	return group
}

func loaded(d *memdisk.Disk) *rack {
	r := newRack(d, testBox, transcriptDir)
	must(r.load())
	return r
}

// soundIn lists the numbered transcripts that a start would find and could read.
func soundIn(t *testing.T, d *memdisk.Disk) (numbers []int) {
	t.Helper()
	r := loaded(d)
	for i := range 10 {
		id, want := numbered(i)
		if rec, _, err := r.read(id); err == nil {
			if numbers = append(numbers, i); !bytes.Equal(rec.Transcript, want.Transcript) {
				t.Fatalf("transcript %d has changed", i)
			}
		}
	}
	return numbers
}

func TestAWriteCutShortAtAnyByteLosesNothingThatWasAcknowledged(t *testing.T) {
	for room, fits := int64(0), false; !fits; room++ {
		for _, restart := range []bool{false, true} {
			d := memdisk.New(nil)
			r := loaded(d)
			must(r.write(d, entries(0, 1)))
			d.SetCapacity(d.Used() + room)
			_, err := r.write(d, entries(2, 3))
			d.SetCapacity(memdisk.Unlimited)
			if fits = err == nil; restart {
				d.LoseUnsynced(func(n int) int { return n })
				r = loaded(d)
			}
			must(r.write(d, entries(4)))
			d.LoseUnsynced(nil)
			got := soundIn(t, d)
			if !fits {
				got = slices.DeleteFunc(got, func(i int) bool { return i == 2 })
			}
			if want := map[bool][]int{false: {0, 1, 4}, true: {0, 1, 2, 3, 4}}[fits]; !slices.Equal(got, want) {
				t.Fatalf("with room for %d bytes: got %v, want %v", room, got, want)
			}
		}
	}
}

func TestAFlippedBitCostsOneTranscriptAtMost(t *testing.T) {
	good := memdisk.New(nil)
	r := loaded(good)
	must(r.write(good, entries(0, 1)))
	must(r.write(good, entries(2, 3)))
	for at := range uint64(good.Used()) {
		d := good.Snapshot()
		d.Corrupt(r.open, at*8+at%8)
		if got := soundIn(t, d); len(got) < 3 {
			t.Fatalf("damage at byte %d left %v", at, got)
		}
	}
}

func TestALogThatChangedUnderItsWriterIsNotAcknowledged(t *testing.T) {
	for name, change := range map[string]func(*memdisk.Disk, string){
		"cut":     func(d *memdisk.Disk, file string) { d.Truncate(file, 5) },
		"longer":  func(d *memdisk.Disk, file string) { _ = d.Append(file, []byte{0}, true) },
		"removed": func(d *memdisk.Disk, file string) { _ = d.Remove(file) },
	} {
		d := memdisk.New(nil)
		r := loaded(d)
		must(r.write(d, entries(0)))
		change(d, r.open)
		if _, err := r.write(d, entries(1)); err == nil {
			t.Errorf("%s: a page that cannot be read was acknowledged", name)
		}
		if must(r.write(d, entries(1))); !slices.Contains(soundIn(t, d), 1) {
			t.Errorf("%s: the retry is lost", name)
		}
	}
}

func TestFailingSyncsDoNotFillTheDisk(t *testing.T) {
	d := memdisk.New(nil)
	r := loaded(d)
	d.FailSyncs(errors.New("input/output error"))
	for range 3 {
		if _, err := r.write(d, entries(0)); err == nil || d.Used() > 0 {
			t.Fatalf("got %v, with %d bytes left behind", err, d.Used())
		}
	}
}

func FuzzContents(f *testing.F) {
	f.Add(codec.Append(nil, (&contents{{size: 100}, {size: 1 << 20}}).fields), []byte(entries(1)[0]))
	f.Fuzz(func(_ *testing.T, first, second []byte) {
		d, file := memdisk.New(nil), transcriptDir+"/1"+logSuffix
		r := newRack(d, testBox, transcriptDir)
		data := r.pages(file).Append(nil, 0, first)
		_ = d.Replace(file, r.pages(file).Append(data, int64(len(data)), second))
		for _, id := range must(r.load()).ids {
			_, _, _ = r.read(id)
		}
	})
}

// asFiles rewrites a disk's logs as a file for each transcript, which is version 1.
func (x *node) asFiles() *memdisk.Disk {
	d := x.disk.Snapshot()
	for _, dir := range []string{transcriptDir, pendingDir} {
		r := newRack(d, x.vault.box, dir)
		for _, id := range must(r.load()).ids {
			rec, _, _ := r.read(id)
			_ = d.Replace(FileName(dir, id), r.box.Seal(nil, dir, id[:], codec.Append(nil, rec.Fields)))
		}
		for file := range r.files {
			_ = d.Remove(file)
		}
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
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	id := n.storedOnly("b")
	for _, x := range n.parties() {
		n.restartOn(x, x.asFiles())
	}
	keys = slices.Concat(keys, n.create("b"), n.create("c"))
	if n.party(1).byID[id] == nil {
		t.Error("the unfinished run was forgotten")
	}
	n.checkSettled(keys)
	n.wipe(n.party(2))
	n.untilCertain(n.wipe(n.party(3)), keys)
}

func TestAnUnfinishedRunOutlivesThoseThatShareItsLog(t *testing.T) {
	n := newNetwork(t, 2, 3, 1)
	id := n.storedOnly("a")
	keys := n.create("b")
	n.pass(time.Second)
	for _, x := range n.parties() {
		if n.restart(x).locks[id] == nil {
			t.Fatalf("%v has forgotten what it signed", x.peer)
		}
	}
	keys = append(keys, n.create("a")...)
	n.checkSettled(keys)
}

func TestAPendingTranscriptStaysUntilItsCertificateIsOnDisk(t *testing.T) {
	n := newNetwork(t, 2, 3, 1)
	x := n.party(1)
	x.saving = true // as if its disk were slow
	begin(n, n.coordinator(1).create, wanting("a"))
	n.until("the certificate", func() bool { return x.Count() == 1 })
	n.pass(2 * tickEvery)
	if n.restart(x).locks[x.runs[0].ID] == nil {
		t.Error("the party has forgotten what it signed")
	}
}

// A process that dies between a write and its sync leaves pages that can be read, and yet lost.
func TestWhatADeadProcessLeftUnsyncedIsSyncedBeforeItCounts(t *testing.T) {
	n := newNetwork(t, 2, 3, 1)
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
	n.checkSettled(keys)
}

func TestALogThatIsRemovedWhileRunningIsMended(t *testing.T) {
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	n.pass(time.Second)
	x := n.party(1)
	_ = x.disk.Remove(x.vault.certified.open)
	if x.vault.certified.notice(); x.vault.certified.open != "" {
		t.Error("the party would go on writing to it")
	}
	n.pass(rescrubEvery + time.Second)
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
			reborn := Open(h, d, Config{Manifest: n.Manifest, Secret: n.Parties[x.peer.Party-1], Self: x.peer})
			h.Run()
			for _, o := range calls {
				if o.done && (reborn.Find(o.value[0].ID) == nil || !reborn.onDisk(reborn.runs[reborn.Find(o.value[0].ID).run])) {
					t.Fatalf("%v would lose %v", x.peer, o.value)
				}
			}
		}
	}
	if slices.ContainsFunc(calls, func(o *outcome[[]service.KeyInfo]) bool { return !o.done }) {
		t.Error("a call was never answered")
	}
}

// stalled is a host whose disk never answers.
type stalled struct {
	host.Host
	stuck int
}

func (s *stalled) Work(class host.Class, job, done func()) {
	if class == host.IO {
		s.stuck++
	} else {
		s.Host.Work(class, job, done)
	}
}

func TestAStalledDiskTiesUpFewWorkers(t *testing.T) {
	n := newNetwork(t, 2, 3, 1)
	key := n.create("a")[0].ID
	x := n.party(1)
	slow := &stalled{Host: x.Host}
	x.host = slow
	for i := range 16 {
		for number := range uint16(2) {
			d := n.coordinator(number + 1).desk
			begin(n, d.Create, service.CreateKeys{Group: fmt.Sprint("g", i), Labels: []string{fmt.Sprint(number)}})
			d.VerificationShares(key, func([]curve.Eighth) {})
		}
	}
	if n.pass(10 * time.Second); len(x.locks) != 32 || slow.stuck > errandsAtOnce+2 {
		t.Errorf("%d runs and their retries hold %d workers", len(x.locks), slow.stuck)
	}
}
