package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// tiny makes a checkpoint of every run.
var tiny = Limits{Recent: 1, Pages: 1 << 20, Segment: 1 << 30}

var party = fixture.Seeded(1).Parties[0]

func newFiles(d host.Disk) *Files { return NewFiles(d, nil, party, 0) }

func fakeID(i int) ident.Key { return sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(i))) }

func fakeLabel(i int) string { return fmt.Sprintf("customer-%011d", i) }

// fakeRun has keys with labels of 20 bytes, and no real shares.
func fakeRun(number, size int) *shareSet {
	s := &shareSet{id: ident.Digest(fakeID(-1 - number)), group: "g", revision: 1}
	for i := number * size; i < (number+1)*size; i++ {
		s.labels = append(s.labels, fakeLabel(i))
		s.keys = append(s.keys, dkg.Key{ID: fakeID(i)})
	}
	return s
}

func recovered(v *Files, s *shareSet) *Recovered {
	return v.pack(&dkg.Transcript{ID: s.id, Run: dkg.Run{Group: s.group, Labels: s.labels, Revision: s.revision}}, nil, slices.Clone(s.keys))
}

// writeLogs leaves confirmed runs on a disk, with no index, as a restore or an earlier release does.
func writeLogs(d host.Disk, runs, keys int) {
	v := newFiles(d)
	var x Standings
	var group []*Recovered
	for run := range runs {
		group = append(group, recovered(v, fakeRun(run, keys)))
		x.Add(group[len(group)-1].ID(), 0)
		if len(group)*keys >= dkg.MaxKeys || run == runs-1 {
			must(0, v.Save(group...))
			must(v.record(x))
			group = nil
			x = Standings{}
		}
	}
}

// watched is a disk that counts what is read, and can fail to read.
type watched struct {
	host.Disk
	bytes int64
	err   error
}

func (d *watched) Read(name string) ([]byte, error) {
	data, err := d.Disk.Read(name)
	d.bytes += int64(len(data))
	return data, err
}

func (d *watched) ReadAt(name string, b []byte, offset int64) error {
	d.bytes += int64(len(b))
	if d.err != nil {
		return d.err
	}
	return d.Disk.ReadAt(name, b, offset)
}

// holding is a host that can hold jobs back.
type holding struct {
	*hosttest.Host
	holds bool
	held  []func()
}

func (h *holding) Work(class host.Class, job, done func()) {
	if start := func() { h.Host.Work(class, job, done) }; h.holds {
		h.held = append(h.held, start)
	} else {
		start()
	}
}

// hold keeps back the jobs that a step starts, until resume is called.
func (h *holding) hold(step func()) (resume func()) {
	h.holds = true
	step()
	h.holds = false
	return func() {
		for _, start := range h.held {
			start()
		}
		h.Run()
	}
}

type opened struct {
	*Store
	h    *holding
	disk *watched
}

func open(d host.Disk, limits Limits) opened {
	st := opened{h: &holding{Host: hosttest.New(1)}, disk: &watched{Disk: d}}
	st.Store = Open(st.h, newFiles(st.disk), limits, Events{
		Installed: func(*Run) {},
		Lost:      func(*Run) {},
		Clashed:   func([]Name) {},
		Changed:   func() {},
		Busy:      func() bool { return false },
		Keeps:     func(*Run) bool { return false },
		Readings:  func(map[ident.Digest]bool) []Reading { return nil },
		Indexed:   func(map[ident.Digest]bool) {},
	}, nil)
	return st
}

func (st opened) tick() {
	st.h.Skip(time.Second / 4)
	st.Tick()
	st.h.Run()
}

// take installs a run, and passes it to then.
func (st opened) take(s *shareSet, then func(*Run)) {
	if !st.ticked {
		st.tick()
	}
	st.Install([]*Recovered{recovered(st.Files, s)}, func(runs []*Run, err error) { then(must(runs, err)[0]) })
	st.h.Run()
}

func (st opened) add(s *shareSet) { st.take(s, st.Confirm) }

func (st opened) list(group string, size int) (a wire.KeyAnswer) {
	next := func(from string) (string, bool) { return group, from <= group }
	st.Page(PageRequest{Size: size, Next: next}, func(page wire.KeyAnswer, err error) { a = must(page, err) })
	st.h.Run()
	return a
}

// To make them again takes cores just as machines return.
func TestSavedSharesOutlastAPowerLoss(t *testing.T) {
	d := memdisk.New(nil)
	v := newFiles(d)
	must(0, v.Save(recovered(v, fakeRun(0, 3))))
	before := d.Used()
	if d.LoseUnsynced(func(int) int { return 0 }); d.Used() != before {
		t.Errorf("%d of %d bytes are left", d.Used(), before)
	}
}

func TestANewKeyIsSavedAheadOfFetchedOnes(t *testing.T) {
	st := open(memdisk.New(nil), LimitsFor(0))
	var last *Run
	for i := range 3 {
		st.Install([]*Recovered{recovered(st.Files, fakeRun(i, 1))}, func(runs []*Run, _ error) { last = runs[0] })
	}
	saved := false
	if st.WhenSaved(last, func(err error) { saved = err == nil }); saved || st.unsaved[0] != last {
		t.Errorf("answered: %v; the new key's place: %d", saved, slices.Index(st.unsaved, last))
	}
	if st.h.Run(); !saved || !st.Saved() {
		t.Error("the keys were not saved")
	}
}
