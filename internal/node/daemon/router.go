package daemon

import (
	"log/slog"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/router"
	"keelway.example/oncesig/internal/coordinator/seen"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
)

func newRouter(cfg *config.Coordinator, number uint16, credentials *transport.Credentials, log *slog.Logger, refused *service.Tally, note *seen.Note) *router.Epochs {
	open := func(self ident.Peer, m *manifest.Manifest) router.Station {
		return cellStation{newStation(self, credentials, m, &cfg.Node, log)}
	}
	return router.NewEpochs(router.Config{Number: number, Home: cfg.Cell, Open: open, Log: log, Refused: refused, Note: note, Memory: int64(cfg.Memory)})
}

// cellStation implements router.Station.
type cellStation struct{ *station }

func (s cellStation) Start(m host.Machine)        { s.start(m) }
func (s cellStation) Follow(m *manifest.Manifest) { s.follow(m) }
func (s cellStation) Disconnect()                 { s.net.Close() }

// steppingSigner is unready while steps do not run.
type steppingSigner struct{ service.Signer }

func (s steppingSigner) Ready() bool { return !stuck() && s.Signer.Ready() }
