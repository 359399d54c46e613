package apiserver_test

import (
	"sync/atomic"
	"testing"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// spilling is a signer that gives some lots to another cell.
type spilling struct {
	service.Signer
	lots atomic.Int32
}

var otherStamp = ident.Stamp{Cell: 1, Panel: ident.PanelID{1}}

func (s *spilling) Stamps() (stamps service.Stamps) {
	if lots := s.lots.Load(); lots > 0 {
		stamps.Add(otherStamp, int(lots))
	}
	stamps.Add(s.Signer.Stamps().Of[0], service.Lots)
	return stamps
}

func TestEveryKindOfCallerIsSharedOutAmongCells(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		signer := new(spilling)
		r := rigOf(t, cluster, func(cfg *apiserver.Config) { signer.Signer, cfg.Signer = cfg.Signer, signer })
		streams := make([]pb.Signer_SignStreamClient, service.Lots)
		for i := range streams {
			streams[i] = r.open()
		}
		moved := func(stamp func(i int) string) (n int) {
			for i := range service.Lots {
				if stamp(i) == otherStamp.String() {
					n++
				}
			}
			return n
		}
		signer.lots.Store(service.Lots / 4)
		if n := moved(func(i int) string { r.send(streams[i], &pb.CallBatch{}); return r.next(streams[i]).Stamp }); n != service.Lots/4 {
			t.Errorf("%d quiet streams moved", n)
		}
		busy := r.open()
		if n := moved(func(int) string {
			r.send(busy, r.batch(1))
			for {
				if got := r.next(busy); len(got.Answers) > 0 {
					return got.Stamp
				}
			}
		}); n != service.Lots/4 {
			t.Errorf("%d batches of a busy stream moved", n)
		}
		signer.lots.Store(service.Lots / 2)
		if n := moved(func(int) string { return r.do("GET", "/v1/stamp", "").Stamp }); n == 0 || n == service.Lots {
			t.Errorf("%d single calls moved", n)
		}
	})
}
