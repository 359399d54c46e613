package apiserver

import (
	"container/list"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/paced"
)

func bareDoor(size int) *door {
	d := &door{standbys: map[ident.Client]*list.List{}, room: size, conns: map[*conn]struct{}{}, turnedAway: map[netip.Addr]time.Time{}}
	d.seats.Size = size
	return d
}

func TestACallersStandbysMakeWayForItsCallsAndNoOneElses(t *testing.T) {
	const seats = 27
	d, own := bareDoor(32*http2Cost), ident.Client{1}
	var conns []*conn
	for range seats + 3 {
		near, _ := net.Pipe()
		conns = append(conns, d.enter(paced.SocketOf(near)))
	}
	others, conns := conns[0], conns[1:]
	d.seat(others, ident.Client{2}, standingBy)
	for i, c := range conns {
		if !d.seat(c, own, standingBy) || (c.rank.Load() == standingBy) != (i < seats) {
			t.Errorf("standby %d was refused, or has rank %d", i, c.rank.Load())
		}
	}
	for i, c := range slices.Backward(conns) {
		if d.seat(c, own, atWork) != (i >= 2) {
			t.Errorf("connection %d has rank %d", i, c.rank.Load())
		}
	}
	if d.seat(conns[0], own, standingBy) || others.rank.Load() != standingBy {
		t.Error("a standby was kept with no hope of a seat, or another caller's lost its own")
	}
}

func TestAConnectionKeepsOnlyTheRankThatItEarns(t *testing.T) {
	for name, c := range map[string]struct {
		streams, calls, earns int32
		soon, atLast          int32
	}{
		"a stream with calls": {1, 1, atWork, atWork, atWork},
		"a stream with pings": {1, 1, standingBy, standingBy, standingBy},
		"a silent stream":     {1, 1, inLobby, standingBy, inLobby},
		"no calls":            {0, 0, inLobby, atWork, inLobby},
		"a long call":         {1, 2, inLobby, atWork, atWork},
	} {
		d := bareDoor(100 * http2Cost)
		near, _ := net.Pipe()
		conn := d.enter(paced.SocketOf(near))
		d.seat(conn, ident.Client{1}, atWork)
		conn.streams.Store(c.streams)
		conn.calls.Store(c.calls)
		var ranks []int32
		for range lapse + 1 {
			d.sweep()
			ranks = append(ranks, conn.rank.Load())
			d.seat(conn, ident.Client{1}, c.earns)
		}
		if ranks[0] != atWork || ranks[1] != c.soon || ranks[lapse-1] != c.soon || ranks[lapse] != c.atLast {
			t.Errorf("%s: %v", name, ranks)
		}
		if d.leave(conn); d.seats.Used() != 0 || d.lobby.Len()+d.standbysOf(ident.Client{1}).Len() != 0 {
			t.Errorf("%s: it has left something behind", name)
		}
	}
}

func TestConnectionsThatGrowStayWithinTheRoom(t *testing.T) {
	const size = 100 * http2Cost
	d := bareDoor(size)
	var all []*conn
	for {
		near, _ := net.Pipe()
		c := d.enter(paced.SocketOf(near))
		if c == nil {
			break
		}
		c.safeUntil = time.Now().Add(time.Hour)
		if d.reprice(c, lightHTTP1Cost); len(all)%2 == 0 && !d.seat(c, ident.Client{1}, standingBy+int32(len(all)/2%2)) {
			t.Fatal("there was no seat")
		}
		all = append(all, c)
	}
	for _, c := range all {
		d.reprice(c, http2Cost)
		held := 0
		for c := range d.conns {
			held += c.cost
		}
		if held > size || held != size-d.room {
			t.Fatalf("%d bytes are held, of %d, and %d are said to be free", held, size, d.room)
		}
	}
	if len(all) < 500 || len(d.conns) < 99 {
		t.Errorf("%d light connections had room, and then %d heavy ones", len(all), len(d.conns))
	}
}
