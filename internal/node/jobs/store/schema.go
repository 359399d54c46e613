package store

import "keelway.example/oncesig/internal/caller/job/durable"

// One table has the whole store. Its partitions go by the column kind:
//
//   - open is a job with no outcome. Every job begins there, so that small partition's key decides all races.
//   - ended is a job with an outcome. Its row is written once, and nothing rests on a unique key over all of them,
//     so that partition can be split by time, with no change to anything else.
//   - twin has a job's namespace and name again, on a server with no checksums. Damage that hides one of the two
//     rows leaves the other, which keeps the job from being a new one.
//   - store has twins as its path if every job has one.
//   - lacked has as its name the time of the latest mark that was not found, and accepted the time before which none need be.
//
// A mark has a writer as its namespace, and a number as its name. It has a row in open and another in ended,
// and both must be found, so that no dump, restore or grant can take any jobs without their marks.
//
// A restore loads each partition by itself, and makes the keys last. So each has a row with the identity, in the
// namespace !, and a transaction looks for them all, and for the key of open. Only a job's row has a request_id.
//
// Text is kept as bytes, which no encoding or collation can change. earlier_request_ids has what request_id held before.
// checksum is empty in a row that was migrated.
const table = "oncesig_gateway_jobs"

// parts has a kind from each partition.
const parts = `'{store, open, ended, twin}'::text[]`

// identity selects the store's, in the layout of any release. Earlier ones look for it in the empty namespace, and so refuse this layout.
const identity = `SELECT encode(name, 'escape') FROM ` + table + ` WHERE namespace IN ('', '!')`

// exclusively begins a change of the layout, which is one transaction, and so is made whole or not at all.
const exclusively = durable.Begin + `SET LOCAL statement_timeout = 0; SELECT pg_advisory_xact_lock(hashtext('` + table + `'));`

// create begins with the table of releases 0.6.0 and 0.7.0, so that a new store and a migrated one are alike. IF NOT EXISTS
// alone looks only in the first schema of the search path, and would hide a store in a later one.
func create(id string) string {
	return exclusively + `DO $do$ BEGIN
IF to_regclass('` + table + `') IS NULL THEN CREATE TABLE ` + table + ` (
	written timestamptz NOT NULL DEFAULT now(), namespace bytea NOT NULL, name bytea NOT NULL, digest bytea NOT NULL, key bytea NOT NULL,
	path bytea NOT NULL, request_id bytea NOT NULL, outcome bytea NOT NULL, earlier_request_ids bytea[], PRIMARY KEY (namespace, name));
END IF;
IF EXISTS (` + identity + `) THEN RETURN; END IF;` + layout + `
INSERT INTO ` + table + ` (kind, namespace, name) SELECT unnest(` + parts + `), '!', ` + literal(id) + `;` + twins + `
END $do$;` + identity + `;` + commit
}

var migrate = exclusively + `DO $do$ BEGIN
IF NOT EXISTS (` + identity + `) THEN RAISE SQLSTATE '` + foreignState + `'; END IF;` + layout + twins + `
END $do$;` + commit

const commit = `COMMIT; ` + durable.AwaitStandbys

// layout makes the earlier table the partition of ended jobs, so it copies only the others. The new table has its schema, owner and grants.
var layout = `
DECLARE
	old record; granted record; made text;
BEGIN
	SELECT relnamespace::regnamespace AS schema, relowner::regrole AS owner, relacl AS rights INTO old FROM pg_class WHERE oid = to_regclass('` + table + `');
	PERFORM set_config('search_path', old.schema::text, true);
	IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass('` + table + `') AND attname = 'kind') THEN
		ALTER TABLE ` + table + ` RENAME TO ` + table + `_ended;
		ALTER TABLE ` + table + `_ended ADD checksum bytea NOT NULL DEFAULT '', ADD kind text COLLATE "C" NOT NULL DEFAULT 'ended';
		CREATE TABLE ` + table + ` (LIKE ` + table + `_ended INCLUDING DEFAULTS) PARTITION BY LIST (kind);
		ALTER TABLE ` + table + ` ALTER kind DROP DEFAULT, ALTER digest SET DEFAULT '', ALTER key SET DEFAULT '',
			ALTER path SET DEFAULT '', ALTER request_id SET DEFAULT '', ALTER outcome SET DEFAULT '';
		CREATE TABLE ` + table + `_open PARTITION OF ` + table + ` (PRIMARY KEY (namespace, name)) FOR VALUES IN ('open') WITH (vacuum_truncate = off);
		CREATE TABLE ` + table + `_twins PARTITION OF ` + table + ` (PRIMARY KEY (namespace, name)) FOR VALUES IN ('twin');
		CREATE TABLE ` + table + `_state PARTITION OF ` + table + ` FOR VALUES IN ('store', 'lacked', 'accepted') WITH (vacuum_truncate = off);
		CREATE INDEX ON ` + table + `_state (kind, namespace, name);
		ALTER TABLE ` + table + `_state REPLICA IDENTITY FULL;
		ALTER TABLE ` + table + ` ATTACH PARTITION ` + table + `_ended FOR VALUES IN ('ended');

		-- A store that release 0.7.0 has found to be restored stays so.
		INSERT INTO ` + table + ` (kind, namespace, name) SELECT 'lacked', '#', int8send(1) FROM ` + table + `_ended WHERE namespace = '' AND path = 'lost';
		WITH moved AS (DELETE FROM ` + table + `_ended WHERE outcome = '' RETURNING *)
		INSERT INTO ` + table + ` (kind, written, namespace, name, digest, key, path, request_id, earlier_request_ids)
		SELECT 'open', written, namespace, name, digest, key, path, request_id, earlier_request_ids FROM moved WHERE namespace NOT IN ('', '#')
		UNION ALL SELECT unnest(` + parts + `), written, '!', name, '', '', '', '', NULL FROM moved WHERE namespace = '';
		-- The conditions also keep the planner from seeking a name in these while the table is small.
		CREATE INDEX ` + table + `_by_time ON ` + table + `_ended (namespace, written) WHERE request_id <> '';
		CREATE INDEX ` + table + `_by_key ON ` + table + `_ended (namespace, key, path, written) WHERE outcome <> '';

		FOREACH made IN ARRAY ARRAY['', '_open', '_twins', '_state'] LOOP
			EXECUTE format('ALTER TABLE ` + table + `%s OWNER TO %s', made, old.owner);
		END LOOP;
		FOR granted IN SELECT * FROM aclexplode(old.rights) LOOP
			EXECUTE format('GRANT %s ON ` + table + ` TO %s', granted.privilege_type, CASE granted.grantee WHEN 0 THEN 'PUBLIC' ELSE granted.grantee::regrole::text END);
		END LOOP;
	END IF;` + routines + `
	FOREACH made IN ARRAY ARRAY['` + checkStore + `', '` + swapJobs + `'] LOOP
		EXECUTE format('ALTER ROUTINE %1$s OWNER TO %2$s; GRANT EXECUTE ON ROUTINE %1$s TO PUBLIC', made, old.owner);
	END LOOP;
END;`

// twins gives every job one if the server has no checksums, and otherwise drops them.
const twins = `
DECLARE
	needed bytea := CASE current_setting('data_checksums') WHEN 'on' THEN '' ELSE 'twins' END;
BEGIN
	IF EXISTS (SELECT FROM ` + table + ` WHERE kind = 'store' AND path <> needed) THEN
		LOCK ` + table + `;
		TRUNCATE ` + table + `_twins;
		INSERT INTO ` + table + ` (kind, namespace, name) SELECT 'twin', namespace, name FROM ` + table + ` WHERE request_id <> '' AND needed <> '' OR kind = 'store';
		UPDATE ` + table + ` SET path = needed WHERE kind = 'store';
	END IF;
END;`
