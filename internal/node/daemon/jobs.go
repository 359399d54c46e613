package daemon

import (
	"context"
	"fmt"
	"log/slog"

	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/jobs/store"
)

// openJobs gives the API its job store, if it has one. A database that is down or wrong stops no other call, so it is only logged.
func openJobs(ctx context.Context, cfg *config.Jobs, api *apiserver.Config, log *slog.Logger) (closeStore func(), _ error) {
	if cfg == nil {
		return func() {}, nil
	}
	s, err := store.Open(*cfg, nil, log)
	if err != nil {
		return nil, fmt.Errorf("jobs.postgres: %w", err)
	}
	api.Jobs = s
	go s.Watch(ctx)
	return s.Close, nil
}
