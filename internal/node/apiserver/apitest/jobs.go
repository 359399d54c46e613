package apitest

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/jobs/store"
)

// JobStore stands in for a database. test/interop holds the real ones to the same rules.
type JobStore struct {
	id   string
	mu   sync.Mutex
	rows map[[2]string]store.Row
	ends []ending // in order
}

type ending struct {
	namespace string
	store.Position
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
func (s *JobStore) Show(context.Context) (<-chan struct{}, error) { return nil, nil }

// Verify implements jobs.Store.
func (s *JobStore) Verify(context.Context, string) error { return nil }

// Refresh implements jobs.Store.
func (s *JobStore) Refresh(context.Context) error { return nil }

// List implements jobs.Store.
func (s *JobStore) List(_ context.Context, namespace string, span store.Span) (page store.Page, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.ends {
		row := s.rows[[2]string{e.namespace, e.Name}]
		after := e.Ended > span.After.Ended || e.Ended == span.After.Ended && e.Name > span.After.Name
		if e.namespace != namespace || !after || e.Ended >= span.Until || span.Key != nil && (row.Key != *span.Key || span.Path != "" && row.Path != span.Path) {
			continue
		}
		if page.Jobs = append(page.Jobs, e.Position); len(page.Jobs) == span.Limit {
			page.Next = &e.Position
			break
		}
	}
	return page, nil
}

// Swap implements jobs.Store.
func (s *JobStore) Swap(_ context.Context, namespace string, writes []store.Write) (rows []store.Row, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range writes {
		key := [2]string{namespace, w.Name}
		if row := s.rows[key]; w.Next.ID != "" && (row.ID == "" || row.Yields(w.Was)) {
			if s.rows[key] = w.Next; len(w.Next.End) > 0 {
				s.ends = append(s.ends, ending{namespace, store.Position{Ended: time.Now().UnixMicro() + int64(len(s.ends)), Name: w.Name}})
			}
		}
		rows = append(rows, s.rows[key])
	}
	return rows, nil
}
