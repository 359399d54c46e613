#!/usr/bin/env bash
# Starts a cluster, signs, rolls back one party's disk, shows it caught, and cleans up.
# Usage: demo.sh [path to oncesig]. PORT sets the first port.
set -euo pipefail

PATH=$(cd "$(dirname "${1:-bin/oncesig}")" && pwd):$PATH
work=$(mktemp -d)
cd "$work"
unset ONCESIG_URL ONCESIG_CLIENT
export ONCESIG_DEV=cluster ONCESIG_TIMEOUT=20s

cleanup() {
	jobs -p | xargs -r kill 2>/dev/null || true
	wait
	rm -rf "$work"
}
trap cleanup EXIT

say() { printf '\n== %s\n' "$*"; }
show() {
	local word line='$'
	for word; do [[ $word == *" "* ]] && line+=" '$word'" || line+=" $word"; done
	echo "$line" >&2
	"$@"
}
fail() { echo "demo failed: $*" >&2 && exit 1; }
await() {
	local deadline=$((SECONDS + 40))
	until "$@" >/dev/null 2>&1; do
		kill -0 "$dev" 2>/dev/null || fail "the cluster did not start"
		((SECONDS < deadline)) || fail "gave up waiting for: $*"
		sleep 0.1
	done
}
pid_of() { awk -v name="\"$1\"," '$2 == name { getline; print $2 + 0 }' cluster/dev.json; }
copy_disk() { rm -rf old-disk && cp -R cluster/p1 old-disk; }
gone() { ! kill -0 "$1"; }
caught() { [[ $(oncesig status) == *"ALARM rolled_back: party 1"* ]]; }
can_sign() { [[ $(oncesig status) == "Cell 0 can sign"* && $(oncesig status) != *"being refused"* ]]; }
sign() { oncesig sign --key treasury "$@"; }

say "Start seven parties and two coordinators"
oncesig dev --dir cluster --port "${PORT:-7450}" --keys 0 --pool 20000 >dev.log &
dev=$!
await test -e cluster/dev.json

say "Create keys: no process ever holds a whole one"
show oncesig keys create treasury payroll

say "Party 1's host copies its disk"
p1=$(pid_of p1)
kill -STOP "$p1"
await copy_disk
kill -CONT "$p1"

say "Three parties die, so that party 1 has to sign"
await oncesig status --safe-to-restart
for name in p5 p6 p7; do
	pid=$(pid_of "$name")
	kill -KILL "$pid" && await gone "$pid"
done

say "Sign and verify"
id=$(show oncesig request-id payout-1042)
echo "$id"
first=$(show oncesig sign --key treasury --request-id "$id" --message "pay Ada 10")
echo "$first"
show oncesig verify --key treasury --message "pay Ada 10" --signature "$first"

say "A retry gets the same signature, and another message under that ID is refused"
again=$(sign --request-id "$id" --message "pay Ada 10")
echo "$again"
[[ $again == "$first" ]] || fail "the retry got another signature"
if refusal=$(sign --request-id "$id" --message "pay Eve 99" 2>&1); then fail "one ID signed two messages"; fi
echo "Refused, as it should be. ${refusal#oncesig: }"

say "The host kills party 1 and starts it on the old disk, which knows nothing of that signature"
sleep 0.3 # let its peers hear how long its journal is
kill -KILL "$p1" && await gone "$p1"
rm -rf cluster/p1 && mv old-disk cluster/p1
oncesig party --config cluster/p1.toml 2>>cluster/logs/p1.log &
await caught
await sign --message "warm-up"
await can_sign
echo "Parties 5 to 7 are still down. The alarm below shows that party 1's peers caught the old disk."
show oncesig status || true

say "It signs again, with new nonces only"
second=$(show oncesig sign --key treasury --message "pay Bob 20")
echo "$second"
show oncesig verify --key treasury --message "pay Bob 20" --signature "$second"

say "Done in $SECONDS s. Cleaning up."
