// Package sqlstore keeps the states of [client.Client.SignJob] in PostgreSQL,
// through any database/sql driver.
//
// It sets its own isolation level and synchronous_commit, and works behind a pooler in
// session or transaction mode. It refuses a database that a crash could make forget a
// commit. It cannot tell whether a failover would: promote only synchronous standbys.
package sqlstore

import (
	"context"
	"database/sql"
	"errors"
	"fmt"

	"keelway.example/oncesig/client"
)

// Schema makes the table, or brings that of an earlier release up to date. Run it once, or add
// it to your migrations. Delete a row only when its job can never be taken up again.
const Schema = `DO $$ BEGIN
	PERFORM pg_advisory_xact_lock(hashtext('oncesig_jobs'));
	IF to_regclass('oncesig_jobs') IS NULL THEN
		CREATE TABLE IF NOT EXISTS oncesig_jobs (
			job        text PRIMARY KEY,
			digest     bytea NOT NULL,
			request_id text NOT NULL,
			signature  bytea NOT NULL
		);
	END IF;
	IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'oncesig_jobs'::regclass AND attname = 'earlier_request_ids') THEN
		ALTER TABLE oncesig_jobs ADD IF NOT EXISTS earlier_request_ids text[] NOT NULL DEFAULT '{}';
	END IF;
END $$`

// The update always applies, so that the row is locked and returned even when another
// worker's commit came after this statement began, and so that whatever is read is made durable.
// The setting lasts for the transaction, and only remote_apply is stronger.
const swap = `INSERT INTO oncesig_jobs AS j (job, digest, request_id, signature) VALUES ($1, $3, $4, $5)
ON CONFLICT (job) DO UPDATE SET
	request_id = CASE WHEN j.request_id = $2 AND j.signature = '' THEN $4 ELSE j.request_id END,
	signature  = CASE WHEN j.request_id = $2 AND j.signature = '' THEN $5 ELSE j.signature END,
	earlier_request_ids = CASE WHEN j.request_id = $2 AND j.signature = '' AND $2 <> $4
		THEN j.earlier_request_ids || j.request_id ELSE j.earlier_request_ids END
RETURNING digest, request_id, signature,
	set_config('synchronous_commit', CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, true),
	current_setting('fsync') = 'on',
	NOT EXISTS (SELECT FROM pg_class WHERE relpersistence <> 'p' AND oid IN (
		SELECT 'oncesig_jobs'::regclass UNION SELECT inhrelid FROM pg_inherits WHERE inhparent = 'oncesig_jobs'::regclass))`

// undefinedColumn is the SQLSTATE that the table of an earlier release gives.
const undefinedColumn = "42703"

// Store is a client.JobStore. It takes no transaction of the caller's, since a request
// ID must be committed before it is sent.
type Store struct{ db *sql.DB }

// New uses the table of Schema.
func New(db *sql.DB) *Store { return &Store{db} }

// Swap implements client.JobStore. It brings the table of an earlier release up to date, if it may.
func (s *Store) Swap(ctx context.Context, job string, was client.RequestID, next client.JobState) (client.JobState, error) {
	state, err := s.swap(ctx, job, was, next)
	var coded interface{ SQLState() string }
	if !errors.As(err, &coded) || coded.SQLState() != undefinedColumn {
		return state, err
	}
	if _, err := s.db.ExecContext(ctx, Schema); err != nil {
		return state, fmt.Errorf("oncesig_jobs is of an earlier release; have its owner run sqlstore.Schema: %w", err)
	}
	return s.swap(ctx, job, was, next)
}

func (s *Store) swap(ctx context.Context, job string, was client.RequestID, next client.JobState) (client.JobState, error) {
	// At a stricter level, workers that race for a job would fail instead of waiting.
	tx, err := s.db.BeginTx(ctx, &sql.TxOptions{Isolation: sql.LevelReadCommitted})
	if err != nil {
		return client.JobState{}, err
	}
	defer tx.Rollback() //nolint:errcheck // it does nothing after a commit
	state, err := swapIn(ctx, tx, job, was, next)
	if err != nil {
		return client.JobState{}, err
	}
	// A commit that is interrupted while it waits for a standby still reports success.
	return state, errors.Join(tx.Commit(), ctx.Err())
}

// swapIn prepares, runs and closes its statement within the transaction. A driver that is left
// to itself keeps the statement for the next, which a pooler may give to another server.
func swapIn(ctx context.Context, tx *sql.Tx, job string, was client.RequestID, next client.JobState) (state client.JobState, _ error) {
	statement, err := tx.PrepareContext(ctx, swap)
	if err != nil {
		return state, err
	}
	defer statement.Close()
	var digest []byte
	var fsync, logged bool
	signature := append([]byte{}, next.Signature...) // nil would be NULL
	err = statement.QueryRowContext(ctx, job, string(was), next.Digest[:], string(next.RequestID), signature).
		Scan(&digest, &state.RequestID, &state.Signature, new(string), &fsync, &logged)
	switch {
	case err != nil:
	case !fsync:
		err = errors.New("PostgreSQL has fsync off, so after a power cut a job could be signed again")
	case !logged:
		err = errors.New("oncesig_jobs is unlogged or temporary, so after a crash a job could be signed again")
	case copy(state.Digest[:], digest) != len(next.Digest):
		err = errors.New("the job's row is damaged")
	}
	return state, err
}
