package apiserver_test

import (
	"bufio"
	"crypto/tls"
	"strings"
	"testing"

	"golang.org/x/net/http2"

	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
)

// These tests are of connections that are closed to make room. A small rig has this much.
const smallRoom = 32

func TestAGRPCConnectionThatMakesWayIsToldWhichCallsWereNotTaken(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster, small)
		idle, watching := r.stall(), r.stall()
		await[*http2.SettingsFrame](idle)
		watching.begin("/grpc.health.v1.Health/Watch") // which is public, and so earns no place
		_ = watching.WritePing(false, [8]byte{})
		await[*http2.PingFrame](watching)
		// Each of these stays in the lobby, so the last is served only once both have gone.
		for range smallRoom {
			r.until("a newcomer had room", func() bool { return r.connect().stamp("").status != 0 })
		}
		for s, last := range map[*stalled]uint32{idle: 0, watching: watching.last} {
			got := await[*http2.GoAwayFrame](s)
			if got.LastStreamID != last || got.ErrCode != http2.ErrCodeNo || !strings.HasPrefix(string(got.DebugData()), "retry: ") {
				t.Errorf("after call %d it got %v, naming call %d: %s", last, got.ErrCode, got.LastStreamID, got.DebugData())
			}
			if frame, err := s.ReadFrame(); err == nil {
				t.Errorf("it stayed open, and got %v", frame)
			}
		}
	})
}

func TestAConnectionThatHasJustShakenHandsIsTheLastToMakeWay(t *testing.T) {
	r, config := secureRig(t, func() {}, func(cfg *apiserver.Config) { cfg.Limits = apiserver.Limits{Memory: 64 << 20, Connections: 8} })
	secure := func(c raw) raw {
		conn := tls.Client(c.Conn, config)
		return raw{conn, bufio.NewReader(conn)}
	}
	oldest := secure(r.connect())
	for range 7 {
		if got := secure(r.connect()).stamp(""); got.status != 401 {
			t.Fatalf("a stranger got %d", got.status)
		}
	}
	if err := oldest.Conn.(*tls.Conn).Handshake(); err != nil {
		t.Fatal(err)
	}
	r.until("a newcomer had room", func() bool { return secure(r.connect()).stamp("").status != 0 })
	if got := oldest.stamp(r.auth); got.status != 200 {
		t.Errorf("its first call got %d", got.status)
	}
}
