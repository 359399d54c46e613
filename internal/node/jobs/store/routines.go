package store

import (
	"strconv"

	"keelway.example/oncesig/internal/caller/job/durable"
)

// The routines run with their caller's rights. A release that changes one gives it another name.
const (
	checkStore = "oncesig_check_store_2"
	swapJobs   = "oncesig_swap_jobs_2"
)

// The SQLSTATEs that they raise.
const (
	lostState     = "OS001"
	foreignState  = "OS002"
	noFsyncState  = "OS003"
	unloggedState = "OS004"
	earlierState  = "OS005"
	badPageState  = "XX001" // the server's own
)

// causes are the errors that some SQLSTATEs stand for.
var causes = map[string]error{
	lostState: ErrLost, foreignState: ErrForeign, noFsyncState: durable.ErrNoFsync, unloggedState: durable.ErrUnlogged, earlierState: ErrEarlier,
	badPageState: ErrDamagedRow,
	"XX002":      ErrDamagedRow, // a bad index
	"42P01":      ErrForeign,    // no such table
	"42883":      ErrEarlier,    // no such routine
	"42703":      ErrEarlier,    // no such column
}

// eachWrite is a table of the writes' places, and their jobs.
const eachWrite = `(SELECT i, namespaces[i] AS namespace, names[i] AS name FROM generate_series(1, cardinality(names)) AS i) AS w`

// itsWrite is a table whose column i has the place of the write for the row j.
const itsWrite = `(SELECT places[width_bucket(j.ctid, tids)] OFFSET 0) AS w (i)`

// hasRow is a condition on w: that job has a row of one of some kinds.
func hasRow(kinds string) string {
	return `(SELECT true FROM ` + table + ` WHERE kind IN (` + kinds + `) AND namespace = w.namespace AND name = w.name LIMIT 1) IS NOT NULL`
}

// timeOf is the time, in microseconds, of the rows lacked or accepted. It is null if there is none.
func timeOf(kind string) string {
	return `(SELECT ('x' || encode(name, 'hex'))::bit(64)::bigint FROM ` + table + ` WHERE kind = '` + kind + `' AND namespace = '#' ORDER BY name DESC LIMIT 1)`
}

// reached is the number that the partition of that kind has for the required mark m, or null if it lacks m.
func reached(kind string) string {
	return `(SELECT name FROM ` + table + ` WHERE kind = '` + kind + `' AND namespace = substr(m, 1, 16) AND name >= substr(m, 17, 8) ORDER BY name DESC LIMIT 1)`
}

// latest selects the number of the writer's latest row of a kind. That is in the key,
// so the index leads straight to the row, however many old ones a long transaction keeps.
func latest(kind string) string {
	return `name FROM ` + table + ` WHERE kind = '` + kind + `' AND namespace = writer AND name <= number AND checksum = '' ORDER BY name DESC LIMIT 1`
}

// raise moves that row on to the transaction's number.
func raise(kind string) string {
	return `UPDATE ` + table + ` SET name = number, written = now() WHERE kind = '` + kind + `' AND namespace = writer AND name = (SELECT ` + latest(kind) + `);`
}

// enrol gives a gateway's writers their rows. A restore that had begun its DELETE would not see them, and a mark that it left would stand for
// all that it lost. So they come into use only once every transaction that might be one has ended. A lock would hold up all other gateways.
var enrol = `
		writers := ARRAY(SELECT writer UNION SELECT set_byte(writer, 15, slot) FROM generate_series(1, ` + strconv.Itoa(connections) + `) AS slot ORDER BY 1);
		INSERT INTO ` + table + ` (kind, namespace, name, checksum) SELECT unnest('{open, ended}'::text[]), own, int8send(0), '` + enrolling + `' FROM unnest(writers) AS own ON CONFLICT DO NOTHING;
		SET LOCAL synchronous_commit = off;
		COMMIT;
		earlier := ARRAY(SELECT virtualtransaction FROM pg_locks WHERE mode = 'RowExclusiveLock' AND relation IN (SELECT relid FROM pg_partition_tree('` + table + `'))
			AND database = (SELECT oid FROM pg_database WHERE datname = current_database()));
		WHILE EXISTS (SELECT FROM pg_locks WHERE mode = 'RowExclusiveLock' AND virtualtransaction = ANY (earlier)) LOOP
			IF clock_timestamp() > now() + '4s' THEN RAISE 'a transaction that has written to ` + table + ` is still open, or waits for a standby'; END IF;
			PERFORM pg_sleep(0.001);
		END LOOP;
		UPDATE ` + table + ` SET checksum = '' WHERE kind IN ('open', 'ended') AND namespace = ANY (writers) AND name = int8send(0) AND checksum <> '';
		SET LOCAL synchronous_commit = off;
		COMMIT;`

const clock = `(extract(epoch FROM clock_timestamp()) * 1e6)::bigint`

// routines has a whole transaction as one call, which commits before it replies. So no row is locked while the
// server waits for a gateway that may be paused or dead, and a pooler cannot change servers within it.
//
// id_hash is the SHA-256 of the identity, which logs of statements would show. A trial with no write only seeks the marks.
// The writes are to different jobs, and come in the order in which all gateways lock them. A required mark is its writer,
// its number and its time, and found_numbers has how far that writer has come, or nothing.
// found_rows has one for each write that changed nothing, of nulls if the store lacks that job.
// begun_at has the ctid of each job that was begun and is open, in order. Given as a hint, one saves seeking that row.
// Each plan is made once for a connection, perhaps on an empty table, so the planner is left no choice but the keys.
var routines = `
CREATE OR REPLACE FUNCTION ` + checkStore + `(id_hash bytea) RETURNS void LANGUAGE plpgsql AS $$ DECLARE
	ours text[] := ARRAY(SELECT kind FROM ` + table + ` WHERE kind = ANY (` + parts + `) AND namespace = '!' AND sha256(name) = id_hash);
	syncs boolean; logged boolean;
BEGIN
	SELECT ` + durable.Settings(table) + ` INTO syncs, logged;
	-- A partition that has other rows has lost its identity to damage, unless it has another store's.
	IF NOT ours @> ` + parts + ` AND cardinality(ours) > 0 AND NOT EXISTS (SELECT FROM ` + table + ` WHERE namespace = '!' AND sha256(name) <> id_hash) THEN
		ours := ARRAY(SELECT part FROM unnest(` + parts + `) AS part WHERE part = 'store' OR (SELECT true FROM ` + table + ` WHERE kind = part LIMIT 1));
	END IF;
	IF NOT ours @> ` + parts + ` OR NOT EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('` + table + `_open') AND indisprimary) THEN
		RAISE SQLSTATE '` + foreignState + `';
	END IF;
	IF NOT syncs THEN RAISE SQLSTATE '` + noFsyncState + `'; END IF;
	IF NOT logged THEN RAISE SQLSTATE '` + unloggedState + `'; END IF;
	IF EXISTS (SELECT FROM ` + table + ` WHERE kind = 'store' AND namespace = '!' AND path <> ` + version + `) THEN RAISE SQLSTATE '` + earlierState + `'; END IF;
END $$;

CREATE OR REPLACE PROCEDURE ` + swapJobs + `(id_hash bytea, writer bytea, number bytea, required bytea[], trial boolean,
	namespaces bytea[], names bytea[], wases bytea[], digests bytea[], keys bytea[], paths bytea[], ids bytea[], outcomes bytea[],
	checksums bytea[], hints tid[], INOUT found_rows bytea[], INOUT mark_time bigint, INOUT begun_at tid[], INOUT found_numbers bytea[]) LANGUAGE plpgsql AS $$ DECLARE
	writers bytea[]; earlier text[]; accepted bigint; recorded bigint; lacked bytea; made bytea[]; tids tid[]; places int[];
	begun_namespaces bytea[]; begun_names bytea[]; begun_keys bytea[]; begun_paths bytea[];
BEGIN
	FOR try IN 1..3 LOOP
		IF current_setting('transaction_isolation') <> 'read committed' THEN COMMIT; SET TRANSACTION ISOLATION LEVEL READ COMMITTED; END IF;
		PERFORM ` + durable.Synchronously + `, set_config('lock_timeout', '5s', true),
			set_config('plan_cache_mode', 'force_generic_plan', true), set_config('jit', 'off', true),
			set_config('enable_seqscan', 'off', true), set_config('enable_bitmapscan', 'off', true), set_config('enable_indexscan', 'on', true);
		LOCK ` + table + ` IN ROW EXCLUSIVE MODE; -- before any index is read, or REINDEX could deadlock
		PERFORM ` + checkStore + `(id_hash);
		EXIT WHEN trial AND cardinality(names) = 0;
		-- Before the marks are sought, so that a restore either has ended, or waits and then takes this transaction's mark back too.
		PERFORM ` + latest("open") + ` FOR UPDATE;
		IF FOUND AND cardinality(names) > 0 THEN PERFORM ` + latest("ended") + ` FOR UPDATE; END IF;
		EXIT WHEN FOUND;
		IF try = 3 THEN RAISE SQLSTATE '40001'; END IF;` + enrol + `
	END LOOP;

	SELECT coalesce(` + timeOf("accepted") + `, 0), coalesce(` + timeOf("lacked") + `, -1) INTO accepted, recorded;
	found_numbers := ARRAY(SELECT least(coalesce(` + reached("open") + `, ''), coalesce(` + reached("ended") + `, '')) FROM unnest(required) AS m);
	SELECT substr(m, 25) INTO lacked FROM unnest(required, found_numbers) AS r (m, n) WHERE substr(m, 25) >= int8send(accepted) AND n = '' ORDER BY 1 DESC;
	IF lacked IS NOT NULL OR recorded >= accepted THEN
		IF recorded < 0 OR lacked > int8send(recorded) THEN INSERT INTO ` + table + ` (kind, namespace, name) VALUES ('lacked', '#', lacked); END IF;
		SET LOCAL synchronous_commit = local; -- it may have no standby left
		COMMIT;
		RAISE SQLSTATE '` + lostState + `';
	END IF;

	-- Inserts go first. They may wait for another's update, but hold no row that an update waits for.
	-- A job that ends as it begins has no ID until the update, which thus finds it.
	IF '' = ANY (wases) THEN
		WITH begun AS (
			INSERT INTO ` + table + ` (kind, namespace, name, digest, key, path, request_id, checksum)
			SELECT 'open', w.namespace, w.name, digests[i], keys[i], paths[i], CASE outcomes[i] WHEN '' THEN ids[i] ELSE '' END, checksums[i]
			FROM ` + eachWrite + ` WHERE CASE WHEN wases[i] = '' AND ids[i] <> '' THEN NOT ` + hasRow("'ended', 'twin'") + ` END
			ON CONFLICT DO NOTHING RETURNING ctid AS at, namespace, name, key, path, request_id <> '' AS whole)
		SELECT array_agg(namespace), array_agg(name), array_agg(key), array_agg(path), array_agg(namespace || ' ' || name) FILTER (WHERE whole), array_agg(at) FILTER (WHERE whole)
		INTO begun_namespaces, begun_names, begun_keys, begun_paths, made, begun_at FROM begun;
	END IF;
	IF begun_names IS NOT NULL THEN
		-- One may have ended while the insert ran. None can now, since this transaction has its open row.
		IF EXISTS (SELECT FROM unnest(begun_namespaces, begun_names) AS w (namespace, name) WHERE ` + hasRow("'ended'") + `) THEN
			RAISE serialization_failure;
		END IF;
		INSERT INTO ` + table + ` (kind, checksum, namespace, name, key, path)
		SELECT 'twin', '` + hasOwnSum + `', * FROM unnest(begun_namespaces, begun_names, begun_keys, begun_paths);
	END IF;
	IF '' <> ANY (wases) OR '' <> ANY (outcomes) THEN
		SELECT array_agg(at ORDER BY at), array_agg(i ORDER BY at) INTO tids, places FROM (
			SELECT i, coalesce(nullif(hints[i], '(0,0)'), (SELECT ctid FROM ` + table + ` WHERE kind = 'open' AND namespace = w.namespace AND name = w.name)) AS at
			FROM ` + eachWrite + ` WHERE ids[i] <> '' AND (wases[i] <> '' OR outcomes[i] <> '') OFFSET 0) AS w WHERE at IS NOT NULL;
		-- A join would leave the planner a choice. By now a ctid may be another job's, so the name is compared again.
		WITH changed AS (
			UPDATE ` + table + ` AS j SET (kind, written, digest, key, path, request_id, outcome, checksum, earlier_request_ids) = (
				SELECT CASE outcomes[i] WHEN '' THEN 'open' ELSE 'ended' END, now(), digests[i], keys[i], paths[i], ids[i], outcomes[i], checksums[i],
					CASE WHEN j.request_id IN ('', ids[i]) THEN j.earlier_request_ids ELSE j.earlier_request_ids || j.request_id END
				FROM ` + itsWrite + `)
			WHERE kind = 'open' AND ctid = ANY (tids) AND (SELECT j.namespace = namespaces[i] AND j.name = names[i] AND j.request_id = wases[i] FROM ` + itsWrite + `)
			RETURNING namespace || ' ' || name AS job)
		SELECT made || array_agg(job) INTO made FROM changed;
	END IF;
	IF trial THEN ROLLBACK; RETURN; END IF;
	IF cardinality(names) > coalesce(cardinality(made), 0) THEN
		found_rows := ARRAY(
			SELECT ARRAY[int4send(i), j.digest, j.key, j.path, j.request_id, j.outcome,
				coalesce(nullif(j.checksum, ''), (SELECT checksum FROM ` + table + ` WHERE kind = 'twin' AND namespace = w.namespace AND name = w.name))]
			FROM ` + eachWrite + `
				LEFT JOIN LATERAL (SELECT * FROM ` + table + ` WHERE kind IN ('ended', 'open', 'twin') AND namespace = w.namespace AND name = w.name ORDER BY kind LIMIT 1) AS j ON true
			WHERE (w.namespace || ' ' || w.name) NOT IN (SELECT unnest(made)));
	END IF;

	-- Even a read stores a mark, which then covers the commits that it has seen. Nobody requires that of a check, which leaves the large partition alone.
	` + raise("open") + `
	IF cardinality(names) > 0 THEN ` + raise("ended") + ` END IF;
	mark_time := greatest(` + clock + `, accepted);
	COMMIT;
	` + durable.Standbys + `;
END $$;`
