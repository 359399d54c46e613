package wal_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/wal"
)

// counting is a disk that counts syncs as a real one makes them, those of directories too.
type counting struct {
	*memdisk.Disk
	listed map[string]bool
	syncs  int
}

func newCounting() *counting { return &counting{Disk: memdisk.New(nil), listed: map[string]bool{}} }

func (d *counting) sync(name string) {
	d.syncs++
	if !d.listed[name] {
		d.listed[name] = true
		d.syncs++
	}
}

func (d *counting) Append(name string, data []byte, sync bool) error {
	if sync {
		d.sync(name)
	}
	return d.Disk.Append(name, data, sync)
}

func (d *counting) Extend(name string, offset int64, data []byte, expected int64) error {
	d.sync(name)
	return d.Disk.Extend(name, offset, data, expected)
}

func (d *counting) Patch(name string, offset int64, data []byte, check func(int64, []byte) error) error {
	d.sync(name)
	return d.Disk.Patch(name, offset, data, check)
}

func (d *counting) Replace(name string, data []byte) error {
	d.syncs += 2
	return d.Disk.Replace(name, data)
}

// The coordinators keep to no common beat, and a sync takes no time, so that nothing is shared by chance.
func TestThePeakTakesUnder170SyncsASecond(t *testing.T) {
	const rate, beat, seconds = 30_000, host.Phase / 3, 2
	for _, coordinators := range []int{1, 8, 120} {
		d := newCounting()
		p := start(t, d, 1, new(promised))
		size := int(rate*beat/time.Second) / coordinators
		load := func(until time.Duration) {
			for c := 0; p.host.Now() < until; c++ {
				p.claim(size)
				p.host.Advance(beat / time.Duration(2*coordinators))
				p.publish(ident.PanelID{byte(c % coordinators)}, size)
				p.host.Advance(beat / time.Duration(2*coordinators))
			}
		}
		load(time.Second)
		d.syncs = 0
		load((1 + seconds) * time.Second)
		waiting := p.names - len(p.signatures)
		if d.syncs > 170*seconds || waiting > size*coordinators {
			t.Errorf("%d coordinators: %d syncs a second, and %d signatures wait", coordinators, d.syncs/seconds, waiting)
		}
	}
}

func TestSpareCommitsDelayNeitherClaimsNorABeatsLastResults(t *testing.T) {
	const beat, beats, size = host.Phase / 3, 125, 80
	d := newCounting()
	p := start(t, d, 1, new(promised))
	for n := range 2 * beats {
		if n == beats {
			d.syncs = 0
		}
		p.claim(6 * size)
		p.host.Run()
		if p.length != uint64(n+1) {
			t.Fatalf("the claim of beat %d waits", n)
		}
		p.host.Advance(beat * 3 / 8)
		for range 5 {
			p.put(ident.PanelID{1}, size, p.results.SyncedUnhurried)
			p.results.SyncWhenSpare()
			p.host.Advance(beat / 8)
		}
		p.publish(ident.PanelID{1}, size)
		p.host.Run()
		if len(p.signatures) != p.names {
			t.Fatalf("the last results of beat %d wait", n)
		}
	}
	if rate := float64(d.syncs) / (beats * beat).Seconds(); rate < 145 || rate > 170 {
		t.Errorf("%.0f syncs a second", rate)
	}
}

func TestALightLoadWaitsForNoTimer(t *testing.T) {
	p := start(t, memdisk.New(nil), 1, new(promised))
	for n := 1; n <= 2000; n++ {
		p.claim(1)
		p.host.Advance(250 * time.Microsecond)
		p.publish(ident.PanelID{1}, 1)
		p.host.Run()
		if p.length != uint64(n) || len(p.signatures) != n {
			t.Fatalf("of %d, it has synced %d claims and %d signatures", n, p.length, len(p.signatures))
		}
		p.host.Advance(250 * time.Microsecond)
	}
}

func TestAClaimAndTheResultsOfAllStampsShareASync(t *testing.T) {
	d := newCounting()
	p := start(t, d, 1, new(promised))
	for range 3 { // the first two make files
		d.syncs = 0
		for stamp := range byte(7) {
			p.publish(ident.PanelID{stamp}, 10)
		}
		p.claim(10)
		p.host.Run()
	}
	if d.syncs != 1 || p.length != 3 || len(p.signatures) != 210 {
		t.Errorf("%d syncs; %d claims and %d signatures in all", d.syncs, p.length, len(p.signatures))
	}
}

// killed returns a disk whose log has five commits of ten signatures, and what was promised.
func killed(t *testing.T) (*memdisk.Disk, *promised) {
	d := memdisk.New(nil)
	p := start(t, d, 1, new(promised))
	for range 6 { // the first has a checkpoint at once
		p.publish(ident.PanelID{1}, 10)
		p.host.Run()
	}
	return d, p.promised
}

func TestDamageToTheLogCostsOneCommitAndRaisesAnAlarm(t *testing.T) {
	clean, said := killed(t)
	file := logFiles(clean)[0]
	random := rand.New(rand.NewPCG(1, 1))
	for at := int64(0); at < file.Size; at += 1 + random.Int64N(20) {
		d := clean.Snapshot()
		d.Corrupt(file.Name, uint64(8*at+at%8))
		p := start(t, d, 2, said)
		found := p.found()
		// A length that has grown makes the last record look cut short.
		inLast := file.Size-at <= file.Size/5+1 && file.Size-at > file.Size/5-10
		if found != 50 || !inLast && !strings.HasPrefix(p.damage, file.Name) {
			t.Fatalf("byte %d of %d: it has %d signatures, and says %q", at, file.Size, found, p.damage)
		}
	}
}

func TestWhatTheLogHoldsIsServedFromAFullDisk(t *testing.T) {
	d, said := killed(t)
	d.SetCapacity(0)
	p := start(t, d, 2, said)
	p.host.Advance(time.Minute)
	if found := p.found(); found != 60 || p.results.Err() == nil {
		t.Errorf("it has %d signatures, and the error %v", found, p.results.Err())
	}
	d.SetCapacity(memdisk.Unlimited)
	p.host.Advance(time.Minute)
	if files := logFiles(d); len(files) > 0 || p.results.Err() != nil {
		t.Errorf("with room again it has %v, and the error %v", files, p.results.Err())
	}
	check(t, d, *said)
}

func TestAFileThatWasCutShortUnderTheLogRaisesAnAlarm(t *testing.T) {
	d, said := killed(t)
	for _, f := range d.Files() {
		if strings.HasSuffix(f.Name, ".log") {
			d.Truncate(f.Name, 0)
		}
	}
	p := start(t, d, 2, said)
	if found := p.found(); found != 50 || p.damage == "" {
		t.Errorf("it has %d signatures, and says %q", found, p.damage)
	}
}

func TestWhatAKillLeftUnsyncedIsSyncedBeforeItIsServed(t *testing.T) {
	d := memdisk.New(nil)
	p := start(t, d, 1, new(promised))
	p.host.Run()
	d.FailSyncs(errors.New("killed before its sync"))
	p.claim(1)
	p.host.Run()
	d.FailSyncs(nil)
	length := start(t, d, 2, new(promised)).journal.Length()
	if length != 1 {
		t.Fatalf("its length is %d", length)
	}
	d.LoseUnsynced(nil)
	check(t, d, promised{length: length})
}

func TestSignaturesOutlastTheDeletionOfTheFileThatTheyAwait(t *testing.T) {
	d := memdisk.New(nil)
	p := start(t, d, 1, new(promised))
	p.publish(ident.PanelID{1}, 10)
	p.host.Run()
	for _, f := range d.Files() {
		if strings.HasSuffix(f.Name, ".log") {
			_ = d.Remove(f.Name)
		}
	}
	p.publish(ident.PanelID{1}, 7)
	p.host.Advance(3 * time.Second)
	if p.damage == "" || p.results.Losses() == 0 || p.results.Err() != nil {
		t.Errorf("it says %q, knows of %d losses, and has the error %v", p.damage, p.results.Losses(), p.results.Err())
	}
	if found := start(t, d, 2, p.promised).found(); found != 7 {
		t.Errorf("it has %d signatures", found)
	}
}

// unlisted is a disk that cannot list the log's directory.
type unlisted struct {
	*memdisk.Disk
	err error
}

func (d *unlisted) List(dir string) ([]host.File, error) {
	if dir == wal.Dir && d.err != nil {
		return nil, d.err
	}
	return d.Disk.List(dir)
}

func TestNothingIsCalledAbsentUntilTheLogIsRead(t *testing.T) {
	left, said := killed(t)
	d := &unlisted{left, errors.New("input/output error")}
	p := start(t, d, 2, said)
	queries := slices.Clone(said.signatures[59:])
	p.results.Get(queries, func([]*results.Record) {})
	p.host.Advance(5 * time.Second)
	if !queries[0].Unread || p.journal.Err() == nil {
		t.Errorf("it did not look: %v; the journal's error is %v", queries[0].Unread, p.journal.Err())
	}
	d.err = nil
	p.host.Advance(3 * time.Second)
	if found := p.found(); found != 60 || p.journal.Err() != nil {
		t.Errorf("it has %d signatures; the journal's error is %v", found, p.journal.Err())
	}
}
