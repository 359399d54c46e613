package space_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/status"
)

func TestAHungDiskRaisesAnAlarmWhileItHangs(t *testing.T) {
	v := newVolume(t, 1<<30)
	p := v.start(time.Hour)
	v.run(2, false)
	p.hanging.hung = true
	if v.run(9, false); len(p.alarms) > 0 {
		t.Errorf("a slow disk raises %v", p.alarms)
	}
	if v.run(2, false); !strings.Contains(p.alarms[status.DiskFailing], "has not answered") {
		t.Errorf("a hung disk raises %v", p.alarms)
	}
	p.hanging.release()
	v.host.Run()
	clear(p.alarms)
	if v.run(2, false); len(p.alarms) > 0 {
		t.Errorf("%v outlast the hang", p.alarms)
	}
}

func TestAPauseOfTheProcessIsNoHangOfItsDisk(t *testing.T) {
	v := newVolume(t, 1<<30)
	p := v.start(time.Hour)
	p.sign()
	v.host.Skip(time.Hour / 2)
	if v.host.Advance(time.Second); len(p.alarms) > 0 {
		t.Errorf("it raises %v", p.alarms)
	}
}

func TestEitherBacklogStandsThePartyAsideWithinItsMemory(t *testing.T) {
	for name, limit := range map[string]func(*party){
		"claims":  func(p *party) { p.Journal.LimitBacklog(1 << 20) },
		"results": func(p *party) { p.Results.LimitBacklog(1 << 20) },
	} {
		v := newVolume(t, 1<<30)
		p := v.start(time.Hour)
		limit(p)
		for p.hanging.hung = true; p.Full() == "" && len(p.signed) < 40; {
			p.sign()
		}
		if v.host.Advance(time.Second); !strings.Contains(p.alarms[status.StorageFull], name) {
			t.Errorf("%d s of %s wait, with alarms %v", len(p.signed), name, p.alarms)
		}
	}
}

func TestResultsThatCannotBeStoredStandThePartyAside(t *testing.T) {
	v := newVolume(t, 1<<30)
	p := v.start(time.Hour)
	v.run(2, false)
	p.resultsErr = errors.New("read-only file system")
	p.store()
	v.host.Advance(time.Second) // the log has them until the next checkpoint
	if v.host.Advance(time.Second); p.Journal.Err() != nil || p.Full() == "" || !strings.Contains(p.alarms[status.DiskFailing], "read-only") {
		t.Errorf("it says %q, with alarms %v", p.Full(), p.alarms)
	}
	p.resultsErr = nil
	v.host.Advance(3 * time.Second)
	v.run(1, false)
}

func TestAVolumeWithoutInodesIsFull(t *testing.T) {
	v := newVolume(t, 1<<30)
	v.files, v.freeFiles = 100_000, 10
	p := v.start(time.Hour)
	if v.host.Advance(time.Second); !strings.Contains(p.Full(), "inodes") || p.alarms[status.DiskFailing] == "" {
		t.Errorf("it says %q, with alarms %v", p.Full(), p.alarms)
	}
}

func TestAFailureOfAnyFileRaisesAnAlarm(t *testing.T) {
	v := newVolume(t, 1<<30)
	p := v.start(time.Hour)
	v.host.Run()
	_, _ = p.Config.Disk.Read("keys/absent")
	if v.host.Advance(time.Second); len(p.alarms) > 0 {
		t.Errorf("a missing file raises %v", p.alarms)
	}
	p.SetCapacity(0)
	_ = p.Config.Disk.Replace("keys/shares", []byte{1})
	if v.host.Advance(time.Second); !strings.Contains(p.alarms[status.DiskFailing], "keys/shares") {
		t.Errorf("a failed write raises %v", p.alarms)
	}
}
