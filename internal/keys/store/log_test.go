package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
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

func loaded(d *memdisk.Disk) *transcripts {
	r := newTranscripts(d, testBox, transcriptDir)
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
		r := newTranscripts(d, testBox, transcriptDir)
		data := r.pages(file).Append(nil, 0, first)
		_ = d.Replace(file, r.pages(file).Append(data, int64(len(data)), second))
		for _, id := range must(r.load()).ids {
			_, _, _ = r.read(id)
		}
	})
}

func TestALogThatHasGoneIsWrittenToNoMore(t *testing.T) {
	d := memdisk.New(nil)
	r := loaded(d)
	must(r.write(d, entries(0)))
	_ = d.Remove(r.open)
	if r.notice(); r.open != "" {
		t.Error("the party would go on writing to it")
	}
}

func TestANewKeyIsSavedAheadOfFetchedOnes(t *testing.T) {
	h, files := hosttest.New(1), NewFiles(memdisk.New(nil), nil, fixture.Seeded(1).Parties[0], 0)
	st := Open(h, files, Events{Installed: func(*Run) {}, Changed: func() {}, Busy: func() bool { return false }})
	var last *Run
	for i := range 3 {
		s := fakeRun(i, 1)
		last = st.Install(&Recovered{shares: *s, writes: fakeFiles(files, s)})
	}
	saved := false
	if st.WhenSaved(last, func(err error) { saved = err == nil }); saved || st.unsaved[0] != last {
		t.Errorf("answered: %v; the new key's place: %d", saved, slices.Index(st.unsaved, last))
	}
	if h.Run(); !saved || !st.Saved() {
		t.Error("the keys were not saved")
	}
}
