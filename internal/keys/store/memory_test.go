package store

import (
	"runtime"
	"testing"

	"keelway.example/oncesig/internal/host/memdisk"
)

func heap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestTheStoreKnowsHowMuchMemoryItsKeysTake(t *testing.T) {
	for _, shape := range []struct{ runs, keys int }{{35, 1000}, {4000, 1}} {
		d := memdisk.New(nil)
		writeLogs(d, shape.runs, shape.keys)
		before := heap()
		st := open(d, LimitsFor(0))
		st.list("g", 1)
		taken := heap() - before
		if got := st.Memory(); got < taken || got > taken*3/2 {
			t.Errorf("%d runs of %d keys take %d bytes, and it counts %d", shape.runs, shape.keys, taken, got)
		}
	}
}

func TestNeitherMemoryNorTheWorkOfAStartGrowsWithTheKeys(t *testing.T) {
	for _, shape := range []struct{ runs, keys int }{{200, 1000}, {20000, 1}} {
		d := memdisk.New(nil)
		limits := LimitsFor(12 << 20)
		st := open(d, limits)
		var most int64
		for run := range shape.runs {
			st.add(fakeRun(run, shape.keys))
			most = max(most, st.Pinned())
		}
		st.tick()

		before := heap()
		again := open(d, limits)
		taken := heap() - before
		if most > 2*limits.Recent || taken > 2*limits.Recent || again.Count() != shape.runs*shape.keys {
			t.Errorf("%+v took up to %d bytes, and %d keys take %d after a start", shape, most, again.Count(), taken)
		}
		if read := again.disk.bytes; read > segmentBytes+2*standingsBytes+int64(shape.runs)*1500 {
			t.Errorf("%+v: a start reads %d bytes of %d", shape, read, d.Used())
		}
		runtime.KeepAlive(st)
	}
}

func TestAFullDiskDoesNotLetFetchedKeysFillTheMemory(t *testing.T) {
	const memory = 8 << 20
	d := memdisk.New(nil)
	d.SetCapacity(0)
	st := open(d, LimitsFor(memory))
	for run := 0; !st.Backlogged(); run++ {
		if st.Memory() > memory {
			t.Fatalf("it would fetch more, with %d bytes in RAM", st.Memory())
		}
		st.add(fakeRun(run, 1000))
	}
}
