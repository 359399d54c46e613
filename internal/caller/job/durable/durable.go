// Package durable is the SQL by which a store of jobs makes sure that PostgreSQL keeps its commits.
package durable

import (
	"errors"
	"strings"
)

// Begin opens a transaction that commits synchronously; only remote_apply is stronger than its
// setting. At a stricter level, workers that race for a job would fail instead of waiting.
const Begin = `BEGIN ISOLATION LEVEL READ COMMITTED;
SELECT set_config('synchronous_commit', CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, true);`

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

// Mark is where a table of jobs notes which servers are sure to have all its commits. With synchronous
// standbys, that is any with the same database and table. Otherwise it is the one server, with its port and timeline.
// A promotion starts another timeline, and a restored dump has another table or database.
type Mark struct {
	Table, Column, Type string
	Row                 string // an SQL condition
}

const (
	replicated = `concat_ws(' ', (pg_control_system()).system_identifier, (SELECT oid FROM pg_database WHERE datname = current_database()), marked::oid)`
	alone      = `concat_ws(' ', ` + replicated + `, left(pg_walfile_name(pg_current_wal_lsn()), 8), current_setting('port'))`
	// PresentMark is an SQL expression, for the table whose regclass is in the variable marked.
	PresentMark = `CASE current_setting('synchronous_standby_names') WHEN '' THEN ` + alone + ` ELSE ` + replicated + ` END`
)

// Lost is the SQLSTATE with which a guard fails.
const Lost = "OS001"

// Guard is a statement that fails with a message unless this is such a server, or if the row meets
// the condition doubt. It keeps the mark up to date, and sets an empty one.
func (m Mark) Guard(doubt, message string) string {
	return `DO $$ DECLARE
	marked regclass := '` + m.Table + `';
	stored ` + m.Type + `;
	present ` + m.Type + `;
	doubted boolean;
BEGIN
	SELECT ` + m.Column + `, ` + doubt + ` INTO stored, doubted FROM ` + m.Table + ` WHERE ` + m.Row + `;
	IF NOT FOUND OR pg_is_in_recovery() THEN RETURN; END IF;
	present := ` + PresentMark + `;
	IF stored = present AND NOT doubted THEN RETURN; END IF;
	IF doubted OR stored NOT IN ('', ` + replicated + `::` + m.Type + `, ` + alone + `::` + m.Type + `) THEN
		RAISE USING ERRCODE = '` + Lost + `', MESSAGE = '` + strings.ReplaceAll(message, "'", "''") + `';
	END IF;
	UPDATE ` + m.Table + ` SET ` + m.Column + ` = present WHERE ` + m.Row + ` AND ` + m.Column + ` = stored;
END $$;`
}

// AwaitStandbys fails unless the synchronous standbys have all that was committed before it.
// A commit whose wait for standbys is cancelled reports success, with only a warning that database/sql
// hides. So a store counts them as the server does, once it has read the row, and on the same server.
// The count comes before every name, after ANY or FIRST, and a name holds a parenthesis only in quotes.
const AwaitStandbys = `DO $$ DECLARE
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
	WHILE (SELECT count(*) FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum') AND flush_lsn >= written) < needed LOOP
		IF clock_timestamp() > now() + '5s' THEN
			RAISE 'the synchronous standbys have not confirmed the job, so after a failover it could be signed again';
		END IF;
		PERFORM pg_sleep(0.001), pg_stat_clear_snapshot();
	END LOOP;
END $$`
