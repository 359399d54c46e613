package store

import (
	"fmt"
	"strconv"
	"strings"

	"keelway.example/oncesig/internal/caller/job/durable"
)

// One table has the whole store. Its partitions go by the column kind:
//
//   - open is a job with no outcome. Every job begins there, so that small partition's key decides all races.
//   - ended is a job with an outcome. Its row is written once, and nothing rests on a unique key over all of them,
//     so that partition can be split by time, with no change to anything else.
//   - twin has a job's namespace, name, key and path again, and when it began. Damage that hides one of the two
//     rows leaves the other, which keeps the job from being a new one, or from being left out of a listing.
//   - store has the layout's version as its path.
//   - lacked has as its name the time of the latest mark that was not found, and accepted the time before which none need be.
//
// A mark has a writer as its namespace, and a number as its name. It has a row in open and another in ended,
// and both must be found, so that no dump, restore or grant can take any jobs without their marks.
//
// A restore loads each partition by itself, and makes the keys last. So each has a row with the identity, in the
// namespace !, and a transaction looks for them all, and for the key of open. Only a job's row has a request_id.
//
// Text is kept as bytes, which no encoding or collation can change. earlier_request_ids has what request_id held before.
// checksum is empty in a row that was migrated, whose twin has one. A pruned job keeps both rows, with only its name and time.
const table = "oncesig_gateway_jobs"

const version = `'3'`

// Some words stand in place of a checksum: in the twin of a job that has its own, in a pruned job's ended row, and in a mark that is not yet in use.
const hasOwnSum, prunedSum, enrolling = "+", "pruned", "enrolling"

// migratedSum is [writer.summed] in SQL, which has no CRC-32.
const migratedSum = `substr(sha256(int4send(length(namespace)) || namespace || int4send(length(name)) || name || int4send(length(digest)) || digest ||
	int4send(length(key)) || key || int4send(length(path)) || path || int4send(length(request_id)) || request_id || int4send(length(outcome)) || outcome), 1, 8)`

const makeTwins = `INSERT INTO ` + table + `_twins (kind, written, namespace, name, key, path, checksum)
SELECT DISTINCT ON (namespace, name) 'twin', written, namespace, name, key, path, CASE checksum WHEN '' THEN ` + migratedSum + ` ELSE '` + hasOwnSum + `' END
FROM ` + table + ` WHERE request_id <> '' ORDER BY namespace, name, kind`

// indexes serve listings. No other statement implies an index's condition, so the planner cannot take one for it while the table is small.
var indexes = [...]struct{ name, columns, ended, twin string }{
	{"by_time", "namespace", `request_id <> ''`, `checksum <> ''`},
	{"by_root", "namespace, key", `length(key) > 0`, `length(key) > 0`},
	{"by_child", "namespace, key, path", `length(path) > 0`, `length(path) > 0`},
}

// parts has a kind from each partition.
const parts = `'{store, open, ended, twin}'::text[]`

// identity selects the store's, in the layout of any release. Earlier ones look for it in the empty namespace, and so refuse this layout.
const identity = `SELECT encode(name, 'escape') FROM ` + table + ` WHERE namespace IN ('', '!')`

// exclusively begins a change of the layout, which is one transaction, and so is made whole or not at all.
const exclusively = durable.Begin + `SET LOCAL statement_timeout = 0; SELECT pg_advisory_xact_lock(hashtext('` + table + `'));`

// create begins with the table of releases 0.6.0 and 0.7.0, so that a new store and a migrated one are alike. IF NOT EXISTS
// alone looks only in the first schema of the search path, and would hide a store in a later one.
// The server draws the identity, since monitors and logs show the text of statements.
var create = exclusively + `DO $do$ BEGIN
IF to_regclass('` + table + `') IS NULL THEN CREATE TABLE ` + table + ` (
	written timestamptz NOT NULL DEFAULT now(), namespace bytea NOT NULL, name bytea NOT NULL, digest bytea NOT NULL, key bytea NOT NULL,
	path bytea NOT NULL, request_id bytea NOT NULL, outcome bytea NOT NULL, earlier_request_ids bytea[], PRIMARY KEY (namespace, name));
END IF;
IF EXISTS (` + identity + `) THEN RETURN; END IF;` + layout() + `
INSERT INTO ` + table + ` (kind, namespace, name, path) SELECT unnest(` + parts + `), '!',
	(SELECT left(encode(sha256(uuid_send(gen_random_uuid()) || uuid_send(gen_random_uuid())), 'hex'), 32)::bytea), ` + version + `;
END $do$;` + identity + `;` + commit

var migrate = exclusively + `DO $do$ BEGIN
IF NOT EXISTS (` + identity + `) THEN RAISE SQLSTATE '` + foreignState + `'; END IF;` + layout() + `
-- Damage may have emptied a partition. If that had jobs, their marks are lacking.
IF NOT EXISTS (SELECT FROM ` + table + ` WHERE kind = 'twin' AND namespace = '!') THEN ` + makeTwins + ` ON CONFLICT DO NOTHING; END IF;
INSERT INTO ` + table + ` (kind, namespace, name, path) SELECT part, '!', (SELECT name FROM ` + table + ` WHERE namespace = '!' LIMIT 1), ` + version + `
FROM unnest(` + parts + `) AS part WHERE NOT EXISTS (SELECT FROM ` + table + ` WHERE kind = part AND namespace = '!');
END $do$;` + commit

const commit = `COMMIT; ` + durable.AwaitStandbys

// layout makes the earliest table the partition of ended jobs, so it copies only the others. All that is new has that table's schema, owner and grants.
func layout() string {
	var indexed strings.Builder
	for _, i := range indexes {
		fmt.Fprintf(&indexed, `CREATE INDEX IF NOT EXISTS %[1]s_%[2]s ON %[1]s_ended (%[3]s, written) WHERE %[4]s;
CREATE INDEX %[1]s_twins_%[2]s ON %[1]s_twins (%[3]s, written) WHERE %[5]s;`, table, i.name, i.columns, i.ended, i.twin)
	}
	return `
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
		UNION ALL SELECT unnest(` + parts + `), written, '!', name, '', '', '', '', NULL FROM moved WHERE namespace = ''
		-- See note.go. A count's name ends with its 19 digits.
		UNION ALL SELECT unnest('{open, ended}'::text[]), written, substr(sha256(substr(name, 1, length(name) - 19)), 1, 16),
			int8send(right(encode(name, 'escape'), 19)::bigint), '', '', '', '', NULL FROM moved WHERE namespace = '#';
	ELSIF ` + timeOf("accepted") + ` IS NULL AND EXISTS (SELECT FROM ` + table + ` WHERE kind = 'store' AND path <> ` + version + `) THEN
		INSERT INTO ` + table + ` (kind, namespace, name) VALUES ('accepted', '#', int8send(` + strconv.Itoa(countsDropped) + `));
	END IF;
	IF NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = to_regclass('` + table + `_state') AND conname = 'needs_a_later_release') THEN
		LOCK ` + table + `;
		DROP ROUTINE IF EXISTS oncesig_swap_jobs_1, oncesig_check_store_1;
		DROP INDEX IF EXISTS ` + table + `_by_key;
		` + makeTwins + ` ON CONFLICT (namespace, name) DO UPDATE SET (key, path, checksum) = (excluded.key, excluded.path, excluded.checksum);
		UPDATE ` + table + `_twins SET checksum = '` + hasOwnSum + `' WHERE checksum = '' AND namespace <> '!'; -- whose rows are lost
		` + indexed.String() + `
		UPDATE ` + table + ` SET path = ` + version + ` WHERE kind = 'store';
		-- It fails the migration of release 0.8.0, which would drop the twins.
		ALTER TABLE ` + table + `_state ADD CONSTRAINT needs_a_later_release CHECK (kind <> 'store' OR path = ` + version + `);

		FOREACH made IN ARRAY ARRAY['', '_open', '_ended', '_twins', '_state'] LOOP
			EXECUTE format('ALTER TABLE ` + table + `%s OWNER TO %s', made, old.owner);
			FOR granted IN SELECT * FROM aclexplode(old.rights) LOOP
				EXECUTE format('GRANT %s ON ` + table + `%s TO %s', granted.privilege_type, made, CASE granted.grantee WHEN 0 THEN 'PUBLIC' ELSE granted.grantee::regrole::text END);
			END LOOP;
		END LOOP;
	END IF;` + routines + `
	FOREACH made IN ARRAY ARRAY['` + checkStore + `', '` + swapJobs + `'] LOOP
		EXECUTE format('ALTER ROUTINE %1$s OWNER TO %2$s; GRANT EXECUTE ON ROUTINE %1$s TO PUBLIC', made, old.owner);
	END LOOP;
END;`
}
