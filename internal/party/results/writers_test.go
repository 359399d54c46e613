package results_test

import (
	"fmt"
	"log/slog"
	"sync"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/host/process"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/protocol/wire"
)

// live is a store on real threads and a real disk, with an open stamp for each of seven coordinators.
type live struct {
	*process.Process
	store  *results.Store
	tables [7]*results.Table
}

// sluggish is a disk whose log takes so long to sync.
type sluggish struct {
	*disk.Dir
	delay time.Duration
}

func (d sluggish) Extend(name string, offset int64, data []byte, expected int64) error {
	time.Sleep(d.delay)
	return d.Dir.Extend(name, offset, data, expected)
}

func newLive(t testing.TB, delay time.Duration) *live {
	d, err := disk.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	log := slog.New(slog.DiscardHandler)
	l := &live{Process: process.New(transport.New(ident.Peer{Party: 1}, nil, nil, log), log)}
	l.Step(func() {
		l.store = results.Open(l, wal.Open(l, sluggish{d, delay}, box), box, results.Keys{}, 1<<40, retention)
		for s := range l.tables {
			l.tables[s] = l.store.Begin(stamp(s))
		}
	})
	t.Cleanup(func() {
		l.flush()
		l.Stop()
	})
	return l
}

// await runs a step, and waits until that calls done.
func (l *live) await(step func(done func())) {
	var wg sync.WaitGroup
	wg.Add(1)
	l.Step(func() { step(wg.Done) })
	wg.Wait()
}

func (l *live) flush() { l.await(func(done func()) { l.store.Flush(func(error) { done() }) }) }

func TestWritersThatRunTogetherLoseNothing(t *testing.T) {
	const each = 1500
	l := newLive(t, 100*time.Millisecond) // they take more than one commit, and those then overlap
	for from := 0; from < 2*each; from += each {
		l.Step(func() {
			for s, table := range l.tables {
				put(table, s, from, from+each)
			}
		})
	}
	l.flush()
	r := &rig{T: t, store: l.store}
	for s := range l.tables {
		l.await(func(done func()) {
			r.ask(s, 0, 2*each, func(_, whole int) {
				if done(); whole != 2*each {
					t.Errorf("stamp %d has %d whole records", s, whole)
				}
			})
		})
	}
}

// BenchmarkWriters is how many records a second reach the disk, with a signer's mix of details. Its
// CPU time includes making them and putting them, which takes one core.
func BenchmarkWriters(b *testing.B) {
	for _, size := range []int{32, 250} {
		b.Run(fmt.Sprint("message=", size), func(b *testing.B) {
			const batch = 256
			l, message := newLive(b, 0), make([]byte, size)
			began := cpuTime()
			for n := 0; n < b.N; n += batch {
				recs := make([]results.Record, batch)
				for i := range recs {
					l.Random(recs[i].Name[:8])
					if n/batch%9 < 5 {
						recs[i].Undo, recs[i].Result = message[:32], wire.Result{HasMessage: true, Message: message}
					}
				}
				l.Step(func() { l.tables[n/batch%7].Put(recs) })
				// It keeps ahead of the writers, but not so far that they drop a message.
				for behind := true; behind && n/batch%16 == 0; {
					if l.Step(func() { behind = results.Backlog(l.store) > 60_000 }); behind {
						time.Sleep(time.Millisecond)
					}
				}
			}
			l.flush()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "records/s")
			b.ReportMetric(float64(cpuTime()-began)/float64(b.N), "cpu-ns/record")
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
