#!/bin/bash
# Runs a workload as jobs on a new PostgreSQL, and prints what that database spent.
# Usage: scripts/bench-jobs.sh WORKLOAD [FLAG...], with the flags of `oncesig-harness run`.
set -euo pipefail
bin=$(printf '%s\n' /usr/lib/postgresql/*/bin | tail -1)
dir=$(mktemp -d)
as_owner=()
if [ "$(id -u)" = 0 ]; then # which PostgreSQL refuses to run as
	chown 65534 "$dir"
	as_owner=(setpriv --reuid 65534 --regid 65534 --clear-groups)
fi
server() { (cd "$dir" && "${as_owner[@]}" "$bin/$1" -D data "${@:2}" >/dev/null); }
ask() { "$bin/psql" -h "$dir" -U bench -At -c "$1" postgres; }
size() { ask "SELECT sum($1(relid)) FROM pg_stat_user_tables"; }
trap 'server pg_ctl stop -m immediate; rm -rf "$dir"' EXIT

server initdb -A trust -U bench
server pg_ctl start -l log -o "-h '' -k $dir -c shared_buffers=1GB -c max_wal_size=8GB"
status=0
"${HARNESS:-bin/oncesig-harness}" run "$@" --gateway "host=$dir user=bench dbname=postgres" || status=$?

parent=$(head -1 "$dir/data/postmaster.pid")
ticks=$(for pid in "$parent" $(pgrep -P "$parent"); do cat "/proc/$pid/stat" || true; done | awk '{sum += $14 + $15 + $16 + $17} END {print sum}')
ask "SELECT format('postgres %s jobs; for each, %s us of CPU, %s bytes stored (%s of index) and %s of log', count(*),
	$ticks::bigint * 1000000 / $(getconf CLK_TCK) / count(*), $(size pg_total_relation_size) / count(*),
	$(size pg_indexes_size) / count(*), round((pg_current_wal_lsn() - '0/0') / count(*))) FROM oncesig_gateway_jobs WHERE request_id <> ''"
exit $status
