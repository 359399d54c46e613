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
// 20 s, and closed after ten minutes, or after 30 s if it crowds the store.
type tenancy struct {
	*rig
	open    []*openStamp // newest first
	stamps  int
	given   map[page.Tag][]results.Query
	refused map[page.Tag]int // times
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
	return &tenancy{rig: newRig(t, 1<<20), given: map[page.Tag][]results.Query{}, refused: map[page.Tag]int{}}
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
			if y.store.Full() != "" || y.store.Refuses(l.client) {
				y.refused[l.client]++
				continue
			}
			for range l.rows {
				r := results.Record{Name: results.Name{byte(s.rows), byte(s.rows >> 8), 1}, Client: l.client}
				s.rows++
				recs = append(recs, withMessage(r, make([]byte, 50)))
				y.given[l.client] = append(y.given[l.client], results.Query{Stamp: stamp(s.number), Name: r.Name, Bare: true})
			}
		}
		s.Put(recs)
		y.host.Advance(time.Second)
		y.closeStamps()
	}
}

func (y *tenancy) closeStamps() {
	var tables []*results.Table
	for _, s := range y.open {
		tables = append(tables, s.Table)
	}
	crowding := y.store.Crowding(slices.Values(tables))
	y.open = slices.DeleteFunc(y.open, func(s *openStamp) bool {
		s.seconds++
		due := s.seconds >= 600 || s.seconds >= 30 && crowding[s.Table]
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
	for y.signatureBytes() < y.quota*percent/100 {
		y.run(1, l)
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

// kept counts the signatures that some clients have been given, and those that are left.
func (y *tenancy) kept(l load) (left, given int) {
	for _, c := range l {
		given += len(y.given[c.client])
		y.store.Get(y.given[c.client], func(found []*results.Record) {
			left += len(slices.DeleteFunc(found, func(r *results.Record) bool { return r == nil }))
		})
	}
	y.host.Run()
	return left, given
}

func (y *tenancy) keepsAll(l load) {
	y.Helper()
	if left, given := y.kept(l); left != given || given == 0 {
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

func TestNoFloodCostsThoseWhoCameBeforeASignature(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		clients, percent := []int{1, 2, 5, 30}[seed%4], 55+random.Int64N(33)
		flood := equal(2, 1+random.IntN(3), []int{10, 100, 1000}[seed%3])
		t.Run(fmt.Sprintf("%d fill %d%%, and %d flood at %d", clients, percent, len(flood), flood[0].rows), func(t *testing.T) {
			y, before := newTenancy(t), equal(1, clients, 60/clients)
			y.fillTo(percent, before)
			for range 3 {
				y.reopen()
				y.run(60+random.IntN(120), flood)
			}
			y.keepsAll(before)
			if y.reopen(); y.store.Bytes() > y.quota {
				t.Errorf("it keeps %d bytes", y.store.Bytes())
			}
			if left, given := y.kept(flood); left == given || left == 0 && flood[0].rows < 1000 {
				t.Errorf("the flood has %d of %d left", left, given)
			}
		})
	}
}

func TestFloodsThatComeAndGoCostNothingToClientsThatSignOn(t *testing.T) {
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 0))
		clients, percent := []int{1, 2, 5, 30}[seed%4], 50+random.Int64N(25)
		flood := equal(2, 1+random.IntN(3), []int{30, 200, 1000}[seed%3])
		t.Run(fmt.Sprintf("%d fill %d%%, and %d flood at %d", clients, percent, len(flood), flood[0].rows), func(t *testing.T) {
			y, before, active := newTenancy(t), equal(1, clients, 60/clients), equal(1, min(clients, 2), 1)
			y.fillTo(percent, before)
			for range 3 {
				if random.IntN(2) == 0 {
					y.reopen()
				}
				y.run(60+random.IntN(60), flood, active)
				y.run(random.IntN(40), active)
			}
			if y.keepsAll(before); flood[0].rows < 1000 { // a second of those can overrun the room, which stops everyone
				y.neverRefused(active)
			}
		})
	}
}

func TestManySlowFloodsCostThoseWhoCameBeforeNoSignature(t *testing.T) {
	y, before := newTenancy(t), equal(1, 3, 20)
	y.fillTo(84, before)
	y.reopen()
	y.run(120, equal(2, 8, 10))
	var fault error
	if left, given := y.kept(before); left < given {
		fault = fmt.Errorf("%d of %d signatures are left", left, given)
	}
	known.Bug(t, "many-floods-cost-others-signatures", fault)
}

func TestAFloodCostsALargerClientNothingWhileThatSignsOn(t *testing.T) {
	y, main, flood := newTenancy(t), equal(1, 1, 3), equal(2, 1, 50)
	y.fillTo(60, main)
	y.run(300, main, flood)
	y.keepsAll(main)
	y.neverRefused(main)
}

func TestAFloodThatHasEndedGivesWayToSmallerClients(t *testing.T) {
	for _, later := range []load{equal(1, 1, 30), equal(1, 30, 1)} {
		y := newTenancy(t)
		y.run(150, equal(2, 1, 100))
		for range 5 { // a third of the room in all
			y.reopen()
			y.run(roomRows/3/5/30, later)
		}
		y.keepsAll(later)
		y.neverRefused(later)
	}
}

func TestAClientThatHasAllButFilledTheRoomShutsNobodyOut(t *testing.T) {
	y, later := newTenancy(t), equal(1, 40, 1)
	y.fillTo(90, equal(2, 1, 50))
	y.reopen()
	y.run(50, later)
	y.keepsAll(later)
	y.neverRefused(later)
}

func TestClientsThatOutgrowTheRoomTogetherSignOn(t *testing.T) {
	for name, l := range map[string]load{
		"one":     equal(1, 1, 60),
		"equal":   equal(1, 30, 2),
		"unequal": slices.Concat(equal(1, 1, 16), equal(2, 1, 8), equal(3, 3, 2), equal(4, 2, 1)),
		"many":    equal(1, 80, 1),
	} {
		t.Run(name, func(t *testing.T) {
			y := newTenancy(t)
			y.quota *= 4 // so that each client's share holds a stamp's least life
			y.reopen()
			for rows := 0; rows < 10*roomRows; rows += l.total() {
				y.run(1, l)
			}
			y.neverRefused(l)
			if left, _ := y.kept(l); left < 3*roomRows || y.store.Bytes() > y.quota {
				t.Errorf("%d signatures are left, in %d bytes", left, y.store.Bytes())
			}
		})
	}
}
