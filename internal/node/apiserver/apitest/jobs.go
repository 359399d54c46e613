package apitest

import (
	"context"
	"crypto/rand"
	"sync"

	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/jobs/store"
)

// JobStore stands in for a database. test/interop holds the real ones to the same rules.
type JobStore struct {
	id   string
	mu   sync.Mutex
	rows map[[2]string]store.Row
}

// NewJobStore returns an empty store with an identity of its own.
func NewJobStore() *JobStore { return &JobStore{id: rand.Text(), rows: map[[2]string]store.Row{}} }

// In is an edit that gives a gateway a namespace in the store.
func (s *JobStore) In(namespace string) func(*apiserver.Config) {
	return func(cfg *apiserver.Config) {
		cfg.Jobs = s
		cfg.Tenant.Namespace = namespace
	}
}

// Space implements jobs.Store.
func (s *JobStore) Space(namespace string) string { return s.id + namespace }

// Failing implements jobs.Store.
func (s *JobStore) Failing() error { return nil }

// Show implements jobs.Store. No copy of this one can be made, so it needs no witness.
func (s *JobStore) Show(context.Context) error { return nil }

// Refresh implements jobs.Store.
func (s *JobStore) Refresh(context.Context) error { return nil }

// Swap implements jobs.Store.
func (s *JobStore) Swap(_ context.Context, namespace string, writes []store.Write) (rows []store.Row, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range writes {
		key := [2]string{namespace, w.Name}
		if row := s.rows[key]; w.Next.ID != "" && (row.ID == "" || row.Yields(w.Was)) {
			s.rows[key] = w.Next
		}
		rows = append(rows, s.rows[key])
	}
	return rows, nil
}
