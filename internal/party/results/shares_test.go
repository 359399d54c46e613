package results_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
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

// settle closes every stamp, or restarts, so that all who owe have paid.
func (y *tenancy) settle(restart bool) {
	if restart {
		y.reopen()
	}
	for _, s := range y.open {
		s.Close()
	}
	y.open = nil
	y.host.Advance(35 * time.Second)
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
	y.keepsAll(before)
}

func TestManyFloodsLeaveRoomForThoseWhoSignOn(t *testing.T) {
	for _, floods := range []int{8, 16} {
		y, before := newTenancy(t), equal(1, 3, 20)
		y.fillTo(84, before)
		y.reopen()
		y.run(100, equal(2, floods, 24), equal(1, 2, 1))
		y.keepsAll(before)
		y.neverRefused(before)
	}
}

func TestAFloodCostsALargerClientNothingWhileThatSignsOn(t *testing.T) {
	y, main, flood := newTenancy(t), equal(1, 1, 3), equal(2, 1, 50)
	y.fillTo(60, main)
	y.run(300, main, flood)
	y.keepsAll(main)
	y.neverRefused(main)
}

func TestAFloodLeavesRoomForWhatASlowClientWillAdd(t *testing.T) {
	y, slow := newTenancy(t), equal(1, 1, 4)
	y.run(120, slow, equal(2, 1, 100))
	y.run(250, slow) // an eighth of the room
	y.keepsAll(slow)
	y.neverRefused(slow)
}

func TestLikeClientsThatTakeTurnsKeepAllThatFits(t *testing.T) {
	y, all := newTenancy(t), slices.Concat(equal(1, 2, 60), equal(2, 1, 40))
	for turn := range 150 {
		y.run(1, all[turn%3:][:1])
	}
	if y.keepsAll(all); y.signatureBytes() < y.quota*85/100 {
		t.Errorf("they have only %d bytes", y.signatureBytes())
	}
}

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
				y, first := newTenancy(t), equal(2, 1, 0)
				fill(y)
				y.settle(true)
				had, _ := y.kept(first)
				y.run(max(60/len(later), 10), later) // a sixty-fourth of the room or more
				y.keepsAll(later)
				y.neverRefused(later)
				if y.run(100, later); len(later) == 1 {
					y.neverRefused(later)
				}
				if left, _ := y.kept(first); left < had {
					t.Errorf("the first is down from %d to %d", had, left)
				}
			})
		}
	}
}

// Twelve waves of floods take the room below what the steady client would have to leave free in order to grow.
func TestASteadyClientKeepsItsRetentionThroughFloods(t *testing.T) {
	y, steady := newTenancy(t), equal(1, 1, 10)
	for round := range 700 {
		var floods load
		if round >= 370 && round < 490 {
			floods = equal(byte(round/10), 16, 5)
		}
		y.run(1, steady, floods)
		y.run(9, floods)
	}
	given := y.given[steady[0].client]
	y.given[steady[0].client] = given[len(given)-3500:] // the retention, less a file
	y.keepsAll(steady)
	y.neverRefused(steady)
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

// Some clients sign in each phase, at any rates. Those that do not must lose nothing, and those
// that do must give up no more than they add, but for their rows in the last file that they paid with.
func TestNoSignatureGoesForAnothersWhateverTheClientsAndRates(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			y, all := newTenancy(t), equal(1, []int{2, 3, 8, 20, 50, 100}[seed%6], 0)
			had, most, fastest := make([]int, len(all)), make([]int, len(all)), make([]int, len(all))
			longest := 0 // of the logs
			for phase := range 10 {
				signing, total := 1+random.IntN(len(all)), []int{30, 100, 300, 1000}[random.IntN(4)]
				var active load
				owing := map[page.Tag]bool{} // a file's census leaves out their rows, so they have yet to pay for the last phase
				for _, client := range y.store.Refused() {
					owing[client] = len(all) > 64
				}
				for n, i := range random.Perm(len(all)) {
					if all[i].rows = 0; n < signing {
						all[i].rows = 1 + random.IntN(1+2*total/signing)>>random.IntN(4)
						active, fastest[i] = append(active, all[i]), max(fastest[i], all[i].rows)
					}
				}
				for range 10 + random.IntN(70) {
					y.run(1, active)
					for _, f := range y.disk.Files() {
						if strings.HasSuffix(f.Name, ".log") && strings.HasPrefix(f.Name, results.Dir) {
							longest = max(longest, int(f.Size))
						}
					}
				}
				restart := random.IntN(3) == 0
				y.settle(restart)
				for i, c := range all {
					left, _ := y.kept(all[i : i+1])
					inAFile := min(60*fastest[i], longest/int(page.V3)) // which spans a minute at most
					if c.rows == 0 && !owing[c.client] && left < had[i] || left < most[i]-inAFile {
						t.Fatalf("phase %d: client %d, at %d a second, had %d, once %d, and is down to %d", phase, i, c.rows, had[i], most[i], left)
					}
					if had[i], most[i] = left, max(most[i], left); restart {
						most[i] = left
					}
				}
				if y.store.Bytes() > y.quota {
					t.Fatalf("phase %d: it keeps %d bytes", phase, y.store.Bytes())
				}
			}
			if left, given := y.kept(all); left == given || left < roomRows/2 {
				t.Errorf("%d of %d are left, so the room was not full", left, given)
			}
		})
	}
}

func TestAClientThatHasJustStoppedLosesNothingToANewcomer(t *testing.T) {
	kept := func(later load) int {
		y := newTenancy(t)
		y.fillTo(86, equal(2, 1, 50))
		y.run(200, later)
		left, _ := y.kept(equal(2, 1, 0))
		return left
	}
	var fault error
	if alone, beside := kept(nil), kept(equal(1, 1, 30)); beside < alone {
		fault = fmt.Errorf("it keeps %d signatures alone, and %d beside a newcomer", alone, beside)
	}
	known.Bug(t, "newcomer-calls-in-a-debt", fault)
}
