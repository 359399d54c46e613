// Package sqlstore keeps the states of [client.Client.SignJob] in PostgreSQL,
// through any database/sql driver.
package sqlstore

import (
	"context"
	"database/sql"
	"errors"

	"keelway.example/oncesig/client"
)

// Schema makes the table. Run it once, or add it to your migrations. Delete a row
// only when its job can never be taken up again.
const Schema = `CREATE TABLE IF NOT EXISTS oncesig_jobs (
	job        text PRIMARY KEY,
	digest     bytea NOT NULL,
	request_id text NOT NULL,
	signature  bytea NOT NULL
)`

// The update always applies, so that the row is locked and returned even when
// another worker's commit came after this statement began.
const swap = `INSERT INTO oncesig_jobs AS j VALUES ($1, $3, $4, $5) ON CONFLICT (job) DO UPDATE SET
	request_id = CASE WHEN j.request_id = $2 AND j.signature = '' THEN $4 ELSE j.request_id END,
	signature  = CASE WHEN j.request_id = $2 AND j.signature = '' THEN $5 ELSE j.signature END
RETURNING digest, request_id, signature`

// Store is a client.JobStore. It takes no transaction, since a request ID must be
// committed before it is sent. The database must not lose commits in a failover.
type Store struct{ db *sql.DB }

// New uses the table of Schema.
func New(db *sql.DB) *Store { return &Store{db} }

// Swap implements client.JobStore.
func (s *Store) Swap(ctx context.Context, job string, was client.RequestID, next client.JobState) (state client.JobState, _ error) {
	var digest []byte
	signature := append([]byte{}, next.Signature...) // nil would be NULL
	err := s.db.QueryRowContext(ctx, swap, job, was, next.Digest[:], next.RequestID, signature).Scan(&digest, &state.RequestID, &state.Signature)
	if err == nil && copy(state.Digest[:], digest) != len(next.Digest) {
		err = errors.New("the job's row is damaged")
	}
	return state, err
}
