package space_test

import (
	"bytes"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/space"
	"keelway.example/oncesig/internal/protocol/status"
)

// restart kills the volume's one party, and starts it on what its disk then holds.
func (v *volume) restart(retention time.Duration) *party {
	disk := v.parties[0].Disk
	v.host, v.parties = hosttest.New(uint64(v.host.Now())), nil
	p := v.startOn(disk, retention)
	v.host.Run()
	return p
}

func TestOverwrittenFilesRaiseAnAlarm(t *testing.T) {
	for how, spoil := range map[string]func(old []byte) []byte{
		"noise": func(old []byte) []byte { _, _ = rand.NewChaCha8([32]byte{}).Read(old); return old },
		"zeros": func(old []byte) []byte { return make([]byte, len(old)) },
		"text":  func([]byte) []byte { return []byte("hello\n") },
		"a bit": func(old []byte) []byte { old[20] ^= 1; return old },
		"moved": func(old []byte) []byte { return append(bytes.Repeat([]byte{1}, 7), old...) },
	} {
		for _, dir := range []string{journal.Dir, results.Dir} {
			for _, running := range []bool{true, false} {
				v := newVolume(t, 1<<30)
				p := v.start(time.Hour)
				v.run(5, false)
				for _, f := range p.Files() {
					if path.Base(f.Name) == space.Anchor && (running || how != "zeros") {
						continue // only zeros that a power cut may have left need its word
					}
					if old, _ := p.Read(f.Name); strings.HasPrefix(f.Name, dir) && len(old) > 0 {
						_ = p.Replace(f.Name, spoil(old))
					}
				}
				if running {
					v.host.Advance(6 * time.Second)
				} else {
					p = v.restart(time.Hour)
				}
				if !strings.HasPrefix(p.alarms[status.StorageDamaged], dir) {
					t.Errorf("%s in %s, while running is %v: alarms %v", how, dir, running, p.alarms)
				}
			}
		}
	}
}

func TestADirectoryDeletedWhileStoppedRaisesAnAlarmOnce(t *testing.T) {
	for _, dir := range []string{journal.Dir, results.Dir} {
		v := newVolume(t, 1<<30)
		p := v.start(time.Hour)
		v.run(5, false)
		for _, f := range p.Files() {
			if strings.HasPrefix(f.Name, dir) {
				_ = p.Remove(f.Name)
			}
		}
		if alarms := v.restart(time.Hour).alarms; !strings.HasPrefix(alarms[status.StorageDamaged], dir) {
			t.Errorf("without %s the alarms are %v", dir, alarms)
		}
		if detail := v.restart(time.Hour).alarms[status.StorageDamaged]; detail != "" {
			t.Errorf("at the start after that: %s", detail)
		}
	}
}

func TestNoCrashOrEvictionIsTakenForDamage(t *testing.T) {
	for seed := range uint64(10) {
		v, random := newVolume(t, 2<<20), rand.New(rand.NewPCG(seed, 0))
		p := v.start(10 * time.Second)
		for range 8 {
			v.run(1+random.IntN(12), false)
			p.export()
			p.SetCapacity(p.Used() + random.Int64N(100<<10))
			p.sign()
			v.host.Advance(time.Duration(random.IntN(7000)) * time.Millisecond)
			p.SetCapacity(memdisk.Unlimited)
			p.sign()
			v.host.Advance(time.Duration(random.IntN(30)) * time.Millisecond)
			if detail := p.alarms[status.StorageDamaged]; detail != "" {
				t.Fatalf("seed %d: %s", seed, detail)
			}
			p.LoseUnsynced(func(n int) int { return random.IntN(n+1) >> random.IntN(12) })
			p = v.restart(10 * time.Second)
		}
	}
}

// blank gives the newest files of results their lengths and no data, as a power cut can.
func (p *party) blank(parts int) {
	logs := slices.DeleteFunc(p.Files(), func(f host.File) bool {
		return !strings.HasPrefix(f.Name, results.Dir) || !strings.HasSuffix(f.Name, ".log")
	})
	first := strings.TrimSuffix(logs[len(logs)-parts].Name, ".log")
	for _, f := range p.Files() {
		if ext := path.Ext(f.Name); f.Name > first && (ext == ".log" || ext == ".msg") {
			_ = p.Replace(f.Name, make([]byte, f.Size))
		}
	}
}

func TestAFileThatAPowerCutLeftBlankNeverRaisesAnAlarm(t *testing.T) {
	for _, parts := range []int{1, 20} {
		v := newVolume(t, 1<<30)
		p := v.start(30 * time.Second)
		for range parts {
			v.run(1, false)
			v.host.Advance(6 * time.Second)
		}
		p.blank(1)
		p = v.restart(30 * time.Second)
		if v.run(40, false); len(p.alarms) > 0 {
			t.Errorf("as the last of %d, it raises %v", parts, p.alarms)
		}
	}
}

func TestResultsThatAreAllBlankRaiseAnAlarm(t *testing.T) {
	v := newVolume(t, 1<<30)
	p := v.start(time.Hour)
	v.run(5, false)
	if p.blank(5); v.restart(time.Hour).alarms[status.StorageDamaged] == "" {
		t.Error("there is none")
	}
}

func TestADamagedJournalFileCanBeTakenAway(t *testing.T) {
	for _, running := range []bool{true, false} {
		v := newVolume(t, 1<<30)
		p := v.start(time.Hour)
		v.run(5, false)
		name := journal.Segment{}.Name()
		if p.Corrupt(name, 400); running {
			v.run(6, false)
		} else {
			p = v.restart(time.Hour)
		}
		if !strings.HasPrefix(p.alarms[status.StorageDamaged], name) {
			t.Fatalf("the alarms are %v", p.alarms)
		}
		length := p.Journal.Length()
		_ = p.Remove(name)
		if p = v.restart(time.Hour); p.Journal.Length() != length || len(p.alarms) > 0 {
			t.Errorf("the journal had %d claims, and has %d, with alarms %v", length, p.Journal.Length(), p.alarms)
		}
	}
}

func TestFilesThatWereCutShortWhileStoppedRaiseAnAlarm(t *testing.T) {
	for name, c := range map[string]struct {
		prefix, suffix string
		leave          int64
		indexed        bool
	}{
		"all results":            {prefix: results.Dir},
		"the whole journal":      {prefix: journal.Dir},
		"every file":             {indexed: true},
		"the logs":               {prefix: results.Dir, suffix: ".log", indexed: true},
		"the ends of those logs": {prefix: results.Dir, suffix: ".log", leave: 3000, indexed: true},
	} {
		v := newVolume(t, 1<<30)
		p := v.start(time.Hour)
		v.run(5, false)
		if c.indexed {
			v.host.Advance(time.Minute)
		}
		for _, f := range p.Files() {
			if strings.HasPrefix(f.Name, c.prefix) && strings.HasSuffix(f.Name, c.suffix) && (c.indexed || !strings.HasSuffix(f.Name, ".idx")) {
				p.Truncate(f.Name, c.leave)
			} else if !c.indexed && strings.HasSuffix(f.Name, ".idx") {
				_ = p.Remove(f.Name)
			}
		}
		p = v.restart(time.Hour)
		v.host.Advance(time.Second)
		if p.alarms[status.StorageDamaged] == "" {
			t.Errorf("%s: the alarms are %v", name, p.alarms)
		}
	}
}

func TestTheEmptyAnchorsOfAnOldReleaseRaiseNoAlarm(t *testing.T) {
	v := newVolume(t, 1<<30)
	p := v.start(time.Hour)
	v.run(5, false)
	for _, name := range []string{space.Anchored, path.Join(journal.Dir, space.Anchor), path.Join(results.Dir, space.Anchor)} {
		p.Truncate(name, 0)
	}
	if alarms := v.restart(time.Hour).alarms; len(alarms) > 0 {
		t.Errorf("the alarms are %v", alarms)
	}
}

// The party stopped in a checkpoint, and what that had written was then damaged.
func TestAJournalThatMovesPastDamageIsNoFailingDisk(t *testing.T) {
	v := newVolume(t, 1<<30)
	p := v.start(time.Hour)
	v.run(5, false)
	v.host.Advance(5 * time.Second)
	p.Journal.Flush(func(error) {})
	v.host.Run()
	p.sign()
	v.host.Run()
	_ = p.Append(journal.Segment{}.Name(), bytes.Repeat([]byte{0xff}, 8), true)
	v.host, v.parties = hosttest.New(1), nil
	p = v.startOn(p.Snapshot(), time.Hour)
	p.Journal.Flush(func(error) {})
	for p.Journal.Err() == nil {
		if !v.host.Step() {
			t.Fatal("the journal met no damage")
		}
	}
	p.hanging.hung = true
	v.host.Advance(2 * time.Second)
	p.hanging.release()
	v.host.Advance(2 * time.Second)
	if p.Full() != "" || p.alarms[status.DiskFailing] != "" || p.alarms[status.StorageDamaged] == "" {
		t.Errorf("it says %q, with the alarms %v", p.Full(), p.alarms)
	}
}
