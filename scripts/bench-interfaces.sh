#!/usr/bin/env bash
# Usage: scripts/bench-interfaces.sh [ROW...]
#
# Times each interface with each kind of request, for 5 s of the peak, or of 500 a second with 64 KiB.
# A cell is the CPU for a signature in microseconds, and the p99 in ms. It needs jq, and PostgreSQL for jobs.
set -euo pipefail
cd "$(dirname "$0")/.."

run='bin/oncesig-harness run'
declare -A commands=(
	[shared]="$run --connections 1"
	[streams]=$run
	[sdk]="$run --api sdk"
	[grpc]="$run --api grpc"
	[json]="$run --api json"
	[batches]="$run --gateway ids"
	[labels]="$run --by-label"
	[jobs]=scripts/bench-jobs.sh
)
kinds=(
	'.'
	'.bytes = [[1, 1024, 1024]]'
	'.keys = {zipf: 0, among: 1}'
	'.keys.derived = true'
	'.bytes = [[1, 65536, 65536]] | .rate[][1] = 500 | .sessions = 170'
)
(($#)) || set -- shared streams sdk grpc json batches labels jobs

dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
echo '| | 32 bytes | 1 KiB | One hot key | Derived keys | 64 KiB |'
for row; do
	command=${commands[$row]?is not one of: ${!commands[*]}}
	printf '| %s |' "$row"
	for kind in "${kinds[@]}"; do
		jq ".cluster = {keys: 6000, pool: 1000000} | .streams[0] |= (.bytes = [[1, 32, 32]] | $kind)" workloads/peak.json >"$dir/load.json"
		rm -f "$dir/report.json"
		$command "$dir/load.json" --seconds 5 --report "$dir/report.json" &>"$dir/log" || tail -n 2 "$dir/log" >&2
		jq -j '" \(.cpu_us_per_signature | round), \(.p99_ms | round)\(if .passed then "" else ", failed" end) |"' "$dir/report.json"
	done
	echo
done
