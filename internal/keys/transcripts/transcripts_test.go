package transcripts

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/memdisk"
)

const transcriptDir = "keys/transcripts"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var testBox = seal.NewBox(&seal.Key{1}, 1, 0)

func numbered(i int) (ident.Digest, *dkg.Record) {
	return ident.Digest{byte(i), 1}, &dkg.Record{Transcript: bytes.Repeat([]byte{byte(i)}, 10+i)}
}

func entries(numbers ...int) (group []Entry) {
	for _, i := range numbers {
		group = append(group, NewEntry(numbered(i)))
	}
	return group
}

func loaded(d *memdisk.Disk) *Dir {
	r := New(d, testBox, transcriptDir)
	must(r.Load())
	return r
}

// soundIn lists the numbered transcripts that a start would find and could read.
func soundIn(t *testing.T, d *memdisk.Disk) (numbers []int) {
	t.Helper()
	r := loaded(d)
	for i := range 10 {
		id, want := numbered(i)
		if rec, _, err := r.Read(id); err == nil {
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
			must(r.Write(d, entries(0, 1)))
			d.SetCapacity(d.Used() + room)
			_, err := r.Write(d, entries(2, 3))
			d.SetCapacity(memdisk.Unlimited)
			if fits = err == nil; restart {
				d.LoseUnsynced(func(n int) int { return n })
				r = loaded(d)
			}
			must(r.Write(d, entries(4)))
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
	must(r.Write(good, entries(0, 1)))
	must(r.Write(good, entries(2, 3)))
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
		must(r.Write(d, entries(0)))
		change(d, r.open)
		if _, err := r.Write(d, entries(1)); err == nil {
			t.Errorf("%s: a page that cannot be read was acknowledged", name)
		}
		if must(r.Write(d, entries(1))); !slices.Contains(soundIn(t, d), 1) {
			t.Errorf("%s: the retry is lost", name)
		}
	}
}

func TestFailingSyncsDoNotFillTheDisk(t *testing.T) {
	d := memdisk.New(nil)
	r := loaded(d)
	d.FailSyncs(errors.New("input/output error"))
	for range 3 {
		if _, err := r.Write(d, entries(0)); err == nil || d.Used() > 0 {
			t.Fatalf("got %v, with %d bytes left behind", err, d.Used())
		}
	}
}

func FuzzContents(f *testing.F) {
	f.Add(codec.Append(nil, (&contents{{size: 100}, {size: 1 << 20}}).fields), []byte(entries(1)[0]))
	f.Fuzz(func(_ *testing.T, first, second []byte) {
		d, file := memdisk.New(nil), transcriptDir+"/1"+LogSuffix
		r := New(d, testBox, transcriptDir)
		data := r.pages(file).Append(nil, 0, first)
		_ = d.Replace(file, r.pages(file).Append(data, int64(len(data)), second))
		for _, id := range must(r.Load()).IDs {
			_, _, _ = r.Read(id)
		}
	})
}

func TestALogThatHasGoneIsWrittenToNoMore(t *testing.T) {
	d := memdisk.New(nil)
	r := loaded(d)
	must(r.Write(d, entries(0)))
	_ = d.Remove(r.open)
	if r.Notice(); r.open != "" {
		t.Error("the party would go on writing to it")
	}
}
