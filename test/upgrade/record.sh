#!/usr/bin/env bash
# Records what one build of oncesig stores, for the tests here to open with later builds.
# Usage: test/upgrade/record.sh ONCESIG NAME [FIRST_PORT]. It writes testdata/NAME.
# With SUCCESSOR=1 it records a second epoch, to which that build has handed the keys.
set -euo pipefail
oncesig=$(realpath "$1")
out=$(realpath "$(dirname "$0")")/testdata/$2
port=${3:-7480}
mkdir "$out"
cd "$out"
trap 'jobs -p | xargs -r kill; wait' EXIT

await() { until [[ -e $1/dev.json ]]; do kill -0 $! && sleep 0.1 || exit 1; done; }
launch() { "$oncesig" dev --dir "$1" --port "$2" --keys "$3" --pool 1000 --coordinators "$4" & }
start() { launch . "$port" "$1" "${2:-1}" && await .; }
stop() { sleep 2 && kill $! && wait $!; }

sign_with_each() {
	for key in $(jq -r .id keys.jsonl | grep -v "$disabled"); do
		"$oncesig" sign --json --key "$key" --message "$1" >>signed.jsonl
		for path in customers/42 clientèle/東京; do
			child=$("$oncesig" keys show "$key" --path "$path" | cut -f1)
			"$oncesig" sign --json --key "$key" --path "$path" --message "$1" |
				jq -c '{request_id, message, signature} + $ARGS.named' --arg key "$key" --arg path "$path" --arg child "$child" >>children.jsonl
		done
	done
}

# inherit leaves in cluster/ a successor that has the keys of a first epoch, which is
# retired and deleted. The retirement also replaces the coordinator's secret.
inherit() {
	local n first id next=cluster/manifest.toml secret=() offline=()
	launch first $((port + 30)) 3 1 && await first
	first=$!
	export ONCESIG_DEV=first
	mkdir cluster
	cp first/cluster/{c1.secret,client.secret,token} cluster/
	for n in 1 2 3 4 5 6 7; do "$oncesig" party init --number "$n" --dir "first/next$n"; done
	"$oncesig" succession draft --manifest first/cluster/manifest.toml --out "$next" \
		--addresses "$(seq -s, -f 127.0.0.1:%g $((port + 1)) $((port + 7)))" first/next?/party?.card
	id=$("$oncesig" manifest show --manifest "$next" | awk '$1 == "cluster" { print $2 }')
	for n in 1 2 3 4 5 6 7; do
		mv "first/next$n/party.secret" "cluster/p$n.secret"
		mv "first/next$n/admin.key" "cluster/p$n.admin"
		"$oncesig" manifest sign --manifest "$next" --admin-key "cluster/p$n.admin"
		[[ $("$oncesig" manifest sign --help) != *--secret* ]] || secret=(--secret "first/cluster/p$n.secret")
		"$oncesig" manifest sign --manifest "$next" --admin-key "first/cluster/p$n.admin" --hand-over-to "$id" "${secret[@]}"
	done
	for n in 1 2 3 4 5 6 7; do
		"$oncesig" party pin --manifest "$next" --secret "cluster/p$n.secret" --cluster "$id"
		"$oncesig" succession policy --manifest "$next" --admin-key "cluster/p$n.admin" --policy "cluster/p$n.policy" first/cluster/p?.policy
	done
	launch . "$port" 0 1
	"$oncesig" succession run --config first/c1.toml --manifest "$next"
	await .
	export ONCESIG_DEV=.
	"$oncesig" coordinator init --number 1 --dir first/coordinator
	"$oncesig" manifest revise --manifest "$next" --retire --remove-coordinator 1 --add-coordinator first/coordinator/coordinator1.card --out first/retired.toml
	[[ $("$oncesig" manifest sign --help) != *--offline* ]] || offline=(--offline)
	for n in 1 2 3 4; do "$oncesig" manifest sign "${offline[@]}" --manifest first/retired.toml --admin-key "cluster/p$n.admin"; done
	stop
	kill "$first" && wait "$first"
	mv first/retired.toml "$next"
	mv first/coordinator/coordinator.secret cluster/c1.secret
	rm -r first
}

cell=
if [[ ${SUCCESSOR:-} ]]; then
	inherit >/dev/null
	cell=cell100-
fi

# The second run has one coordinator, so a revision removes the other.
start 3 2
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

offline=()
[[ $("$oncesig" backup export --help) != *--offline* ]] || offline=(--offline)
"$oncesig" backup export "${offline[@]}" --config "${cell}p3.toml" backup
mkdir audit
for n in "$cell"p{1..7}; do "$oncesig" audit export --config "$n.toml" --out "audit/$n.jsonl"; done

# Paths become relative, results never expire, and the settings that `dev` leaves out are added.
rm c2.toml
sed -i "s|$out/||" ./*[0-9].toml
cat >settings <<END
log_level = "info"
log_format = "json"
memory = "256 MiB"
cores = 2
END
cat settings >>c1.toml
for n in "$cell"p{1..7}; do
	sed -i '/^retention\|^stamp_life\|_quota =/d' "$n.toml"
	cat settings - >>"$n.toml" <<END
journal_quota = "64 MiB"
results_quota = "128MB"
names_memory = "32 MiB"
retention = "876000h"
stamp_life = "5m"
END
done
rm -r settings logs
"$oncesig" --version >version
