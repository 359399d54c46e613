package apiserver

import (
	"container/list"
	"net"
	"net/netip"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host/paced"
	"keelway.example/oncesig/internal/protocol/ident"
)

func TestConnectionsThatGrowStayWithinTheRoom(t *testing.T) {
	const size = 100 * http2Cost
	d := &door{standbys: map[ident.Client]*list.List{}, room: size, conns: map[*conn]struct{}{}, turnedAway: map[netip.Addr]time.Time{}}
	d.seats.Size = size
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
