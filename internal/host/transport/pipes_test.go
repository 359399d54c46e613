package transport

import (
	"net"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/datagram"
	"keelway.example/oncesig/internal/host/loop"
)

type idleOwner struct{}

func (idleOwner) Settle()     {}
func (idleOwner) Spare() bool { return false }

func TestAPipeNeedsAFreshKnock(t *testing.T) {
	var ends [2]*datagram.Session
	for side := range ends {
		ends[side] = datagram.New(datagram.Config{Side: datagram.Side(side), Secret: seal.Key{byte(side) + 1}, Sink: func([]byte, int) {}})
	}
	for side, end := range ends {
		ends[1-side].Control(0, end.Write(nil)[headerSize:])
	}
	l, n := loop.New(), new(Network)
	l.Start(idleOwner{})
	defer l.Close()
	id, _ := ends[datagram.Listener].ID()
	n.sessions.Store(id, &datagrams{loop: l, alarm: l.NewAlarm(func() {}), session: ends[datagram.Listener]})
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()

	knock := ends[datagram.Dialer].Knock()
	changed := slices.Clone(knock)
	changed[len(changed)-1] ^= 1
	for i, c := range []struct {
		knock    []byte
		admitted bool
	}{{nil, false}, {make([]byte, len(knock)), false}, {changed, false}, {knock, true}, {knock, false}} {
		near := must(net.Dial("tcp", listener.Addr().String()))
		framed := AppendPiped(nil, c.knock)
		must(near.Write(framed))
		far := must(newSocket(must(listener.AcceptTCP())))
		_, err := n.admitPipe(far)
		far.Close()
		if _, silent := ReadPiped(near, nil); (err == nil) != c.admitted || (silent == nil) != c.admitted || !IsPipe(framed[0]) {
			t.Errorf("knock %d: %v, and the dialer met %v", i, err, silent)
		}
		near.Close()
	}
}
