package admission

import (
	"container/list"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/paced"
	"keelway.example/oncesig/internal/protocol/service"
)

func bareControl(size int) *Control {
	ctl := &Control{standbys: map[ident.Client]*list.List{}, room: size, conns: map[*Conn]struct{}{}, turnedAway: map[netip.Addr]time.Time{}}
	ctl.places.Size = size
	return ctl
}

func TestACallersStandbysMakeWayForItsCallsAndNoOneElses(t *testing.T) {
	const places = 27
	ctl, own := bareControl(32*HTTP2Cost), ident.Client{1}
	var conns []*Conn
	for range places + 3 {
		near, _ := net.Pipe()
		conns = append(conns, ctl.Enter(paced.SocketOf(near)))
	}
	others, conns := conns[0], conns[1:]
	ctl.place(others, ident.Client{2}, StandingBy)
	for i, c := range conns {
		if !ctl.place(c, own, StandingBy) || (c.rank.Load() == StandingBy) != (i < places) {
			t.Errorf("standby %d was refused, or has rank %d", i, c.rank.Load())
		}
	}
	for i, c := range slices.Backward(conns) {
		if ctl.place(c, own, AtWork) != (i >= 2) {
			t.Errorf("connection %d has rank %d", i, c.rank.Load())
		}
	}
	if ctl.place(conns[0], own, StandingBy) || others.rank.Load() != StandingBy {
		t.Error("a standby was kept with no hope of a place, or another caller's lost its own")
	}
}

func TestStreamsThatAreEvictedAndHaveYetToEndHoldABoundedAmount(t *testing.T) {
	const room, each = 1 << 20, 64 << 10
	ctl := bareControl(0)
	ctl.reading.Size = room
	var holding []*Pass
	evicted := 0
	open := func() bool {
		p := &Pass{control: ctl, conn: new(Conn), owner: ident.Client{1}, evict: func(error) { evicted++ }}
		taken := p.Read(FreeBytes+each) == nil
		if taken {
			holding = append(holding, p)
		}
		return taken
	}
	for open() {
		if len(holding)*each > 2*room {
			t.Fatalf("%d streams hold their input", len(holding))
		}
	}
	for _, p := range holding[:evicted] {
		p.Close()
	}
	if before := evicted; before == 0 || !open() || evicted == before {
		t.Errorf("%d were evicted, and %d once those had ended", before, evicted-before)
	}
	for _, p := range holding {
		p.Close()
	}
	if ctl.leaving != 0 || ctl.reading.Used() != 0 || ctl.hoarders.Len() != 0 {
		t.Errorf("with none left, %d bytes are charged and %d leaving", ctl.reading.Used(), ctl.leaving)
	}
}

func TestAConnectionKeepsOnlyTheRankThatItEarns(t *testing.T) {
	for name, c := range map[string]struct {
		streams, calls, earns int32
		soon, atLast          int32
	}{
		"a stream with calls": {1, 1, AtWork, AtWork, AtWork},
		"a stream with pings": {1, 1, StandingBy, StandingBy, StandingBy},
		"a silent stream":     {1, 1, inLobby, StandingBy, inLobby},
		"no calls":            {0, 0, inLobby, AtWork, inLobby},
		"a long call":         {1, 2, inLobby, AtWork, AtWork},
	} {
		ctl := bareControl(100 * HTTP2Cost)
		near, _ := net.Pipe()
		conn := ctl.Enter(paced.SocketOf(near))
		ctl.place(conn, ident.Client{1}, AtWork)
		conn.streams.Store(c.streams)
		conn.calls.Store(c.calls)
		var ranks []int32
		for range lapse + 1 {
			ctl.Sweep()
			ranks = append(ranks, conn.rank.Load())
			ctl.place(conn, ident.Client{1}, c.earns)
		}
		if ranks[0] != AtWork || ranks[1] != c.soon || ranks[lapse-1] != c.soon || ranks[lapse] != c.atLast {
			t.Errorf("%s: %v", name, ranks)
		}
		if ctl.Leave(conn); ctl.places.Used() != 0 || ctl.lobby.Len()+ctl.standbysOf(ident.Client{1}).Len() != 0 {
			t.Errorf("%s: it has left something behind", name)
		}
	}
}

func TestConnectionsThatGrowStayWithinTheRoom(t *testing.T) {
	const size = 100 * HTTP2Cost
	ctl := bareControl(size)
	var all []*Conn
	for {
		near, _ := net.Pipe()
		c := ctl.Enter(paced.SocketOf(near))
		if c == nil {
			break
		}
		c.safeUntil = time.Now().Add(time.Hour)
		if ctl.Reprice(c, LightHTTP1Cost); len(all)%2 == 0 && !ctl.place(c, ident.Client{1}, StandingBy+int32(len(all)/2%2)) {
			t.Fatal("there was no place")
		}
		all = append(all, c)
	}
	for _, c := range all {
		ctl.Reprice(c, HTTP2Cost)
		held := 0
		for c := range ctl.conns {
			held += c.cost
		}
		if held > size || held != size-ctl.room {
			t.Fatalf("%d bytes are held, of %d, and %d are said to be free", held, size, ctl.room)
		}
	}
	if len(all) < 500 || len(ctl.conns) < 99 {
		t.Errorf("%d light connections had room, and then %d heavy ones", len(all), len(ctl.conns))
	}
}

func TestACallThatFindsNoRoomIsCountedUnlessItIsAStrangers(t *testing.T) {
	ctl, known := bareControl(HTTP2Cost), new(Caller)
	ctl.Refused = new(service.Tally)
	known.Client = ident.Client{1}
	known.Served()
	for _, who := range []*Caller{known, nobody} {
		p := &Pass{identity: identity{Caller: who, Proven: true}, control: ctl, owner: who.share(true)}
		if p.Work(1<<20) == nil {
			t.Fatal("it found room in an empty pool")
		}
	}
	if got := ctl.Refused.Counts()[service.Retry]; got != 1 {
		t.Errorf("%d refusals are counted", got)
	}
}
