#!/bin/bash
# Times single calls through both packages of this checkout, over TLS, against a new cluster and PostgreSQL. Build both first.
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
trap 'kill $(jobs -p); wait; server pg_ctl stop -m immediate; rm -rf "$dir"' EXIT
until [ -s "$dir/dev/dev.json" ]; do kill -0 $! && sleep 1; done

# The gateways start again with a certificate, which the callers trust beside the system's authorities.
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1 \
	-keyout "$dir/api.key" -out "$dir/api.crt" 2>/dev/null
cat /etc/ssl/certs/ca-certificates.crt "$dir/api.crt" >"$dir/all.crt"
export SSL_CERT_FILE=$dir/all.crt NODE_EXTRA_CA_CERTS=$dir/api.crt
while read -r pid config url; do
	kill "$pid" && tail --pid "$pid" -f /dev/null
	sed -i "1i tls_cert = '$dir/api.crt'\ntls_key = '$dir/api.key'" "$config"
	bin/oncesig coordinator --config "$config" >>"$dir/dev.log" 2>&1 &
	curl -sf --retry 30 --retry-delay 1 --retry-all-errors -o /dev/null "$url/readyz?jobs"
done < <(jq -r '.coordinators[] | "\(.pid) \(.argv[-1]) \(.url)"' "$dir/dev/dev.json")

ONCESIG_URL=$(jq -r '[.coordinators[].url | sub("http"; "https")] | join(",")' "$dir/dev/dev.json") ONCESIG_TOKEN=$(jq -r .token "$dir/dev/dev.json")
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
