package store

import (
	"runtime"
	"testing"

	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestTheStoreKnowsHowMuchMemoryItsKeysTake(t *testing.T) {
	for _, shape := range []struct{ runs, keys int }{{35, 1000}, {4000, 1}} {
		secret := fixture.Seeded(1).Parties[0]
		d := memdisk.New(nil)
		files := NewFiles(d, nil, secret, 0)
		var group []*Recovered
		for run := range shape.runs {
			group = append(group, &Recovered{writes: fakeFiles(files, fakeRun(run, shape.keys))})
		}
		if err := files.Save(group...); err != nil {
			t.Fatal(err)
		}

		before := heap()
		st := Open(hosttest.New(1), NewFiles(d, nil, secret, 0), Events{})
		order := st.ExtendOrder(nil, st.Size())
		taken := heap() - before
		if got := st.Memory(); got < taken || got > taken*3/2 {
			t.Errorf("%d runs of %d keys take %d bytes, and it counts %d", shape.runs, shape.keys, taken, got)
		}
		runtime.KeepAlive(order)
	}
}
