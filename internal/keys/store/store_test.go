package store

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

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
