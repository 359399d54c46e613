package results_test

import (
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/wal"
)

// cachingDisk remembers how much of each file it was told to forget.
type cachingDisk struct {
	*memdisk.Disk
	cold map[string]int64
}

func (d cachingDisk) Uncache(name string, before int64) { d.cold[name] = before }

func (d cachingDisk) cached(suffix string) (cached, all int64) {
	for _, f := range d.Files() {
		if strings.HasSuffix(f.Name, suffix) {
			cached, all = cached+f.Size-d.cold[f.Name], all+f.Size
		}
	}
	return cached, all
}

func TestOnlyRecentSignaturesStayInThePageCache(t *testing.T) {
	h, d := hosttest.New(1), cachingDisk{memdisk.New(nil), map[string]int64{}}
	table := results.Open(h, wal.Open(h, d, box), box, results.Keys{}, 1<<40, retention).Begin(stamp(1))
	for i := 0; d.Used() < 10<<20; i += 1000 {
		put(table, 1, i, i+1000)
		h.Advance(20 * time.Millisecond)
		if details, _ := d.cached(".msg"); details > 4<<20 {
			t.Fatalf("%d bytes of details are cached", details)
		}
	}
	if cached, all := d.cached(".log"); cached != all {
		t.Errorf("of %d bytes of new signatures, %d are cached", all, cached)
	}
	h.Advance(time.Minute)
	if cached, _ := d.cached(""); cached != 0 {
		t.Errorf("a minute later %d bytes are cached", cached)
	}
}
