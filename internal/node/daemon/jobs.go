package daemon

import (
	"context"
	"log/slog"
	"sync"

	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/node/jobs/witness"
)

// openJobs gives the API its job store, if it has one. A database that is down or wrong stops no other call, so it is only logged.
func openJobs(ctx context.Context, cfg *config.Jobs, parties witness.Parties, api *apiserver.Config, log *slog.Logger) (closeStore func(), _ error) {
	if cfg == nil {
		return func() {}, nil
	}
	w := witness.New(cfg.ID, parties)
	s, err := store.Open(*cfg, w, log)
	if err != nil {
		return nil, err
	}
	api.Jobs = struct {
		*store.Store
		*witness.Witness
	}{s, w}
	go s.Watch(ctx)
	showing, stop := context.WithCancel(context.Background()) // calls that are under way at the stop need it too
	var running sync.WaitGroup
	running.Go(func() { w.Run(showing) })
	return func() {
		s.Close()
		stop()
		running.Wait()
	}, nil
}
