package space_test

import (
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/space"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

// volume is shared by some parties and a stranger.
type volume struct {
	*testing.T
	host             *hosttest.Host
	size, stranger   int64
	files, freeFiles uint64
	parties          []*party
}

func (v *volume) free() int64 {
	free := v.size - v.stranger
	for _, p := range v.parties {
		free -= p.Used()
	}
	return free
}

// hanging is a host whose jobs can be held back.
type hanging struct {
	host.Host
	hung bool
	held []func()
}

func (h *hanging) Work(class host.Class, job, done func()) {
	if start := func() { h.Host.Work(class, job, done) }; h.hung {
		h.held = append(h.held, start)
	} else {
		start()
	}
}

func (h *hanging) release() {
	held := h.held
	h.hung, h.held = false, nil
	for _, start := range held {
		start()
	}
}

type party struct {
	*memdisk.Disk
	*space.Keeper
	volume  *volume
	hanging hanging
	alarms  map[status.AlarmKind]string
	signed  []results.Query // one of each second

	resultsErr error // fails the writes of signatures to their files
}

func (p *party) Patch(name string, offset int64, data []byte, check func(int64, []byte) error) error {
	if p.resultsErr != nil && strings.HasPrefix(name, results.Dir) {
		return p.resultsErr
	}
	return p.Disk.Patch(name, offset, data, check)
}

func (p *party) Volume(string) (host.Volume, error) {
	return host.Volume{Size: p.volume.size, Free: max(p.volume.free(), 0), Files: p.volume.files, FreeFiles: p.volume.freeFiles}, nil
}

func (v *volume) start(retention time.Duration) *party {
	return v.startOn(memdisk.New(v.host.Time), retention)
}

func (v *volume) startOn(d *memdisk.Disk, retention time.Duration) *party {
	p, box := &party{Disk: d, volume: v, alarms: map[status.AlarmKind]string{}}, seal.NewBox(&seal.Key{}, 1, 0)
	v.parties = append(v.parties, p)
	h, watched := space.Watch(&p.hanging), &space.Faults{Disk: p}
	p.hanging.Host = v.host
	log := wal.Open(h, watched, box)
	p.Keeper = space.Keep(space.Config{
		Host: h, Disk: watched, ReserveBytes: func() int64 { return 0 }, JournalQuota: space.NoQuota, Retention: retention,
		Journal: journal.Open(h, log, box, ident.Peer{Party: 1}, space.NoQuota),
		Results: results.Open(h, log, box, results.Keys{}, space.NoQuota, retention),
		Raise:   func(kind status.AlarmKind, detail string) { p.alarms[kind] = detail },
	})
	return p
}

const perSecond = 200

// sign records a second's work, and stores it.
func (p *party) sign() {
	p.record()
	p.store()
}

func (p *party) record() {
	e := new(journal.Entry)
	for range perSecond {
		e.Items = append(e.Items, journal.Item{Subject: wire.Subject{Name: strings.Repeat("n", 26)}})
	}
	p.Journal.Append(e, func(uint64, error) {})
}

// store puts a second's results under a stamp of its own, which closes.
func (p *party) store() {
	var stamp ident.PanelID
	p.volume.host.Random(stamp[:])
	records := make([]results.Record, perSecond)
	for i := range records {
		p.volume.host.Random(records[i].Name[:])
		records[i].Result = wire.Result{HasMessage: true, Message: make([]byte, 250)}
	}
	table := p.Results.Begin(stamp)
	table.Put(records)
	table.Close()
	p.signed = append(p.signed, results.Query{Stamp: stamp, Name: records[0].Name})
}

func (p *party) export() {
	files, _ := p.List(journal.Dir)
	segments := journal.Segments(files)
	last := segments[len(segments)-1]
	_ = p.Replace(journal.MarkName, journal.Mark{Segment: last.Number, Offset: last.Size}.Text())
}

// kept counts the last seconds whose signatures are all there.
func (p *party) kept() (seconds int) {
	p.Results.Get(p.signed, func(found []*results.Record) {
		for seconds < len(found) && found[len(found)-1-seconds] != nil {
			seconds++
		}
	})
	p.volume.host.Run()
	return seconds
}

func (v *volume) run(seconds int, exporting bool) {
	v.Helper()
	for i := range seconds {
		for _, p := range v.parties {
			if p.Full() != "" {
				v.Fatalf("after %d s: %s", i, p.Full())
			}
			p.sign()
		}
		if v.host.Advance(time.Second); v.free() <= 0 {
			v.Fatalf("after %d s the volume is full", i)
		}
		for _, p := range v.parties {
			if exporting && i%10 == 9 {
				p.export()
			}
		}
	}
}

func newVolume(t *testing.T, size int64) *volume {
	return &volume{T: t, host: hosttest.New(1), size: size}
}

func TestADiskThatCanHoldTheRetentionDoes(t *testing.T) {
	const retention = 300
	// A signature takes 100 bytes, and its message 290. The first 16 KiB of those stay, since their client was quiet.
	v := newVolume(t, retention*perSecond*150+16<<10)
	p := v.start(retention * time.Second)
	v.run(2*retention, true)
	s := p.Status()
	if p.kept() < retention-1 || len(p.alarms) > 0 || s.RetentionSeconds != retention || s.UnexportedLostBytes > 0 {
		t.Fatalf("%d s are kept, with alarms %v and %+v", p.kept(), p.alarms, s)
	}
	if s.MessageRetentionSeconds > retention/4 {
		t.Errorf("messages are said to last %v s", s.MessageRetentionSeconds)
	}
}

// fill has the parties sign for as long as any will.
func (v *volume) fill(exporting bool) {
	v.Helper()
	for signing := true; signing; {
		signing = false
		for _, p := range v.parties {
			if p.Full() == "" {
				p.sign()
				signing = true
			}
			if v.host.Advance(time.Second / time.Duration(len(v.parties))); v.free() <= 0 {
				v.Fatal("the volume is full")
			}
			if exporting {
				p.export()
			}
		}
	}
}

func (p *party) keepsAll() {
	p.volume.Helper()
	if kept, s := p.kept(), p.Status(); kept != len(p.signed) || s.UnexportedLostBytes > 0 {
		p.volume.Errorf("%d s of %d are kept: %+v", kept, len(p.signed), s)
	}
}

func TestAFullPartyDeletesNothingAndSignsAgainByItself(t *testing.T) {
	for name, remedy := range map[string]func(*volume){
		"an export":         func(v *volume) { v.parties[0].export() },
		"more disk":         func(v *volume) { v.size *= 2 },
		"a lower retention": func(v *volume) { v.restart(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			v := newVolume(t, 6<<20)
			p := v.start(time.Hour)
			for p.alarms[status.RoomLow] == "" {
				v.run(1, false)
			}
			warned := len(p.signed)
			v.fill(false)
			if v.host.Advance(time.Minute); len(p.signed) < 3*warned/2 || !strings.Contains(p.alarms[status.StorageFull], "export the audit") || !p.NoRoomFor(1) || !strings.Contains(p.Full(), "room is full") {
				t.Errorf("it warned after %d s of %d, and has raised %v", warned, len(p.signed), p.alarms)
			}
			p.keepsAll()
			if files, _ := p.List(journal.Dir); journal.Segments(files)[0].Number != 0 {
				t.Error("the first records are gone")
			}
			remedy(v)
			v.host.Advance(3 * time.Second)
			v.run(10, false)
		})
	}
}

func TestRefusedRequestsCostOnlyTheirCoordinator(t *testing.T) {
	v := newVolume(t, 6<<20)
	p := v.start(time.Hour)
	v.run(150, true)
	for !p.NoRoomFor(2) {
		p.record()
		p.Wasted(2, perSecond)
		v.host.Advance(time.Second)
	}
	if p.keepsAll(); p.Full() != "" || p.NoRoomFor(1) || p.alarms[status.StorageFull] == "" {
		t.Errorf("it refuses the others too, or silently: %q, %v", p.Full(), p.alarms)
	}
	p.export()
	if v.host.Advance(2 * time.Second); p.NoRoomFor(2) {
		t.Error("it is still refused after an export")
	}
}

func TestAShrinkingRoomCostsNoSignatureAndNoRecord(t *testing.T) {
	v := newVolume(t, 8<<20)
	p := v.start(time.Hour)
	for v.run(100, false); v.free() > 0; v.host.Advance(time.Second) {
		warned := p.alarms[status.RoomLow] != ""
		if v.stranger += v.size / 200; p.Full() != "" && !warned {
			t.Fatal("it is full with no warning")
		}
	}
	p.keepsAll()
}

func TestAShortRetentionIsForetold(t *testing.T) {
	v := newVolume(t, 4<<20)
	p := v.start(24 * time.Hour)
	v.run(20, true)
	early := p.Status()
	if len(p.alarms) > 0 {
		t.Errorf("a burst on an empty disk raises %v", p.alarms)
	}
	if v.run(50, true); p.alarms[status.ShortRetention] == "" {
		t.Errorf("the alarms are %v", p.alarms)
	}
	v.fill(true)
	if kept := float64(p.kept()); early.RetentionSeconds < kept*0.85 || early.RetentionSeconds > kept*1.15 || early.MessageRetentionSeconds > kept/4 {
		t.Errorf("%v s are kept, and it foretold %+v", kept, early)
	}
	v.size = 1 << 30
	p = v.restart(time.Hour)
	if v.run(20, true); len(p.alarms) > 0 {
		t.Errorf("on a large disk, the alarms are %v", p.alarms)
	}
}

func TestPartiesNeverFillAVolumeThatTheirReservesShare(t *testing.T) {
	for _, parties := range []int{5, 7, 14} {
		v := newVolume(t, 48<<20)
		v.stranger = v.size * 6 / 10
		for range parties {
			v.start(time.Hour)
		}
		if parties == 5 { // as many as have room for their floors
			v.run(60, false) // which fails if any stops
		}
		v.fill(false)
		for _, p := range v.parties {
			if p.keepsAll(); p.alarms[status.DiskFailing]+p.alarms[status.StorageFull] == "" {
				t.Errorf("one of %d parties has the alarms %v", parties, p.alarms)
			}
		}
	}
}

func TestNothingIsDeletedBelowTheFloor(t *testing.T) {
	for _, free := range []int64{7 << 20, 5 << 20, 0} { // the margin is 6.4 MiB, and the floor 8
		v := newVolume(t, 128<<20)
		p := v.start(time.Hour)
		v.run(5, false)
		v.stranger = v.free() - free
		for range 50 {
			if v.host.Advance(time.Second); p.Full() == "" {
				p.sign()
			}
		}
		if s := p.Status(); p.kept() != len(p.signed) || s.UnexportedLostBytes > 0 || s.ResultsBytes < int64(len(p.signed)-1)*perSecond*250 {
			t.Errorf("with %d bytes free, %d s of %d are kept: %+v", free, p.kept(), len(p.signed), s)
		}
	}
}

func TestTheReserveIsLeftNeitherTheMarginNorTheFloor(t *testing.T) {
	v := newVolume(t, 160<<20)
	v.stranger = 140 << 20
	p := v.start(time.Hour)
	if v.host.Run(); p.ReserveRoom() != (20-8-10)<<20 {
		t.Errorf("it has room for %d bytes", p.ReserveRoom())
	}
}

func TestPartiesOnAFullVolumeMakeWayForWhatElseGrowsThere(t *testing.T) {
	v := newVolume(t, 24<<20)
	for range 7 {
		v.start(time.Hour)
	}
	for v.run(50, false); v.stranger < v.size*3/10; v.stranger += v.size / 200 {
		if v.host.Advance(time.Second); v.free() <= 0 {
			t.Fatalf("their details leave a stranger only %d bytes", v.stranger)
		}
	}
}

func TestAnExportIsOverdueWellBeforeThePartyIsFull(t *testing.T) {
	v := newVolume(t, 8<<20)
	p := v.start(time.Minute)
	seconds := 0
	for ; p.alarms[status.ExportOverdue] == ""; seconds++ {
		v.run(1, false)
	}
	v.run(seconds, false)
	p.export()
	v.host.Advance(time.Second)
	clear(p.alarms)
	if v.host.Advance(time.Second); p.alarms[status.ExportOverdue] != "" {
		t.Fatal("the alarm outlasts an export")
	}
}

func TestPartiesShareAVolumeEvenly(t *testing.T) {
	v := newVolume(t, 24<<20)
	first := v.start(time.Hour)
	if v.run(300, true); first.Used() < v.size*8/10 {
		t.Fatalf("alone, it uses %d bytes of %d", first.Used(), v.size)
	}
	for range 6 {
		v.start(time.Hour)
	}
	v.host.Advance(time.Hour + time.Minute)
	v.fill(true)
	for i, p := range v.parties {
		if p.Used() < v.size/9 || p.Used() > v.size/6 {
			t.Errorf("party %d uses %d bytes of %d", i+1, p.Used(), v.size)
		}
	}
}

func TestAStrangerWhoFillsTheDiskStopsWorkAndDeletesNoLastRecords(t *testing.T) {
	v := newVolume(t, 64<<20)
	p := v.start(time.Hour)
	v.run(50, false)
	v.stranger = v.size
	if v.host.Advance(time.Minute); p.kept() != 50 || p.Status().UnexportedLostBytes > 0 || p.alarms[status.DiskFailing] == "" || p.Full() == "" {
		t.Fatalf("%d s are kept, with alarms %v", p.kept(), p.alarms)
	}
	// What others sign meanwhile is theirs to keep.
	used := p.Used()
	p.Results.Begin(ident.PanelID{1}).Put(make([]results.Record, 1))
	if v.host.Advance(time.Second); p.Used() != used {
		t.Error("it still writes")
	}
	v.stranger = 0
	v.host.Advance(time.Second)
	v.run(1, false)
}

func TestAMarkFromAnotherJournalMeansNothing(t *testing.T) {
	segments := []journal.Segment{{Number: 3, Size: 100}, {Number: 4, Size: 50}}
	for text, want := range map[string]int64{
		"": 150, "garbage": 150, string(journal.Mark{Segment: 9}.Text()): 150, string(journal.Mark{Segment: 4, Offset: -5}.Text()): 150,
		string(journal.Mark{Segment: 3, Offset: 90}.Text()): 60, string(journal.Mark{Segment: 4, Offset: 90}.Text()): 0,
	} {
		if got := journal.ParseMark([]byte(text)).Unexported(segments); got != want {
			t.Errorf("%q: %d bytes, want %d", text, got, want)
		}
	}
}
