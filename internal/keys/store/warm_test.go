package store

import (
	"testing"

	"keelway.example/oncesig/internal/host/memdisk"
)

func TestAStoreIsColdUntilItHasReadItsIndexOrHasHadItsTime(t *testing.T) {
	d := memdisk.New(nil)
	writeLogs(d, 40, 1000)
	first := open(d, tiny)
	first.tick()
	first.tick()
	for _, slow := range []bool{false, true} {
		st := open(d.Snapshot(), tiny)
		size, before := st.segments.Bytes(), st.disk.bytes
		if size <= warmBytes || !st.Cold() {
			t.Fatalf("with an index of %d bytes, it is cold: %v", size, st.Cold())
		}
		st.warm()
		if slow {
			st.h.Skip(warmFor)
		}
		st.h.Run()
		if whole := st.disk.bytes-before == size; st.Cold() || whole == slow {
			t.Errorf("on a slow disk: %v; it read %d bytes of %d, and is cold: %v", slow, st.disk.bytes-before, size, st.Cold())
		}
	}
}
