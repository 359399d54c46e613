#!/bin/bash
# Times single calls through both packages of this checkout, against a new cluster and PostgreSQL. Build both first.
# Usage: bench/packages/rates.sh 'typescript RATE' 'threads RATE' 'asyncio RATE BYTES'...
set -euo pipefail
here=$(dirname "$(realpath "$0")") dir=$(mktemp -d)
bin=$(printf '%s\n' /usr/lib/postgresql/*/bin | tail -1)
as_owner=()
if [ "$(id -u)" = 0 ]; then # which PostgreSQL refuses to run as
	chown 65534 "$dir"
	as_owner=(setpriv --reuid 65534 --regid 65534 --clear-groups)
fi
server() { (cd "$dir" && "${as_owner[@]}" "$bin/$1" -D data "${@:2}" >/dev/null); }
server initdb -A trust -U bench
server pg_ctl start -l log -o "-h '' -k $dir"
bin/oncesig dev --dir "$dir/dev" --port 7400 --pool 500000 --postgres "host=$dir user=bench dbname=postgres" >"$dir/dev.log" 2>&1 &
trap 'kill $!; wait; server pg_ctl stop -m immediate; rm -rf "$dir"' EXIT
until [ -s "$dir/dev/dev.json" ]; do kill -0 $! && sleep 1; done
ONCESIG_URL=$(jq -r '[.coordinators[].url] | join(",")' "$dir/dev/dev.json") ONCESIG_TOKEN=$(jq -r .token "$dir/dev/dev.json")
export ONCESIG_URL ONCESIG_TOKEN
mkdir "$dir/node_modules"
ln -s "$PWD/packages/typescript" "$dir/node_modules/oncesig"
cp "$here/rate.mjs" "$dir"
for run; do
	read -ra words <<<"$run"
	if [ "${words[0]}" = typescript ]; then
		node "$dir/rate.mjs" "${words[@]:1}"
	else
		PYTHONPATH=packages/python /usr/bin/python3 -B "$here/rate.py" "${words[@]}"
	fi
done
