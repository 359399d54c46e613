#!/usr/bin/env bash
# Records a cluster of two cells after several disasters, so that its runs have every standing. See cells_test.go.
# Usage: test/upgrade/record-cells.sh ONCESIG NAME [FIRST_PORT]. It writes testdata/cells/NAME.
set -euo pipefail
oncesig=$(realpath "$1")
out=$(realpath "$(dirname "$0")")/testdata/cells/$2
port=${3:-7480}
mkdir -p "$(dirname "$out")"
mkdir "$out"
cd "$out"
trap 'jobs -p | xargs -r kill -9; wait' EXIT

first=(p{1..7})
second=(cell1-p{1..7})
parties=("${first[@]}" "${second[@]}")
declare -A pid

start() {
	for n in "${parties[@]}"; do
		"$oncesig" party --config "$n.toml" >>"logs/$n.log" 2>&1 &
		pid[$n]=$!
	done
	"$oncesig" coordinator --config c1.toml >>logs/c1.log 2>&1 &
	pid[c1]=$!
	sleep 6
}
stop() { sleep 3 && kill "${pid[@]}" && wait; }
crash() { kill -9 "${pid[@]}" && wait 2>/dev/null; }
save_keys() { mkdir -p "saved/$1" && for n in "${parties[@]}"; do cp -a "$n/keys" "saved/$1/$n"; done; }
# The coordinator loses its notes too, or it would notice.
roll_back() { rm -rf cluster/c1.secret.keys-note* && for n in "${parties[@]}"; do rm -r "$n/keys" && cp -a "saved/$1/$n" "$n/keys"; done; }
create() { "$oncesig" keys create --json --timeout 1m "$@"; }
export_to() { "$oncesig" backup export --offline --config p2.toml "$1"; }

# strand makes a run that the second cell never sees, and ends every node.
strand() {
	for n in "${second[@]}"; do kill -STOP "${pid[$n]}"; done
	if "$oncesig" keys create --timeout 1s "$@"; then exit 1; fi
	crash
}

"$oncesig" dev --dir . --port "$port" --keys 2 --pool 1000 --cells 2 --coordinators 1 &
until [[ -e dev.json ]]; do kill -0 $! && sleep 0.1 || exit 1; done
sleep 2 && kill $! && wait $!
ONCESIG_TOKEN=$(<cluster/token)
export ONCESIG_URL=http://127.0.0.1:$port ONCESIG_TOKEN
save_keys early

# Two runs are made, and every party loses them: one is confirmed, and one is stranded.
start
create contested junior >junior.jsonl
sleep 2
strand taken void
export_to saved/lost

# One label of each goes to another key. They then come back to one party, as a junior run and a void one.
# The junior's key gets the lower ID, so that it would win the label if its rank were forgotten.
junior=$(jq -r 'select(.label == "contested").id' junior.jsonl)
senior=
until [[ $junior < $senior ]]; do
	roll_back early
	start
	senior=$(create contested taken | jq -r 'select(.label == "contested").id')
	stop
done
"$oncesig" backup restore --config p1.toml saved/lost
start
"$oncesig" keys list --json --timeout 1m >keys.jsonl
for key in $(jq -r .id keys.jsonl junior.jsonl | sort -u); do
	"$oncesig" sign --json --timeout 1m --key "$key" --message 'pay 10' >>signed.jsonl
done
"$oncesig" sign --json --timeout 1m --key key-1 --message "$(seq 1000)" >>signed.jsonl
stop

# A run that no index lists is restored as presumed, below.
export_to saved/unstated
save_keys late
start
create presumed >presumed.jsonl
stop
export_to saved/later
cp -n saved/later/transcripts/* saved/unstated/transcripts/
roll_back late

# A policy that names an approver has a format of its own.
start
"$oncesig" client init --dir saved/approver
for n in {1..7}; do
	"$oncesig" policy require-approver dev saved/approver/client.card guarded \
		--manifest cluster/manifest.toml --admin-key "cluster/p$n.admin" --policy "cluster/p$n.policy"
done
sleep 3
strand stranded

# The second restore withdraws the word of the first, and gives it again.
for n in "${parties[@]}" p1 cell1-p1; do "$oncesig" backup restore --config "$n.toml" saved/unstated; done
export_to backup
mkdir audit
for n in "${parties[@]}"; do "$oncesig" audit export --config "$n.toml" --out "audit/$n.jsonl" --regular; done

# Paths become relative, and results never expire.
sed -i "s|$out/||" ./*[0-9].toml
for n in "${parties[@]}"; do
	sed -i '/^retention/d' "$n.toml"
	echo 'retention = "876000h"' >>"$n.toml"
done
rm -r saved logs
"$oncesig" --version >version
