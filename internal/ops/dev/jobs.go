package dev

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/jobs/store"
)

// Namespace holds the jobs of a layout's client.
const Namespace = "dev"

func (l *Layout) jobsIDPath() string { return l.file("jobs.id") }

// openJobs makes the job store only the first time, so that a lost one is not taken for a new one.
func (l *Layout) openJobs() error {
	if !l.plan.Jobs && l.plan.Postgres == "" {
		return nil
	}
	l.Jobs = &config.Jobs{Postgres: l.plan.Postgres}
	if l.plan.Postgres == "" {
		l.Jobs.File = filepath.Join(l.Dir, "jobs.db")
	}
	id, err := os.ReadFile(l.jobsIDPath())
	if !errors.Is(err, fs.ErrNotExist) {
		l.Jobs.ID = strings.TrimSpace(string(id))
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), startWait)
	defer cancel()
	l.Jobs.ID, err = store.Create(ctx, *l.Jobs)
	if err != nil {
		return fmt.Errorf("making the job store: %w", err)
	}
	return disk.WriteFile(l.jobsIDPath(), []byte(l.Jobs.ID+"\n"))
}

// checkJobs migrates the store if it must, and explains one that would give every job retry.
func (l *Layout) checkJobs(ctx context.Context) error {
	if l.Jobs == nil {
		return nil
	}
	err := store.Check(ctx, *l.Jobs)
	if errors.Is(err, store.ErrEarlier) {
		return store.Migrate(ctx, l.Jobs.Postgres)
	}
	if errors.Is(err, store.ErrSlow) { // which may pass, and the gateways log it
		return nil
	}
	if errors.Is(err, store.ErrForeign) {
		return fmt.Errorf("this cluster has kept its jobs in another store; to forget them, delete %s", l.jobsIDPath())
	}
	return err
}
