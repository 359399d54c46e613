# Sourced by test/guide.sh, for `make succession`. Operator 7 vanishes with its
# secrets, the rest and a newcomer follow docs/succession.md word for word, and
# the result is put to the test.

stayers=(1 2 3 4 5 6)
heirs=("${stayers[@]}" newcomer)
guests+=(newcomer)

fail() { echo "FAILED: $*" && exit 1; }

# succession_names WHO N prints the variables of the page's first step.
succession_names() {
	local who=$1 n=$2 id= like=$2
	[ "$who" != newcomer ] || like=1
	[ ! -f "$top/share/next-draft.toml" ] ||
		id=$(bin/oncesig manifest show --manifest "$top/share/next-draft.toml" | awk '$1 == "cluster" { print $2 }')
	echo "NEXT=$id CELL=100 LIKE=$like KEEP=2s OFFSITE=$top/$who/offsite NEXT_ETC=$top/$who/next-etc NEXT_DATA=$top/$who/next-data" \
		"NEXT_ADMIN=127.0.0.1:$((port + 30 + n)) NEXT_ADDRESSES=$(for i in "${operators[@]}"; do echo "127.0.0.1:$((port + 20 + i))"; done | paste -sd,)"
}

succession_people() {
	case $1 in
	"# Each new operator") people=("${heirs[@]}") ;;
	"# Each old operator" | "# Each operator who stays") people=("${stayers[@]}") ;;
	"# Each operator who joins") people=(newcomer) ;;
	*) return 1 ;;
	esac
}

next_pid() { cat "$top/${heirs[$1 - 1]}/home/next/node.pid"; }

# signs_with_every_key checks each signature against the public key saved before the succession.
signs_with_every_key() {
	as client '. ./client.env
		while read -r id _ label; do
			oncesig sign --timeout 60s --key "$id" --in message --out again.sig
			openssl pkeyutl -verify -pubin -inkey "$label.pem" -rawin -in message -sigfile again.sig
			rm again.sig
		done < keys.tsv' >"$top/output" 2>&1 || fail "$1: $(cat "$top/output")"
}

end_process() {
	kill -KILL "$1"
	timeout 10 tail --pid "$1" -s 0.05 -f /dev/null
}

before_succession() {
	local who
	as client '. ./client.env
		oncesig keys create first second third > keys.tsv
		for label in second third; do oncesig keys show $label --pem > $label.pem; done'
	sed -n 's/^root = .\(.*\).$/\1/p' "$top"/[1-7]/home/{party.secret,admin.key} >"$top/old-roots"
	[ "$(wc -l <"$top/old-roots")" = 14 ] || fail "the old secrets were not noted"
	end_process "$(cat "$top/7/home/node.pid")"
	rm -r "$top/7"
	for who in "${heirs[@]}"; do
		install -d -m 700 -o "$(user "$who")" "$top/$who"/{next-etc,next-data,offsite}
	done
	as 1 '. ./status.env; ! oncesig status --safe-to-restart 2>/dev/null && oncesig status --safe-to-restart --gone 7 --wait 1m' ||
		fail "the restart check with a party gone"
}

# before_check goes before the client pins the successor, which it must first find by itself.
before_check() {
	local patience=$((SECONDS + 30)) early='oncesig succession check --config "$NEXT_ETC/party.toml" --old-config "$ETC/party.toml"'
	signs_with_every_key "during the move"
	until [ -f "$top/client/home/manifest.toml.newest" ]; do
		((SECONDS < patience)) || fail "the client did not store the successor"
		signs_with_every_key "during the move"
	done
	! as 1 "$early" >"$top/output" 2>&1 && [ "$(grep -c ^MISSING "$top/output")" = 6 ] || fail "an early check: $(cat "$top/output")"
	sleep 3
}

after_succession() {
	local a b c who
	! grep -rlFf "$top/old-roots" --exclude old-roots "$top" || fail "an old secret survives in the files above"
	for a in 1 2 3 4 5; do for b in $(seq $((a + 1)) 6); do for c in $(seq $((b + 1)) 7); do
		kill -STOP "$(next_pid "$a")" "$(next_pid "$b")" "$(next_pid "$c")"
		signs_with_every_key "without parties $a, $b and $c"
		kill -CONT "$(next_pid "$a")" "$(next_pid "$b")" "$(next_pid "$c")"
	done; done; done
	echo "every key signs on any four of the new parties"

	for a in "${operators[@]}"; do end_process "$(next_pid "$a")"; done
	rm -r "$top"/*/next-data/*
	as newcomer 'oncesig backup restore --config "$NEXT_ETC/party.toml" "$OFFSITE/next"'
	for who in "${heirs[@]}"; do
		as "$who" 'oncesig party --config "$NEXT_ETC/party.toml" >> next/node.log 2>&1 & echo $! > next/node.pid'
	done
	signs_with_every_key "after the restore"
	as client '. ./client.env; oncesig keys create --timeout 60s first second third fourth | head -n 3 | cmp - keys.tsv' ||
		fail "making a key after the restore"
	echo "the new backup restores"
}

follow_succession() {
	local block
	before_succession
	while IFS= read -r -d '' block; do
		[[ $block != "# The client"* ]] || before_check
		run_block "$block"
	done < <(blocks sh docs/succession.md)
	after_succession
	echo "the succession works"
}
