#!/bin/bash
# Runs a workload as jobs on a new PostgreSQL with a synchronous standby, and prints what each spent.
# Usage: scripts/bench-jobs.sh WORKLOAD [FLAG...], with the flags of `oncesig-harness run`.
#    or: scripts/bench-jobs.sh vault [FLAG...], with those of bench/vault.
#
#   STANDBY=no    has no standby.
#   CHECKSUMS=no  makes the server without data_checksums.
#   POOLER=yes    puts PgBouncer before it, with that program's defaults.
#   ROWS=N        first fills the table with N old jobs, and prunes them during the load.
set -euo pipefail
bin=$(printf '%s\n' /usr/lib/postgresql/*/bin | tail -1)
harness=${HARNESS:-bin/oncesig-harness}
oncesig=$(dirname "$harness")/oncesig
dir=$(mktemp -d)
as_owner=()
if [ "$(id -u)" = 0 ]; then # which PostgreSQL refuses to run as
	chown 65534 "$dir"
	as_owner=(setpriv --reuid 65534 --regid 65534 --clear-groups)
fi
owner() { (cd "$dir" && "${as_owner[@]}" "$@" >/dev/null); }
ask() { "$bin/psql" -h "$dir" -U bench -qAt -c "$1" postgres; }
size() { ask "SELECT sum($1(relid)) FROM pg_stat_user_tables"; }
# ticks is the CPU that a server and its processes have used.
ticks() {
	[ -e "$dir/$1" ] || { echo 0 && return; }
	parent=$(head -1 "$dir/$1/postmaster.pid")
	for pid in "$parent" $(pgrep -P "$parent"); do cat "/proc/$pid/stat" 2>/dev/null || true; done | awk '{sum += $14 + $15 + $16 + $17} END {print sum}'
}
finish() {
	[ ! -e "$dir/pooler.pid" ] || kill "$(cat "$dir/pooler.pid")"
	for data in "$dir"/*/postmaster.pid; do owner "$bin/pg_ctl" stop -m immediate -D "$(dirname "$data")"; done
	rm -rf "$dir"
}
trap finish EXIT

checksums=(--data-checksums)
[ "${CHECKSUMS:-yes}" = yes ] || checksums=()
owner "$bin/initdb" -D primary -A trust -U bench --no-sync "${checksums[@]}"
printf '%s\n' "listen_addresses = ''" "unix_socket_directories = '$dir'" "shared_buffers = ${BUFFERS:-1GB}" \
	"min_wal_size = 2GB" "max_wal_size = 8GB" >>"$dir/primary/postgresql.conf"
owner "$bin/pg_ctl" start -D primary -l primary.log
address="host=$dir user=bench dbname=postgres"
"$oncesig" jobs init --postgres "$address" >/dev/null
if [ "${ROWS:-0}" != 0 ]; then
	for part in $(seq 8); do
		ask "WITH ended AS (INSERT INTO oncesig_gateway_jobs (kind, written, namespace, name, digest, key, path, request_id, outcome)
SELECT 'ended', now() - interval '30 days' + n * interval '1 ms', 'dev', left(encode(sha256(int8send(n)), 'hex'), 36)::bytea, sha256(int8send(n)),
	sha256(int4send(exp(random() * ln(60000))::int)), '', repeat('i', 84)::bytea, sha512(int8send(n)) FROM generate_series($part::bigint, $ROWS, 8) AS n
	RETURNING written, namespace, name, key)
INSERT INTO oncesig_gateway_jobs (kind, checksum, written, namespace, name, key) SELECT 'twin', '+', * FROM ended" &
	done
	wait
	ask "VACUUM ANALYZE"
fi
if [ "${STANDBY:-yes}" = yes ]; then
	owner "$bin/pg_basebackup" -h "$dir" -U bench -D standby -R -c fast
	owner "$bin/pg_ctl" start -D standby -l standby.log -o "-p 5433"
	ask "ALTER SYSTEM SET synchronous_standby_names = '*'"
	ask "SELECT pg_reload_conf()" >/dev/null
fi
if [ "${POOLER:-no}" = yes ]; then
	printf '%s\n' "[databases]" "postgres = host=$dir user=bench" "[pgbouncer]" "unix_socket_dir = $dir" "auth_type = any" \
		"pool_mode = transaction" "pidfile = pooler.pid" "logfile = pooler.log" >"$dir/pooler.ini"
	owner /usr/sbin/pgbouncer -q -d pooler.ini
	address+=" port=6432"
fi
# A server that has run for a while uses its log's files again. A new one stalls its commits to make each.
for _ in $(seq "${SEGMENTS:-96}"); do ask "SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()"; done >/dev/null
ask CHECKPOINT
[ ! -e "$dir/standby" ] || { sleep 1 && PGPORT=5433 ask CHECKPOINT; }
jobs="FROM oncesig_gateway_jobs WHERE namespace = 'dev' AND request_id <> '' AND written > now() - interval '1 day'"
prune() {
	until [ -n "$(ask "SELECT 1 $jobs LIMIT 1")" ]; do sleep 1; done
	exec "$oncesig" jobs prune --config "$(find "$dir/run" -name c1.toml)" --namespace dev --older-than 7d --forget
}
pruning=
if [ "${ROWS:-0}" != 0 ]; then
	set -- "$@" --keep "$dir/run"
	prune &
	pruning=$!
fi

primary=$(ticks primary) standby=$(ticks standby) log=$(ask "SELECT pg_current_wal_lsn()") status=0
if [ "$1" = vault ]; then
	go -C bench/vault run . "${@:2}" -postgres "$address" || status=$?
else
	"$harness" run "$@" --gateway "$address" || status=$?
fi
[ -z "$pruning" ] || kill "$pruning" 2>/dev/null || true
primary=$(($(ticks primary) - primary)) standby=$(($(ticks standby) - standby)) tick=$((1000000 / $(getconf CLK_TCK)))
ask "SELECT format('postgres %s jobs, %s of them unsigned; for each, %s us of CPU, %s at the standby, and %s bytes of log', count(*),
	count(*) FILTER (WHERE outcome = ''), $primary::bigint * $tick / count(*), $standby::bigint * $tick / count(*),
	round((pg_current_wal_lsn() - '$log') / count(*))) $jobs"
ask "SELECT format('postgres %s rows; for each, %s bytes stored (%s of index)', count(*), $(size pg_total_relation_size) / count(*),
	$(size pg_indexes_size) / count(*)) FROM oncesig_gateway_jobs WHERE request_id <> ''"
exit $status
