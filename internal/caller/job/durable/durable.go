// Package durable is the SQL by which a store of jobs makes sure that PostgreSQL keeps its commits.
package durable

import "errors"

// Begin opens a transaction that commits synchronously. At a stricter level, workers that race for a job would fail instead of waiting.
const Begin = `BEGIN ISOLATION LEVEL READ COMMITTED; SELECT ` + Synchronously + `;`

// Synchronously is an expression that has this transaction commit so. Only remote_apply is stronger than its setting.
const Synchronously = `set_config('synchronous_commit', CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, true)`

// Settings is two columns, which are false for ErrNoFsync and for ErrUnlogged.
func Settings(table string) string {
	return `current_setting('fsync') = 'on',
	NOT EXISTS (SELECT FROM pg_class WHERE relpersistence <> 'p' AND oid = ANY (ARRAY(
		SELECT '` + table + `'::regclass::oid UNION ALL SELECT inhrelid FROM pg_inherits WHERE inhparent = '` + table + `'::regclass)))`
}

// The databases that a crash could make forget a commit.
var (
	ErrNoFsync  = errors.New("PostgreSQL has fsync off, so after a power cut a job could be signed again")
	ErrUnlogged = errors.New("the table of jobs is unlogged or temporary, so after a crash a job could be signed again")
)

// AwaitStandbys is Standbys as a statement.
const AwaitStandbys = `DO $$ ` + Standbys + ` $$`

// Standbys is a block that fails unless the synchronous standbys have all that was committed before it.
// A commit whose wait for standbys is cancelled reports success, with only a warning that database/sql
// hides. So a store counts them as the server does, once it has read the row, and on the same server.
// The count comes before every name, after ANY or FIRST, and a name holds a parenthesis only in quotes.
// The function is that of the view pg_stat_replication, which would also copy the state of every connection.
const Standbys = `DECLARE
	standbys text := current_setting('synchronous_standby_names');
	needed int;
	written pg_lsn;
BEGIN
	IF standbys = '' THEN RETURN; END IF;
	IF NOT pg_has_role('pg_read_all_stats', 'USAGE') THEN
		RAISE 'oncesig cannot see whether the synchronous standbys have a job; run: GRANT pg_read_all_stats TO %', quote_ident(current_user);
	END IF;
	needed := coalesce(substring(standbys FROM '^[^"0-9]*([0-9]+)[[:space:]]*[(]')::int, 1);
	written := pg_current_wal_flush_lsn();
	WHILE (SELECT count(*) FROM pg_stat_get_wal_senders() WHERE sync_state IN ('sync', 'quorum') AND flush_lsn >= written) < needed LOOP
		IF clock_timestamp() > now() + '5s' THEN
			RAISE 'the synchronous standbys have not confirmed the job, so after a failover it could be signed again';
		END IF;
		PERFORM pg_sleep(0.001);
	END LOOP;
END`
