package journal_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/protocol/wire"
)

var box = seal.NewBox(&seal.Key{1}, 1, 0)

type rig struct {
	*testing.T
	host    *hosttest.Host
	disk    *memdisk.Disk
	journal *journal.Journal
	quota   int64

	claims    int
	confirmed map[uint64]ident.Digest // by the length given to done
	highest   uint64
	failed    int
}

func newRig(t *testing.T, quota int64) *rig {
	r := &rig{T: t, quota: quota, disk: memdisk.New(nil), confirmed: map[uint64]ident.Digest{}}
	r.restart(0)
	return r
}

func (r *rig) restart(seed uint64) {
	r.host = hosttest.New(seed)
	r.journal = journal.Open(r.host, wal.Open(r.host, r.disk, box), box, ident.Peer{Party: 1, Incarnation: ident.Incarnation{byte(seed)}}, r.quota)
}

func entry(n, items int) *journal.Entry {
	e := &journal.Entry{
		Coordinator: ident.Peer{Coordinator: 2}, Signers: 0b11110, Claim: ident.Digest{byte(n), byte(n >> 8)},
		Nonces: ident.Span{Block: ident.Block{Party: 1, Index: uint32(n)}, Count: uint32(items)},
	}
	for i := range items {
		e.Items = append(e.Items, journal.Item{Subject: wire.Subject{Name: fmt.Sprintf("payment-%08d-%04d", n, i)}, Admitted: true})
	}
	return e
}

func (r *rig) append(items int) {
	r.claims++
	e, returned := entry(r.claims, items), false
	r.journal.Append(e, func(length uint64, err error) {
		switch {
		case !returned:
			r.Fatal("done ran inside Append")
		case err != nil:
			r.failed++
		case length <= r.highest:
			r.Fatalf("length %d after %d", length, r.highest)
		default:
			r.confirmed[length], r.highest = e.Claim, length
		}
	})
	returned = true
}

// flush moves all that the log holds to the journal's files.
func (r *rig) flush() {
	r.journal.Flush(func(error) {})
	r.host.Run()
}

// chain reads the disk, and fails unless it holds one unbroken chain with every
// confirmed claim in its place.
func (r *rig) chain() (groups []*journal.Group) {
	r.Helper()
	disk := wal.Open(hosttest.New(0), r.disk.Snapshot(), box).Disk()
	files, _ := disk.List(journal.Dir)
	var last ident.Digest
	var reader pages.Reader
	var length uint64
	for _, s := range journal.Segments(files) {
		_, err := reader.Scan(disk, s.File(box), s.Size, 0, func(_ int64, page []byte) error {
			g, err := journal.DecodeGroup(bytes.Clone(page))
			if err != nil || journal.Hash(page) == last {
				return err // written twice, after a failure
			}
			if g.Previous != last || g.Number != uint64(len(groups)) || g.Start != length {
				return fmt.Errorf("group %d does not follow the one before", g.Number)
			}
			for _, e := range g.Entries {
				length++
				if want, ok := r.confirmed[length]; ok && want != e.Claim {
					return fmt.Errorf("another claim is at %d", length)
				}
			}
			groups, last = append(groups, g), journal.Hash(page)
			return nil
		})
		if err != nil {
			r.Fatal(err)
		}
	}
	if length < r.highest {
		r.Fatalf("the disk has %d claims of %d", length, r.highest)
	}
	return groups
}

func TestClaimsThatArriveDuringAWriteShareTheNext(t *testing.T) {
	r := newRig(t, 1<<30)
	for range 100 {
		r.append(3)
	}
	r.flush()
	used := r.disk.Used()
	r.disk.LoseUnsynced(nil)
	groups := r.chain()
	if len(groups) != 2 || r.journal.Length() != 100 || r.highest != 100 || r.journal.Bytes() != used {
		t.Fatalf("%d groups, length %d, %d confirmed", len(groups), r.journal.Length(), r.highest)
	}
	if !reflect.DeepEqual(groups[0].Entries[0], entry(1, 3)) {
		t.Fatalf("read back %+v", groups[0].Entries[0])
	}
	if data, _ := r.disk.Read(r.disk.Files()[0].Name); bytes.Contains(data, []byte("payment")) {
		t.Fatal("the journal is not sealed")
	}
}

func TestReleasesReachTheDisk(t *testing.T) {
	want := []journal.Release{{Claim: ident.Digest{1}, Items: wire.Bits{5}, Lengths: []uint64{1, 7, 8, 9}}}
	for name, next := range map[string]func(r *rig){
		"with the next claim": func(r *rig) { r.append(1); r.host.Run() },
		"within a second":     func(r *rig) { r.host.Advance(time.Second) },
		"on Flush": func(r *rig) {
			flushed := false
			for r.journal.Flush(func(err error) { flushed = err == nil }); !flushed; {
				r.host.Step()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1<<30)
			r.journal.Released(want[0].Claim, want[0].Items, want[0].Lengths...)
			next(r)
			r.disk.LoseUnsynced(nil)
			if groups := r.chain(); len(groups) != 1 || !reflect.DeepEqual(groups[0].Releases, want) {
				t.Fatalf("%d groups", len(groups))
			}
		})
	}
}

// Kills, power cuts, full disks and syncs that fail after saving, at any step.
func TestNoAccidentShortensOrBranchesTheChain(t *testing.T) {
	for seed := range uint64(100) {
		r, rng := newRig(t, 1<<30), rand.New(rand.NewPCG(seed, 0))
		for range 400 {
			switch op := rng.IntN(40); {
			case op < 10:
				r.append(rng.IntN(4))
			case op < 12:
				announced := r.journal.Length()
				if op == 11 {
					r.disk.LoseUnsynced(func(n int) int { return min(n, rng.IntN(2*n)) })
				}
				if r.restart(rng.Uint64()); r.journal.Err() == nil && r.journal.Length() < max(announced, r.highest) {
					t.Fatalf("seed %d: came back with %d of %d", seed, r.journal.Length(), max(announced, r.highest))
				}
			case op == 12:
				r.disk.SetCapacity(r.disk.Used() + int64(rng.IntN(500)))
			case op == 13:
				r.disk.FailSyncs(errors.New("input/output error"))
			case op < 18:
				r.disk.SetCapacity(memdisk.Unlimited)
				r.disk.FailSyncs(nil)
				r.host.Skip(time.Second)
			default:
				r.host.Step()
			}
		}
		if r.chain(); r.highest == 0 {
			t.Fatalf("seed %d confirmed nothing", seed)
		}
	}
}

func TestAFullDiskFailsClaimsUntilSpaceReturns(t *testing.T) {
	r := newRig(t, 1<<30)
	r.append(1)
	r.host.Run()
	r.disk.SetCapacity(r.disk.Used() + 50)
	for range 100 {
		r.append(1)
		r.host.Advance(time.Second)
	}
	if r.failed != 100 || !errors.Is(r.journal.Err(), memdisk.ErrFull) || r.journal.Length() != 1 || len(r.disk.Files()) != 3 { // with the torn write and the origin
		t.Fatalf("%d failed, error %v, length %d, files %v", r.failed, r.journal.Err(), r.journal.Length(), r.disk.Files())
	}
	r.disk.SetCapacity(memdisk.Unlimited)
	r.host.Advance(time.Second)
	r.append(1)
	if r.host.Run(); r.journal.Err() != nil || len(r.confirmed) != 2 {
		t.Fatalf("did not recover: %v", r.journal.Err())
	}
	r.chain()
}

// Their shares may have left on unsynced receipts.
func TestClaimsThatWaitOutliveAFailedWrite(t *testing.T) {
	r := newRig(t, 1<<30)
	r.disk.SetCapacity(0)
	for range 10 {
		r.append(1)
	}
	r.host.Advance(time.Second)
	r.disk.SetCapacity(memdisk.Unlimited)
	if r.host.Advance(time.Second); r.failed != 10 || r.journal.Length() != 10 {
		t.Fatalf("%d were told of the failure, and the length is %d", r.failed, r.journal.Length())
	}
	r.chain()
}

func TestTheBacklogOutlastsAHangOfTwentySeconds(t *testing.T) {
	r, e := newRig(t, 1<<40), entry(1, 10)
	for range 20 * 30_000 / len(e.Items) {
		r.journal.Append(e, func(_ uint64, err error) {
			if err != nil {
				t.Fatal(err)
			}
		})
	}
	if r.journal.Full() {
		t.Fatal("the backlog is full")
	}
	if r.host.Run(); r.journal.Length() != 60_000 {
		t.Fatalf("length %d", r.journal.Length())
	}
}

func TestAStalledDiskRefusesAtABoundAndThenCatchesUp(t *testing.T) {
	r, e := newRig(t, 1<<30), entry(1, wire.MaxBatch)
	var stored, refused int
	for range 1100 {
		r.journal.Append(e, func(_ uint64, err error) {
			if err == nil {
				stored++
			} else if errors.Is(err, journal.ErrBacklog) {
				refused++
			}
		})
	}
	if r.host.Run(); refused == 0 || stored+refused != 1100 || r.journal.Length() != uint64(stored) {
		t.Fatalf("%d stored, %d refused", stored, refused)
	}
}

func TestDamageIsLoggedAndOnlyTheLastGroupShortens(t *testing.T) {
	r := newRig(t, 1<<30)
	for range 4 {
		r.append(1)
		r.flush()
	}
	clean, file := r.disk, r.disk.Files()[0]
	for at := range file.Size {
		r.disk = clean.Snapshot()
		r.disk.Corrupt(file.Name, uint64(at*8+at%8))
		r.restart(1)
		if want := uint64(4 - at*4/file.Size/3); r.journal.Length() != want || !strings.Contains(r.host.Logged(), "damage") {
			t.Fatalf("byte %d: length %d, want %d; log %q", at, r.journal.Length(), want, r.host.Logged())
		}
	}
	r.disk = clean.Snapshot()
	data, _ := r.disk.Read(file.Name)
	r.disk.Truncate(file.Name, file.Size/2)
	_ = r.disk.Replace(journal.Segment{Number: 5}.Name(), data)
	if r.restart(1); r.journal.Length() != 2 {
		t.Fatalf("a copied segment gave length %d", r.journal.Length())
	}
}

func TestQuotaKeepsTheLength(t *testing.T) {
	for _, quota := range []int64{0, 64 << 10} {
		r := newRig(t, quota)
		for i := range uint64(500) {
			r.append(5)
			r.flush()
			if r.disk.Used() > max(quota, 1000) {
				t.Fatalf("%d bytes with a quota of %d", r.disk.Used(), quota)
			}
			if i%100 == 99 {
				r.restart(i)
			}
		}
		if r.journal.Length() != 500 {
			t.Fatalf("length %d", r.journal.Length())
		}
	}
}

func FuzzDecodeGroup(f *testing.F) {
	f.Add((&journal.Group{Entries: []*journal.Entry{entry(1, 2)}, Releases: []journal.Release{{Items: wire.Bits{1}}}}).Append(nil))
	f.Add((&journal.Group{V1: true, Entries: []*journal.Entry{entry(1, 2)}}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		g, err := journal.DecodeGroup(data)
		if err != nil {
			return
		}
		if again, err := journal.DecodeGroup(g.Append(nil)); err != nil || !reflect.DeepEqual(g, again) {
			t.Fatalf("does not survive a round trip: %v", err)
		}
	})
}

func TestAHandoverIsConfirmedOnlyOnceItIsDurable(t *testing.T) {
	r := newRig(t, 1<<30)
	var outcomes []bool
	hand := func(id byte) {
		r.journal.Handover(ident.ClusterID{id}, func(err error) { outcomes = append(outcomes, err == nil) })
	}
	r.disk.FailSyncs(errors.New("broken"))
	hand(1)
	hand(2)
	r.host.Run()
	r.disk.FailSyncs(nil)
	r.host.Advance(time.Second)
	r.append(1)
	hand(3)
	hand(4)
	r.host.Run()
	r.disk.LoseUnsynced(nil)
	groups := r.chain()
	if last := groups[len(groups)-2:]; fmt.Sprint(outcomes) != "[false false true true]" || last[0].Successor[0] != 3 || last[1].Successor[0] != 4 {
		t.Fatalf("outcomes %v, and the journal ends with %+v", outcomes, last)
	}
}
