package sqlstore

import "keelway.example/oncesig/internal/caller/job/durable"

// The mark is a row whose request_id says which servers are sure to have all the table's commits. It has three parts, with | between:
//
//   - The line of descent. A restored dump writes the row in another transaction, and a promotion changes the timeline.
//   - When the server started.
//   - The addresses at which it has been reached. Without those, a server
//     that has come up through recovery at another may be a standby or a snapshot.
//
// These are SQL expressions on that row.
const (
	server  = `concat_ws(' ', (pg_control_system()).system_identifier, (SELECT oid FROM pg_database WHERE datname = current_database()))`
	descent = `concat_ws(' ', ` + server + `, xmin, left(pg_walfile_name(pg_current_wal_lsn()), 8))`
	started = `(extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint::text`
	address = `concat('<', inet_server_addr(), ' ', current_setting('port'), '>')`
	// presentMark is for a row that this transaction has already written.
	presentMark = descent + ` || '|' || ` + started + ` || '|' || ` + address
)

// lostState is the SQLSTATE with which guard fails.
const lostState = "OS001"

// guard fails unless this is such a server. It also refuses a table that has a dump's mark beside its own.
var guard = `DO $$ BEGIN IF NOT EXISTS (SELECT FROM oncesig_jobs WHERE ` + isMark + `) THEN ` + addMark + ` END IF; END $$;` +
	judge(`(SELECT count(*) > 1 FROM oncesig_jobs WHERE `+isMark+`)`, `RAISE USING ERRCODE = '`+lostState+`', MESSAGE =
	'oncesig_jobs was restored, or its standby promoted, and it may lack the latest jobs; go back to the server that has them, '
	'or stop whatever could send the lost jobs again, and call sqlstore''s AcceptLoss';`)

// remember is sent when guard has failed. It spoils the mark, since the evidence may not outlast
// a restart of the server. It judges anew, since it may reach another server.
var remember = durable.Begin + keepIdentity + judge("false",
	`UPDATE oncesig_jobs SET request_id = 'lost' WHERE `+isMark+` AND request_id = mark.stored AND mark.stored <> 'lost'; RETURN;`) + `COMMIT`

// judge leaves a refusal to durable.Settings if that has one. It keeps the mark up to date, and sets an empty one.
func judge(doubt, ifLost string) string {
	return `DO $$ DECLARE
	mark record;
BEGIN
	IF pg_is_in_recovery() THEN RETURN; END IF;
	SELECT request_id AS stored, ` + doubt + ` AS doubted, parts[3] AS addresses, parts[1] = ` + descent + ` AS descended,
		parts[2] = ` + started + ` AS same_run, strpos(parts[3], ` + address + `) > 0 AS known
	INTO mark FROM oncesig_jobs, string_to_array(request_id || '||', '|') AS parts WHERE ` + isMark + `;
	IF NOT FOUND OR mark.descended AND mark.same_run AND mark.known AND NOT mark.doubted THEN RETURN; END IF;
	IF mark.doubted OR NOT (mark.stored = '' OR mark.descended AND (mark.same_run OR mark.known OR pg_last_wal_replay_lsn() IS NULL)) THEN
		IF NOT mark.doubted AND (` + durable.Settings("oncesig_jobs") + `) <> (true, true) THEN RETURN; END IF;
		` + ifLost + `
	END IF;
	UPDATE oncesig_jobs SET request_id = '' WHERE ` + isMark + ` AND request_id = mark.stored;
	IF NOT FOUND THEN RETURN; END IF;
	UPDATE oncesig_jobs SET request_id = concat(` + presentMark + `,
		CASE WHEN mark.same_run OR mark.known THEN replace(mark.addresses, ` + address + `, '') END) WHERE ` + isMark + `;
END $$;`
}
