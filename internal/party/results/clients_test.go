package results_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/results/page"
	"keelway.example/oncesig/internal/testing/known"
)

// roomRows is about how many signatures a tenancy has room for.
const roomRows = 9000

// tenancy drives a store as a party does. Its clients share a stamp, which is replaced every
// 20 s, and closed after ten minutes.
type tenancy struct {
	*rig
	open    []*openStamp // newest first
	stamps  int
	given   map[page.Tag][]results.Query
	refused map[page.Tag]int             // times
	due     map[page.Tag][]time.Duration // the first time at which each may go
}

type openStamp struct {
	*results.Table
	number, rows, seconds int
}

// load is rows a second, by client.
type load []struct {
	client page.Tag
	rows   int
}

// equal is so many clients of one kind.
func equal(kind byte, clients, rows int) (l load) {
	l = make(load, clients)
	for i := range l {
		l[i].client, l[i].rows = page.Tag{kind, byte(i)}, rows
	}
	return l
}

func (l load) total() (rows int) {
	for _, c := range l {
		rows += c.rows
	}
	return rows
}

func newTenancy(t *testing.T) *tenancy {
	return &tenancy{rig: newRig(t, 1<<20), given: map[page.Tag][]results.Query{}, refused: map[page.Tag]int{}, due: map[page.Tag][]time.Duration{}}
}

func (y *tenancy) run(seconds int, loads ...load) {
	for range seconds {
		if len(y.open) == 0 || y.open[0].seconds >= 20 {
			y.stamps++
			y.open = slices.Insert(y.open, 0, &openStamp{Table: y.store.Begin(stamp(y.stamps)), number: y.stamps})
		}
		s := y.open[0]
		var recs []results.Record
		for _, l := range slices.Concat(loads...) {
			if y.store.Free() <= 0 || y.store.Refuses(l.client) {
				y.refused[l.client]++
				continue
			}
			for range l.rows {
				r := results.Record{Name: results.Name{byte(s.rows), byte(s.rows >> 8), 1}, Client: l.client}
				s.rows++
				recs = append(recs, withMessage(r, make([]byte, 50)))
				y.due[l.client] = append(y.due[l.client], y.epoch+y.host.Now()+retention)
				y.given[l.client] = append(y.given[l.client], results.Query{Stamp: stamp(s.number), Name: r.Name, Bare: true})
			}
		}
		s.Put(recs)
		y.host.Advance(time.Second)
		y.closeStamps()
	}
}

func (y *tenancy) closeStamps() {
	y.open = slices.DeleteFunc(y.open, func(s *openStamp) bool {
		s.seconds++
		due := s.seconds >= 600
		if due {
			s.Close()
		}
		return due
	})
}

// reopen is a restart, which closes every stamp.
func (y *tenancy) reopen() {
	y.host.Advance(2 * time.Second)
	y.open = nil
	y.restart(uint64(y.stamps))
	y.host.Advance(2 * time.Second)
}

// fillTo has some clients sign until their signatures take a percentage of the room.
func (y *tenancy) fillTo(percent int64, l load) {
	for rows := 0; y.signatureBytes() < y.quota*percent/100; rows += l.total() {
		if y.run(1, l); rows > 2*roomRows {
			y.Fatal("the room does not fill")
		}
	}
}

func (y *tenancy) signatureBytes() (bytes int64) {
	for _, f := range y.disk.Files() {
		if suffix := f.Name[len(f.Name)-4:]; f.Name[:len(results.Dir)] == results.Dir && (suffix == ".log" || suffix == ".idx") {
			bytes += f.Size
		}
	}
	return bytes
}

// kept counts the signatures that some clients have been given within the retention, and those that are left.
func (y *tenancy) kept(l load) (left, given int) {
	for _, c := range l {
		expired, _ := slices.BinarySearch(y.due[c.client], y.epoch+y.host.Now()+1)
		given += len(y.given[c.client]) - expired
		y.store.Get(y.given[c.client][expired:], func(found []*results.Record) {
			left += len(slices.DeleteFunc(found, func(r *results.Record) bool { return r == nil }))
		})
	}
	y.host.Run()
	return left, given
}

func (y *tenancy) keepsAll(l load) {
	y.Helper()
	if left, given := y.kept(l); left != given {
		y.Errorf("%d of %d signatures are left", left, given)
	}
}

func (y *tenancy) neverRefused(l load) {
	y.Helper()
	for _, c := range l {
		if n := y.refused[c.client]; n > 0 {
			y.Errorf("client %v was refused %d times", c.client, n)
		}
	}
}

// Any clients sign at any rates, while the room shrinks and grows, and the party restarts.
func TestNoSignatureGoesBeforeItsTime(t *testing.T) {
	for seed := range uint64(18) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			y, all := newTenancy(t), equal(1, []int{1, 2, 5, 20, 50, 100}[seed%6], 0)
			for phase := range 12 {
				signing, total := 1+random.IntN(len(all)), []int{30, 100, 300}[random.IntN(3)]
				active := make(load, signing)
				for n, i := range random.Perm(len(all))[:signing] {
					active[n].client, active[n].rows = all[i].client, 1+random.IntN(1+2*total/signing)>>random.IntN(4)
				}
				y.store.LimitClosed([]int{3, 1000}[random.IntN(2)])
				y.run(20+random.IntN(120), active)
				switch random.IntN(5) {
				case 0:
					y.reopen()
				case 1:
					y.store.SetRoom(random.Int64N(y.quota), 0)
				case 2:
					y.store.SetRoom(y.quota, random.Int64N(2*y.quota))
				case 3:
					y.store.SetRoom(y.quota, 0)
					y.run(random.IntN(1500))
				}
				if y.keepsAll(all); y.store.Bytes() > y.quota || t.Failed() {
					t.Fatalf("phase %d: it keeps %d bytes", phase, y.store.Bytes())
				}
			}
			if len(y.refused) == 0 {
				t.Fatal("nobody was ever refused")
			}
			y.reopen()
			y.host.Advance(retention + time.Minute)
			clear(y.refused)
			y.run(10, equal(1, len(all), 1))
			y.neverRefused(all)
		})
	}
}

func TestALoneClientFillsNineTenthsOfTheRoom(t *testing.T) {
	y, lone := newTenancy(t), equal(1, 1, 20)
	y.fillTo(90, lone)
	y.neverRefused(lone)
}

// A flood leaves a thirty-third of the room, which is some 250 signatures. Restarts and a slower pace gain it nothing.
func TestOneClientShutsNobodyOut(t *testing.T) {
	for name, fill := range map[string]func(*tenancy){
		"it stops short": func(y *tenancy) { y.fillTo(90, equal(2, 1, 50)) },
		"it floods":      func(y *tenancy) { y.run(300, equal(2, 1, 100)) },
		"it restarts": func(y *tenancy) {
			for range 20 {
				y.run(20, equal(2, 1, 50))
				y.reopen()
			}
		},
		"it slows down": func(y *tenancy) {
			for _, rows := range []int{100, 10, 2} {
				y.run(200, equal(2, 1, rows))
			}
		},
	} {
		for _, later := range []load{equal(1, 1, 1), equal(1, 20, 1)} {
			t.Run(fmt.Sprintf("%s, and %d follow", name, len(later)), func(t *testing.T) {
				y, first := newTenancy(t), equal(2, 1, 1)
				fill(y)
				y.reopen()
				y.run(max(72/len(later), 7), later)
				y.neverRefused(later)
				y.run(1000, later, first) // to the end of the room
				y.keepsAll(slices.Concat(first, later))
			})
		}
	}
}

func TestAFloodIsRefusedBeforeAnySmallerClient(t *testing.T) {
	for _, floods := range []int{1, 3, 16} {
		y, before, active, flood := newTenancy(t), equal(1, 30, 2), equal(1, 2, 1), equal(2, floods, 100/floods)
		y.fillTo(10, before)
		y.reopen()
		y.run(200, flood)
		y.run(3, flood, active)
		y.neverRefused(active)
		if y.keepsAll(slices.Concat(before, flood)); len(y.store.Refused()) != floods {
			t.Errorf("with %d floods, it refuses %v", floods, y.store.Refused())
		}
	}
}

func TestAClientThatHasJustStoppedLosesNothingToANewcomer(t *testing.T) {
	y, first := newTenancy(t), equal(2, 1, 50)
	y.fillTo(86, first)
	y.run(200, equal(1, 1, 30))
	y.keepsAll(first)
}

// whole counts those of some clients' signatures that have their details.
func (y *tenancy) whole(l load) (whole, given int) {
	for _, c := range l {
		queries := slices.Clone(y.given[c.client])
		for i := range queries {
			queries[i].Bare = false
		}
		given += len(queries)
		y.store.Get(queries, func(found []*results.Record) {
			whole += len(slices.DeleteFunc(found, func(r *results.Record) bool { return r == nil || !r.Result.HasMessage }))
		})
	}
	y.host.Run()
	return whole, given
}

func TestAFloodCostsNoQuietClientItsDetails(t *testing.T) {
	y, amid, flood := newTenancy(t), equal(1, 1, 1), equal(2, 1, 50)
	y.fill(100, 20)
	y.run(100, flood, amid, flood)
	for range 2 {
		y.expect("from before the flood", 100, 0, 20, 20)
		if whole, given := y.whole(amid); whole < given || given < 80 {
			t.Errorf("%d of %d results from amid the flood have their details", whole, given)
		}
		if whole, given := y.whole(flood); whole > given/4 || whole == 0 || y.store.Bytes() > y.quota {
			t.Errorf("%d of the flood's %d have theirs, in %d bytes", whole, given, y.store.Bytes())
		}
		y.reopen()
	}
}

// Quiet and busy clients take turns within a batch, and each row must keep its own details.
func TestDetailsOfBothKindsAreServed(t *testing.T) {
	r := newRig(t, 1<<30)
	var recs []results.Record
	for i := range 1000 {
		if recs = append(recs, record(1, i)); i%13 < 2 {
			recs[i].Client = page.Tag{1, byte(i), byte(i >> 8)}
		}
	}
	r.store.Begin(stamp(1)).Put(recs)
	r.host.Advance(time.Second)
	r.expect("while its stamp is open", 1, 0, 1000, 1000)
	r.restart(2)
	if r.expect("after a restart", 1, 0, 1000, 1000); len(r.files(".msg")) != 2 {
		t.Errorf("it has %v", r.files(".msg"))
	}
}

func TestAFloodCostsNoOtherBusyClientItsDetails(t *testing.T) {
	y, other := newTenancy(t), equal(1, 1, 50)
	y.run(10, other)
	y.run(100, equal(2, 1, 100))
	var fault error
	if whole, given := y.whole(other); whole < given {
		fault = fmt.Errorf("%d of %d results have their details", whole, given)
	}
	known.Bug(t, "flood-still-costs-others", fault)
}
