#!/bin/bash
# Measures the layouts of job-store-layout.md on a new PostgreSQL with checksums. Run it from a built checkout, as root.
# Each gets ROWS ended jobs, a checkpoint, and then 300,000 new ones in batches of 200, with random names and 60,000 keys.
set -euo pipefail
rows=${ROWS:-3000000} bin=$(printf '%s\n' /usr/lib/postgresql/*/bin | tail -1) dir=$(mktemp -d)
chown 65534 "$dir"
server() { (cd "$dir" && setpriv --reuid 65534 --regid 65534 --clear-groups "$bin/$1" -D data "${@:2}" >/dev/null); }
sql() { "$bin/psql" -h "$dir" -U bench -qAt -v ON_ERROR_STOP=1 -c "$1" postgres; }
trap 'server pg_ctl stop -m immediate; rm -rf "$dir"' EXIT
server initdb -A trust -U bench --data-checksums
server pg_ctl start -l log -o "-h '' -k $dir -c shared_buffers=1GB -c max_wal_size=8GB -c autovacuum=off -c jit=off"
t=oncesig_gateway_jobs name="gen_random_uuid()::text::bytea" key="sha256(int4send((random() * 60000)::int))"
digest="sha256('')" id="repeat('i', 84)::bytea" end="repeat('s', 64)::bytea"
size() { sql "SELECT sum(pg_total_relation_size(oid)) FROM pg_class WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace"; }

measure() { # NAME, and the two transactions of a batch
	sql CHECKPOINT
	local lsn=$(sql 'SELECT pg_current_wal_lsn()') before=$(size)
	local cpu=$(sql "DO \$\$ DECLARE names bytea[]; keys bytea[]; none bytea[] = array_fill(''::bytea, '{200}'); spaces bytea[] = array_fill('n'::bytea, '{200}');
		digests bytea[] = array_fill($digest, '{200}'); ids bytea[] = array_fill($id, '{200}'); ends bytea[] = array_fill($end, '{200}'); rows bytea[]; at bigint;
		BEGIN FOR i IN 1..1500 LOOP SELECT array_agg($name), array_agg($key) INTO names, keys FROM generate_series(1, 200); $2; COMMIT; $3; COMMIT; END LOOP;
		RAISE NOTICE '%', split_part(pg_read_file('/proc/self/schedstat'), ' ', 1)::bigint / 3e8; END \$\$" 2>&1)
	printf '%-34s %5.1f us of CPU, %5d bytes of log and %4d of disk for a job\n' "$1" "${cpu##* }" \
		"$(sql "SELECT ((pg_current_wal_lsn() - '$lsn') / 3e5)::int")" $((($(size) - before) / 300000))
}
plain() { # NAME, what ends CREATE TABLE, and indexes
	sql "DROP SCHEMA public CASCADE; CREATE SCHEMA public" 2>/dev/null
	sql "CREATE TABLE $t (written timestamptz DEFAULT now(), namespace bytea, name bytea, digest bytea, key bytea, path bytea, request_id bytea, outcome bytea,
		PRIMARY KEY (namespace, name)) $2; $3"
	sql "INSERT INTO $t SELECT now(), 'n', $name, $digest, $key, '', $id, $end FROM generate_series(1, $rows)"
	sql "VACUUM ANALYZE"
	local insert="INSERT INTO $t SELECT now(), 'n', n, $digest, k, '', $id,"
	measure "$1" "$insert '' FROM unnest(names, keys) AS w (n, k) ON CONFLICT DO NOTHING" \
		"$insert $end FROM unnest(names, keys) AS w (n, k) ON CONFLICT (namespace, name) DO UPDATE SET outcome = excluded.outcome, written = now()"
}
listings="CREATE INDEX ON $t (namespace, written); CREATE INDEX ON $t (namespace, key, written) WHERE outcome <> ''"
plain "one table, no listing" "" ""
plain "one table" "" "$listings"
plain "16 partitions by hash" "PARTITION BY HASH (name)" \
	"$(for i in {0..15}; do echo "CREATE TABLE p$i PARTITION OF $t FOR VALUES WITH (MODULUS 16, REMAINDER $i);"; done) $listings"

sql "DROP SCHEMA public CASCADE; CREATE SCHEMA public" 2>/dev/null
store=$(bin/oncesig jobs init --postgres "host=$dir user=bench dbname=postgres")
sql "INSERT INTO $t (kind, namespace, name, digest, key, request_id, outcome) SELECT 'ended', 'n', $name, $digest, $key, $id, $end FROM generate_series(1, $rows)"
sql "VACUUM ANALYZE"
split() {
	local call="CALL oncesig_swap_jobs_1('$store', 'w', '', '', '{}', false, spaces, names,"
	measure "$1" "$call none, digests, keys, none, ids, none, none, none, rows, at)" "$call ids, digests, keys, none, ids, ends, none, none, rows, at)"
	sql "VACUUM ${t}_open"; sql "REINDEX TABLE ${t}_open"
}
split "open and ended"
sql "INSERT INTO $t (kind, namespace, name) SELECT 'twin', namespace, name FROM ${t}_ended WHERE request_id <> ''; UPDATE $t SET path = 'twins' WHERE kind = 'store'"
sql "VACUUM ANALYZE"
split "the same, with twins"
sql "TRUNCATE ${t}_twins; INSERT INTO $t (kind, namespace, name) VALUES ('twin', '!', '$store');
	 UPDATE $t SET path = '' WHERE kind = 'store'; ALTER TABLE $t DETACH PARTITION ${t}_ended;
	CREATE TABLE generations PARTITION OF $t FOR VALUES IN ('ended') PARTITION BY RANGE (written);
	ALTER TABLE generations ATTACH PARTITION ${t}_ended FOR VALUES FROM (MINVALUE) TO (now());
	CREATE TABLE young PARTITION OF generations (PRIMARY KEY (namespace, name)) DEFAULT"
split "ended split by time, no twins"
