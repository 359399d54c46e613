#!/usr/bin/env bash
# Records what one build of oncesig stores, for the tests here to open with later builds.
# Usage: test/upgrade/record.sh ONCESIG NAME [FIRST_PORT]. It writes testdata/NAME.
set -euo pipefail
oncesig=$(realpath "$1")
out=$(realpath "$(dirname "$0")")/testdata/$2
port=${3:-7480}
mkdir "$out"
cd "$out"
trap 'jobs -p | xargs -r kill; wait' EXIT

start() {
	"$oncesig" dev --dir . --port "$port" --keys "$1" --pool 1000 --coordinators 1 &
	until [[ -e dev.json ]]; do kill -0 $! && sleep 0.1 || exit 1; done
}
stop() { sleep 2 && kill $! && wait $!; }

sign_with_each() {
	for key in $(jq -r .id keys.jsonl | grep -v "$disabled"); do
		"$oncesig" sign --json --key "$key" --message "$1" >>signed.jsonl
	done
}

start 3
export ONCESIG_DEV=.
"$oncesig" keys create --group clientèle 'Zoë Müller' 東京 >/dev/null
"$oncesig" keys list --json >keys.jsonl
disabled=$("$oncesig" keys show key-3 | cut -f1)

# The parties hold version 2 of each policy on disk; the file of version 1 is kept too.
for n in 1 2 3 4 5 6 7; do
	cp "cluster/p$n.policy" "cluster/p$n.first-policy"
	"$oncesig" policy disable-key "$disabled" --manifest cluster/manifest.toml --admin-key "cluster/p$n.admin" --policy "cluster/p$n.policy"
done

# A second run leaves closed logs and their indexes beside open ones.
sign_with_each ''
stop
start 2
sign_with_each 'pay 10'
sleep 2
"$oncesig" status --json | jq '[.cells[0].parties[] | {party, keys, journal_length, policy_version}] | sort_by(.party)' >parties.json
stop

"$oncesig" backup export --config p3.toml backup
mkdir audit
for n in 1 2 3 4 5 6 7; do "$oncesig" audit export --config "p$n.toml" --out "audit/p$n.jsonl"; done

# Paths become relative, results never expire, and the settings that `dev` leaves out are added.
sed -i "s|$out/||" ./?[0-9].toml
cat >settings <<END
log_level = "info"
log_format = "json"
memory = "256 MiB"
cores = 2
END
cat settings >>c1.toml
for n in 1 2 3 4 5 6 7; do
	sed -i '/^retention\|^stamp_life\|_quota =/d' "p$n.toml"
	cat settings - >>"p$n.toml" <<END
journal_quota = "64 MiB"
results_quota = "128MB"
names_memory = "32 MiB"
retention = "876000h"
stamp_life = "5m"
END
done
rm -r settings logs
"$oncesig" --version >version
