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

// Mark is where a table of jobs notes which servers are sure to have all its commits. It has three parts, with | between:
//
//   - The line of descent. A restored dump writes the row in another transaction. Unless there
//     are both synchronous standbys and notes, it includes the timeline, which a promotion changes.
//   - When the server started.
//   - The addresses at which it has been reached. Without those, a server
//     that has come up through recovery at another may be a standby or a snapshot.
type Mark struct {
	Table, Column, Type string
	Row                 string // an SQL condition
	// Noted means that the store's users note its commits elsewhere. Nothing else can show that
	// a synchronous standby was left behind, since the commit that would say so never reaches it.
	Noted bool
}

// These are SQL expressions on the mark's row.
const (
	replicated = `concat_ws(' ', (pg_control_system()).system_identifier, (SELECT oid FROM pg_database WHERE datname = current_database()), xmin)`
	alone      = `concat_ws(' ', ` + replicated + `, left(pg_walfile_name(pg_current_wal_lsn()), 8))`
	// Started tells one run of a server from every other.
	Started = `(extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint::text`
	address = `concat('<', inet_server_addr(), ' ', current_setting('port'), '>')`
	// PresentMark is for a row that this transaction has already written, in a store that is not Noted.
	PresentMark  = alone + afterDescent
	afterDescent = ` || '|' || ` + Started + ` || '|' || ` + address
)

func (m Mark) descent() string {
	if !m.Noted {
		return alone
	}
	return `CASE current_setting('synchronous_standby_names') WHEN '' THEN ` + alone + ` ELSE ` + replicated + ` END`
}

// Lost is the SQLSTATE with which a guard fails.
const Lost = "OS001"

// Guard is a statement that fails with a message unless this is such a server, or if the row meets the condition
// doubt. Otherwise it leaves the refusal to Settings if that has one. It keeps the mark up to date, and sets an empty one.
func (m Mark) Guard(doubt, message string) string {
	return m.judge(doubt, `RAISE USING ERRCODE = '`+Lost+`', MESSAGE = '`+strings.ReplaceAll(message, "'", "''")+`';`)
}

// Remember ends a new transaction, to be sent when a guard has failed. It spoils the mark, since the evidence may not
// outlast a restart of the server or of this process. It judges anew, since it may reach another server.
func (m Mark) Remember(doubt string) string {
	return m.judge(doubt, `UPDATE `+m.Table+` SET `+m.Column+` = 'lost' WHERE `+m.Row+` AND `+m.Column+` = mark.stored AND mark.stored <> 'lost'; RETURN;`) + `COMMIT`
}

func (m Mark) judge(doubt, ifLost string) string {
	return `DO $$ DECLARE
	mark record;
BEGIN
	IF pg_is_in_recovery() THEN RETURN; END IF;
	SELECT ` + m.Column + ` AS stored, ` + doubt + ` AS doubted, parts[3] AS addresses,
		parts[1] = ` + replicated + ` AS replicated, parts[1] = ` + alone + ` AS alone, parts[1] = ` + m.descent() + ` AS present,
		parts[2] = ` + Started + ` AS same_run, strpos(parts[3], ` + address + `) > 0 AS known
	INTO mark FROM ` + m.Table + `, string_to_array(encode(` + m.Column + `::bytea, 'escape') || '||', '|') AS parts WHERE ` + m.Row + `;
	IF NOT FOUND OR mark.present AND mark.same_run AND mark.known AND NOT mark.doubted THEN RETURN; END IF;
	IF mark.doubted OR NOT (mark.stored = '' OR mark.replicated OR mark.alone AND (mark.same_run OR mark.known OR pg_last_wal_replay_lsn() IS NULL)) THEN
		IF NOT mark.doubted AND (` + Settings(m.Table) + `) <> (true, true) THEN RETURN; END IF;
		` + ifLost + `
	END IF;
	UPDATE ` + m.Table + ` SET ` + m.Column + ` = '' WHERE ` + m.Row + ` AND ` + m.Column + ` = mark.stored;
	IF NOT FOUND THEN RETURN; END IF;
	UPDATE ` + m.Table + ` SET ` + m.Column + ` = concat(` + m.descent() + afterDescent + `,
		CASE WHEN mark.same_run OR mark.known THEN replace(mark.addresses, ` + address + `, '') END)::` + m.Type + ` WHERE ` + m.Row + `;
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
