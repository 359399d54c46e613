// Package sqlstore keeps the states of [client.Client.SignJob] in PostgreSQL,
// through any database/sql driver.
//
// It sets its own isolation level and synchronous_commit, and works behind a pooler in
// session or transaction mode. It refuses a database that a crash could make forget a
// commit, and sees for itself that the synchronous standbys have each one. It cannot tell
// whether a promoted one was still synchronous. So after any promotion or a restored dump, it refuses jobs
// until you call [Store.AcceptLoss]. The rows whose job is over 100 bytes long are for that, so neither change nor delete them.
// It does the same after a snapshot is restored in place, since the parties witness each request ID before it is sent, and each end before it is given.
// That adds one such row for each process.
// On a server with no data_checksums, it keeps each job's name in oncesig_jobs_twins too, so that damage hides none.
//
// A job whose ID is not ASCII needs a database and connections in UTF8, or a database in SQL_ASCII. A
// call ends at its deadline even if the server is silent, but with lib/pq also set connect_timeout, or
// new connections keep waiting. A worker that dies or is paused holds no job.
//
// The table keeps a job's old IDs in earlier_request_ids, for auditors. An entry with ! in place of
// its dot records that this ID was given up. One whose name is blank was never sent: it held the job's
// place while no coordinator could give a stamp.
package sqlstore

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"unicode/utf8"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/caller/job/durable"
)

// Schema makes the table, or brings that of an earlier release up to date. Run it once, or add
// it to your migrations. Delete a row only when its job can never be taken up again.
// Jobs are compared as bytes, so that the index is sound on a standby with another C library.
const Schema = `DO $$ BEGIN
	PERFORM pg_advisory_xact_lock(hashtext('oncesig_jobs'));
	IF to_regclass('oncesig_jobs') IS NULL THEN
		CREATE TABLE IF NOT EXISTS oncesig_jobs (
			job        text COLLATE "C" PRIMARY KEY,
			digest     bytea NOT NULL,
			request_id text NOT NULL,
			signature  bytea NOT NULL
		);
	END IF;
	IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'oncesig_jobs'::regclass AND attname = 'earlier_request_ids') THEN
		ALTER TABLE oncesig_jobs ADD IF NOT EXISTS earlier_request_ids text[] NOT NULL DEFAULT '{}';
	END IF;
	` + addTwins + `
	IF current_setting('transaction_isolation') = 'read committed' AND NOT EXISTS (SELECT FROM oncesig_jobs WHERE ` + isMark + `) THEN
		` + addMark + `
		UPDATE oncesig_jobs SET request_id = ` + presentMark + ` WHERE ` + isMark + ` AND request_id = '';
	END IF;
END $$`

// swap is one message, so the row is never locked while the server waits for a worker that may be
// paused or dead. The update always applies, so that whatever the row holds is made durable.
// Outside UTF8, drivers spell a name that is not ASCII in different ways, so such a job is not begun.
//
// Not every driver gives the rows of such a message, but it does count the last statement's. There are
// asOffered of those if the job's state is what was offered, and all else is well. Otherwise the state must be read.
const swap = durable.Begin + swapping + `%[7]s
INSERT INTO oncesig_jobs AS j (job, digest, request_id, signature) SELECT %[1]s, %[3]s, %[4]s, %[5]s
WHERE %[6]t OR getdatabaseencoding() = 'SQL_ASCII' OR getdatabaseencoding() = 'UTF8' AND pg_client_encoding() = 'UTF8'
	OR EXISTS (SELECT FROM oncesig_jobs WHERE job = %[1]s)
ON CONFLICT (job) DO UPDATE SET
	request_id = CASE WHEN j.request_id = %[2]s AND j.signature = '' THEN excluded.request_id ELSE j.request_id END,
	signature  = CASE WHEN j.request_id = %[2]s AND j.signature = '' THEN excluded.signature ELSE j.signature END,
	earlier_request_ids = CASE WHEN j.request_id = %[2]s AND j.signature = '' AND j.request_id <> excluded.request_id
		THEN j.earlier_request_ids || j.request_id ELSE j.earlier_request_ids END;
COMMIT;
SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
SELECT set_config('oncesig.rows', count(*)::text, true) FROM oncesig_jobs
WHERE job = %[1]s AND (digest, request_id, signature) = (%[3]s, %[4]s, %[5]s) AND (%[8]s) = (true, true) AND ` + guarded + `;
%[10]s;
SELECT FROM generate_series(1, current_setting('oncesig.rows')::int * %[9]d)`

// asOffered is a count that no other statement of swap has, nor all of them together.
const asOffered = 23

// beginReading keeps a pooler from changing servers, and its timeout frees the server of a worker that dies.
var beginReading = durable.Begin + guard + `COMMIT;
BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = '5s'; SAVEPOINT reading`

// The mark's name is longer than any job's, and ends with when it was made. If a dump's mark had the same name
// as that of the table into which it is restored, PostgreSQL would load none of the dump's jobs.
// At a stricter isolation level, addMark would not see a mark that was made while it waited.
const (
	markPrefix = `rpad('oncesigmark', 101, '0')`
	isMark     = `job BETWEEN ` + markPrefix + ` AND ` + markPrefix + ` || 'z' AND request_id <> 'replaced'`
	addMark    = `PERFORM pg_advisory_xact_lock(hashtext('oncesigmark'));
INSERT INTO oncesig_jobs (job, digest, request_id, signature)
SELECT concat(` + markPrefix + `, ` + clock + `), '', '', ''
WHERE NOT EXISTS (SELECT FROM oncesig_jobs WHERE ` + isMark + `) ON CONFLICT DO NOTHING;`
)

// A message of several statements takes no parameters, so its values are written in hex.
// Text is then decoded as a parameter would be. It must yield to the column's collation, or an index would not serve.
func bytesLiteral(b []byte) string { return fmt.Sprintf("decode('%x', 'hex')", b) }

func textLiteral[T ~string](text T) string {
	return "(SELECT convert_from(" + bytesLiteral([]byte(text)) + `, pg_client_encoding()) COLLATE "default")`
}

var read = `SELECT digest, request_id, signature, ` + durable.Settings("oncesig_jobs") + `, ` + guarded + ` FROM oncesig_jobs WHERE job = $1`

// commit sees that the standbys have what was read.
const commit = "COMMIT; " + durable.AwaitStandbys

// undefinedColumn is the SQLSTATE that the table of an earlier release gives.
const undefinedColumn = "42703"

var errUnguarded = errors.New("PostgreSQL has no data_checksums, and oncesig_jobs no twins; have its owner run sqlstore.Schema")

// Store is a client.JobStore. It takes no transaction of the caller's, since a request
// ID must be committed before it is sent.
type Store struct{ db *sql.DB }

// New uses the table of Schema.
func New(db *sql.DB) *Store { return &Store{db} }

// Swap implements client.JobStore. It brings the table of an earlier release up to date, if it may.
// A store that wraps this one must pass its context on, since that leads to the parties.
func (s *Store) Swap(ctx context.Context, job string, was client.RequestID, next client.JobState) (client.JobState, error) {
	parties := durable.PartiesOf(ctx)
	if parties != nil && was == "" {
		leave, err := s.writerFor(parties).admit(ctx)
		if err != nil {
			return client.JobState{}, err
		}
		defer leave()
	}
	state, err := s.swap(ctx, job, was, next)
	if errors.Is(err, errUnguarded) || sqlState(err) == undefinedColumn {
		if err := s.exec(ctx, durable.Begin+Schema+"; COMMIT"); err != nil {
			return state, fmt.Errorf("oncesig_jobs is of an earlier release; have its owner run sqlstore.Schema: %w", err)
		}
		state, err = s.swap(ctx, job, was, next)
	}
	if err == nil && parties != nil {
		if err = s.writerFor(parties).settle(ctx, row{job, state}); err != nil {
			state = client.JobState{}
		}
	}
	if sqlState(err) == lostState {
		err = errors.Join(err, s.exec(ctx, remember))
	}
	return state, err
}

func sqlState(err error) string {
	var coded interface{ SQLState() string }
	if errors.As(err, &coded) {
		return coded.SQLState()
	}
	return ""
}

func (s *Store) exec(ctx context.Context, message string) error {
	_, err := inSession(ctx, s.db, func(ctx context.Context, conn *sql.Conn) (sql.Result, error) { return conn.ExecContext(ctx, message) })
	return err
}

// AcceptLoss has a store go on after a failover or a restore. A job that it has lost will be signed again if it is sent again.
// Stop the workers at any other copy first: whichever copy next ends a job stops the rest.
func (s *Store) AcceptLoss(ctx context.Context) error {
	return s.exec(ctx, durable.Begin+keepIdentity+`UPDATE oncesig_jobs SET digest = int8send(`+nextBirth+`), request_id =
	CASE job WHEN (SELECT max(job) FROM oncesig_jobs WHERE `+isMark+`) THEN '' ELSE 'replaced' END WHERE `+isMark+`;`+guard+commit)
}

// swap sends its own BEGIN and COMMIT. A sql.Tx whose context ends would roll back
// first and close its statement afterwards, when a pooler has given the server to another.
func (s *Store) swap(ctx context.Context, job string, was client.RequestID, next client.JobState) (client.JobState, error) {
	message := fmt.Sprintf(swap, textLiteral(job), textLiteral(was), bytesLiteral(next.Digest[:]), textLiteral(next.RequestID),
		bytesLiteral(next.Signature), utf8.RuneCountInString(job) == len(job), guard,
		durable.Settings("oncesig_jobs"), asOffered, durable.AwaitStandbys)
	return inSession(ctx, s.db, func(ctx context.Context, conn *sql.Conn) (state client.JobState, err error) {
		result, err := conn.ExecContext(ctx, message)
		if err != nil {
			return state, err
		}
		if rows, _ := result.RowsAffected(); rows == asOffered {
			return next, nil
		}
		if state, err = readIn(ctx, conn, job); err != nil {
			return state, err
		}
		_, err = conn.ExecContext(ctx, commit)
		return state, err
	})
}

// scanIn begins a transaction, and prepares, runs and closes its statement within that. A driver that
// is left to itself keeps the statement for the next, which a pooler may give to another server.
func scanIn(ctx context.Context, conn *sql.Conn, query string, args []any, columns ...any) (err error) {
	if _, err = conn.ExecContext(ctx, beginReading); err != nil {
		return err
	}
	statement, err := conn.PrepareContext(ctx, query)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, statement.Close()) }()
	err = statement.QueryRowContext(ctx, args...).Scan(columns...)
	if err == nil { // which unlocks the table, since the server runs no timer while lib/pq closes a statement
		_, err = conn.ExecContext(ctx, "ROLLBACK TO reading")
	}
	return err
}

func readIn(ctx context.Context, conn *sql.Conn, job string) (state client.JobState, err error) {
	var digest []byte
	var fsync, logged, checked bool
	err = scanIn(ctx, conn, read, []any{job}, &digest, &state.RequestID, &state.Signature, &fsync, &logged, &checked)
	switch {
	case errors.Is(err, sql.ErrNoRows):
		err = errors.New("a job whose ID is not ASCII needs a database and a connection in UTF8, or another driver could sign it again")
	case err != nil:
	case !fsync:
		err = durable.ErrNoFsync
	case !logged:
		err = durable.ErrUnlogged
	case !checked:
		err = errUnguarded
	case copy(state.Digest[:], digest) != len(state.Digest):
		err = errors.New("the job's row is damaged")
	}
	return state, err
}
