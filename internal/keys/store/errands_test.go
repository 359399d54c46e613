package store

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/memdisk"
)

// coldDisk is a host on which each job takes the same time.
type coldDisk struct {
	host.Host
	takes time.Duration
}

func (h coldDisk) Work(class host.Class, job, done func()) {
	h.After(h.takes, func() { h.Host.Work(class, job, done) })
}

// flood calls ask twice as often as the disk can search, for three seconds, and returns how many it could serve in the last.
func flood(ask func(st opened, counted bool)) (capacity int) {
	const takes, length = 32 * time.Millisecond, 3 * time.Second
	st := open(memdisk.New(nil), tiny)
	st.add(fakeRun(0, 1))
	st.host = coldDisk{st.host, takes}
	for began := st.h.Now(); st.h.Now()-began < length; st.h.Advance(takes / LookupsAtOnce / 2) {
		ask(st, st.h.Now()-began >= length-time.Second)
	}
	st.h.Advance(2 * length)
	return int(time.Second / takes * LookupsAtOnce)
}

func TestAFloodOfSearchesIsServedInTimeAsFarAsTheDiskAllows(t *testing.T) {
	for name, search := range map[string]func(st opened, done func(read bool)){
		"for signing": func(st opened, done func(bool)) {
			st.Load([]ident.Key{fakeID(0)}, func(l []Loaded) { done(!l[0].Unread()) })
		},
		"for labels": func(st opened, done func(bool)) {
			st.Look(everything(2), func(_ *View, err error) { done(err == nil) })
		},
	} {
		inTime, open := 0, 0
		capacity := flood(func(st opened, counted bool) {
			asked := st.h.Now()
			open++
			search(st, func(read bool) {
				if open--; read && counted && st.h.Now()-asked <= LoadWait {
					inTime++
				}
			})
		})
		if inTime < capacity*8/10 || open != 0 {
			t.Errorf("%s, %d were in time where %d could be, and %d never ended", name, inTime, capacity, open)
		}
	}
}

func TestAFloodOfLabelsKeepsNoBatchFromItsKeys(t *testing.T) {
	asked, unread := 0, 0
	flood(func(st opened, _ bool) {
		if asked++; asked%7 == 0 {
			st.Load([]ident.Key{fakeID(0)}, func(l []Loaded) {
				if l[0].Unread() {
					unread++
				}
			})
		}
		st.Look(everything(2), func(*View, error) {})
	})
	if unread > 0 {
		t.Errorf("%d of %d batches did not get their keys", unread, asked/7)
	}
}
