package copying

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// A pull asks for twice as many rows after a quick answer, and for half after a slow one. So a thin link or
	// a slow disk never has much of the copying queued. A busy peer is somewhat late whatever it is asked for.
	leastRows, mostRows     = 128, wire.MaxRows - results.Overrun
	quickAnswer, slowAnswer = 125 * time.Millisecond, 250 * time.Millisecond
	// retryPause follows a failure of the party's own disk.
	retryPause = time.Second
	markBytes  = 8
)

// fetch is the copying of one stamp from one peer. To tell which rows it lacks, the party loads the marks
// of those that it has. If they would not fit its memory, it goes through the stamp once for each slice of them.
type fetch struct {
	*pull
	stamp         ident.PanelID
	vouched       uint64 // rows, by the peer's list
	slice, slices uint32
	from          wire.Position

	// The rest lasts for one turn.
	since      time.Duration
	overstayed bool     // another pull has waited out the longest turn
	have       []uint64 // sorted
	loaded     bool
	intake     *results.Intake
}

// resume makes the fetch its pull's, and asks for the next rows.
func (f *fetch) resume() {
	f.fetch = f
	f.since = f.Host.Now()
	f.askForRows()
}

// room is how many marks one fetch may hold.
func (f *fetch) room() int { return int(max(f.Memory/markBytes/int64(len(f.pulls)), 2)) }

func (f *fetch) stop() {
	f.fetch = nil
	f.question = nil
	if f.intake != nil {
		f.intake.Close()
	}
}

// pause stops the fetch for a while. A new one goes on from its place, so that no job of this one can act.
func (f *fetch) pause(rest time.Duration) {
	f.stop()
	f.paused = &fetch{pull: f.pull, stamp: f.stamp, vouched: f.vouched, slice: f.slice, slices: f.slices, from: f.from}
	f.listAt = f.Host.Now() + rest
}

// giveWay leaves the stamp to the other pulls. Peers that are all slow are given ever longer, so that one can finish.
func (f *fetch) giveWay() {
	f.patience = min(2*f.patience, mostPatience)
	f.pause(f.patience)
}

// then makes a callback that does nothing once the fetch has stopped.
func (f *fetch) then(do func()) func() {
	return func() {
		if f.fetch == f {
			do()
		}
	}
}

func (f *fetch) askForRows() {
	f.paced(f.then(func() {
		f.recall([]ident.PanelID{f.stamp}, f.then(f.askKnowing), f.then(func() { f.pause(retryPause) }))
	}))
}

func (f *fetch) askKnowing() {
	have := f.Store.Describe(f.party, f.stamp).Summary
	if f.slices == 0 {
		f.slices = uint32(have.Rows/uint64(f.room()/2) + 1)
	}
	m := &wire.FetchRows{Stamp: f.stamp, Have: have, From: f.from, Most: uint32(f.most), Slice: f.slice, Slices: f.slices}
	f.ask(m, &m.Ticket)
}

func (f *fetch) fetched(m *wire.Copy) {
	switch took := f.took(); {
	case took < quickAnswer:
		f.most = min(2*f.most, mostRows)
	case took > slowAnswer:
		f.most = max(f.most/2, leastRows)
	}
	f.answers++
	f.received += len(m.Rows)
	f.charge(max(time.Duration(len(m.Rows))*rowTime, leastTime))
	switch {
	case !f.Store.Wants(m.Age):
		f.end()
	case len(m.Rows) == 0:
		f.store(m, nil)
	case f.loaded:
		f.sift(m)
	default:
		f.load(wire.Position{}, func() { f.sift(m) })
	}
}

// load reads the marks of the party's own rows in the slice, from a position on. Those
// beyond its room are left out, at the price of storing their rows twice.
func (f *fetch) load(from wire.Position, done func()) {
	marker := f.Store.Marker()
	have := f.have
	party, slice, count, room := f.party, uint64(f.slice), uint64(f.slices), f.room()
	visit := func(r wire.Row) {
		if mark := marker.Mark(party, r); mark%count == slice && len(have) < room {
			have = append(have, mark)
		}
	}
	f.Store.Read(f.stamp, from, 4*mostRows, visit, func(read results.Stretch) {
		f.have = have
		f.charge(time.Duration(read.Rows) * ownRead)
		switch {
		case f.fetch != f:
		case read.Err != nil:
			f.pause(retryPause)
		case read.More:
			f.paced(f.then(func() { f.load(read.Next, done) }))
		default:
			f.loaded = true
			f.Host.Work(host.IO, func() { slices.Sort(have) }, f.then(done))
		}
	})
}

// sift keeps those of an answer's rows that the party lacks. It counts as disk work, since a
// Background job would wait for as long as the party is busy, and the pace bounds it anyway.
func (f *fetch) sift(m *wire.Copy) {
	marker := f.Store.Marker()
	party := f.party
	have := f.have
	var lacked []wire.Row
	f.Host.Work(host.IO, func() {
		lacked = slices.DeleteFunc(m.Rows, func(r wire.Row) bool {
			_, has := slices.BinarySearch(have, marker.Mark(party, r))
			return has
		})
	}, f.then(func() { f.store(m, lacked) }))
}

// store syncs the rows of an answer that the party lacks, and the stamp's age if that keeps its copies for longer.
func (f *fetch) store(m *wire.Copy, lacked []wire.Row) {
	younger := !m.More && f.Store.Outlasts(f.stamp, m.Age)
	if len(lacked) == 0 && !younger {
		f.next(m)
		return
	}
	if !f.Store.Takes(f.stamp, f.party, m.Age) {
		f.end()
		return
	}
	if f.intake != nil && younger {
		f.intake.Close()
		f.intake = nil
	}
	if f.intake == nil {
		f.intake = new(f.Store.Receive(f.stamp, f.party, m.Age))
	}
	f.intake.Put(lacked, func(synced bool) {
		switch {
		case f.fetch != f:
		case !synced:
			f.pause(retryPause)
		default:
			f.Copied += uint64(len(lacked))
			f.Store.Vouch(f.stamp, f.party, f.vouched, f.Threshold)
			for _, p := range f.pulls {
				p.vouchFor(f.stamp)
			}
			f.next(m)
		}
	})
}

func (f *fetch) next(m *wire.Copy) {
	switch {
	case m.More:
		f.from = m.Next
	case f.slice+1 < f.slices:
		f.slice++
		f.from = wire.Position{}
		f.have = nil
		f.loaded = false
	default:
		f.end()
		return
	}
	if f.overstayed {
		f.giveWay()
		return
	}
	f.askForRows()
}

// end lets every pull go on, since others may be waiting for the stamp.
func (f *fetch) end() {
	f.stop()
	for _, p := range f.pulls {
		p.advance()
	}
}
