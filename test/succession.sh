# Sourced by test/guide.sh, for `make succession`. Operator 7 vanishes with its
# secrets, and the rest and a newcomer follow docs/operate/moving-keys.md word for word. Then all
# seven follow it again, and a third time with a new party lost on the way. The shared folder keeps every leftover,
# is given hostile files, and the result is put to the test.

stayers=(1 2 3 4 5 6)
joiners=(newcomer)
heirs=("${stayers[@]}" newcomer)
guests+=(newcomer)
old=1 new=2 next_id= digest= list=

fail() { echo "FAILED: $*" && exit 1; }

# succession_names WHO N prints the variables of the page's first step.
succession_names() {
	local who=$1 n=$2 like=$2 base=$((port + 20 * ((new - 1) % 3)))
	[[ $who != newcomer || $old != 1 ]] || like=1
	[[ $old = 1 || $n = 0 ]] || echo -n "ETC=$top/$who/etc$old DATA=$top/$who/data$old ADMIN=127.0.0.1:$((port + 20 * ((old - 1) % 3) + 10 + n)) "
	echo "OLD=$old NEW=$new NEXT=$next_id DIGEST=$digest LIST=$list CELL=$((new - 1))00 LIKE=$like KEEP=2s OFFSITE=$top/$who/offsite NEXT_ETC=$top/$who/etc$new NEXT_DATA=$top/$who/data$new" \
		"NEXT_ADMIN=127.0.0.1:$((base + 10 + n)) NEXT_ADDRESSES=$(for i in "${operators[@]}"; do echo "127.0.0.1:$((base + i))"; done | paste -sd,)"
}

succession_people() {
	case $1 in
	"# Each new operator") people=("${heirs[@]}") ;;
	"# Each old operator" | "# Each operator who stays") people=("${stayers[@]}") ;;
	"# Each operator who joins") people=("${joiners[@]}") ;;
	*) return 1 ;;
	esac
}

next_pid() { cat "$top/${heirs[$1 - 1]}/home/node.pid"; }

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

lose_an_operator() {
	as client '. ./client.env
		oncesig keys create first second third > keys.tsv
		for label in second third; do oncesig keys show $label --pem > $label.pem; done'
	sed -n 's/^root = .\(.*\).$/\1/p' "$top"/7/home/{party.secret,admin.key} >"$top/old-roots"
	end_process "$(cat "$top/7/home/node.pid")"
	rm -r "$top/7"
	as 1 '. ./status.env; ! oncesig status --safe-to-restart 2>/dev/null && oncesig status --safe-to-restart --gone 7 --wait 1m' ||
		fail "the restart check with a party gone"
}

# before_succession has the last four operators revoke a client, and leaves everyone's policy from before that in the shared folder.
before_succession() {
	local who
	as client 'oncesig client init --dir "stolen$NEW" && cp "stolen$NEW/client.card" "$SHARE/stolen$NEW.card"' >/dev/null
	for who in "${stayers[@]}"; do
		sed -n 's/^root = .\(.*\).$/\1/p' "$top/$who"/home/{party.secret,admin.key} >>"$top/old-roots"
		as "$who" 'oncesig policy add-client "stolen$NEW" "$SHARE/stolen$NEW.card" --group default
			install -m 644 policy.toml "$ETC/" && cp policy.toml "$SHARE/policy$N.toml"' >/dev/null
	done
	[ "$(sort -u "$top/old-roots" | wc -l)" = $((14 * old)) ] || fail "the old secrets were not noted"
	for who in "${stayers[@]: -4}"; do
		as "$who" 'oncesig policy revoke-client "stolen$NEW" && install -m 644 policy.toml "$ETC/"' >/dev/null
	done
	as 1 '. ./status.env; oncesig policy await --card "$SHARE/stolen$NEW.card" --hosts 2' || fail "the revocation"
	for who in "${heirs[@]}"; do
		install -d -m 700 -o "$(user "$who")" "$top/$who"/{"etc$new","data$new",offsite}
	done
}

# before_check goes before the client pins the successor, which it must first find by itself.
before_check() {
	local patience=$((SECONDS + 30)) early='oncesig succession check --config "$NEXT_ETC/party.toml" --old-config "$ETC/party.toml"'
	signs_with_every_key "during the move"
	until grep -qs "^first_cell = $((new - 1))00" "$top/client/home/manifest.toml.newest"; do
		((SECONDS < patience)) || fail "the client did not store the successor"
		signs_with_every_key "during the move"
	done
	! as 1 "$early" >"$top/output" 2>&1 && [ "$(grep -c ^MISSING "$top/output")" = 6 ] || fail "an early check: $(cat "$top/output")"
	awaits "the coordinator does not turn to the successor" 'oncesig status --json | grep -E "\"cell\": ?$CELL"'
	! as assembler '. ./status.env; oncesig succession draft --unfinished --manifest next.toml --addresses x --out passed.toml x' >"$top/output" 2>&1 &&
		grep -q "has ended" "$top/output" || fail "a successor may pass over a whole epoch: $(cat "$top/output")"
	sleep 3
}

# confirm stands in for the calls on which people compare what the shared folder might change.
confirm() {
	case $1 in
	*"succession draft"*) read -r next_id digest < <(awk '$1 == "cluster" { id = $2 } $1 == "revision" { print id, substr($4, 1, 32) }' "$top/output") ;;
	"# The client"*) list=$(tail -n 1 "$top/output" | cut -d' ' -f1) ;;
	esac
}

# withstands BLOCK FILE FORGERY... has one person paste the block into a shell that does not stop at errors, with each
# forgery in the place of a shared file. Nothing may be signed, installed, pinned or destroyed, and something must say so.
withstands() {
	local block=$1 file=$top/share/epoch$new$2 forgery people before
	people_of "$block"
	cp -p "$file" "$top/genuine"
	for forgery in "${@:3}"; do
		cat "$forgery" >"$file"
		before=$(held_by "${people[0]}")
		as "${people[0]}" "set +e; $block" >"$top/output" 2>&1 || true
		grep -qE '^oncesig: |FAILED' "$top/output" && [ "$before" = "$(held_by "${people[0]}")" ] ||
			fail "with $forgery as $file:"$'\n'"$block"$'\n'"$(cat "$top/output")"
	done
	cat "$top/genuine" >"$file"
}

held_by() { find "$top/$1" -maxdepth 2 -type f \( -name manifest.toml -o -name '*.secret' -o -name '*.keys' \) ! -path '*/offsite/*' -exec cksum {} + | sort; }

# try_forgeries BLOCK puts older, rival and altered files where the block will look.
try_forgeries() {
	local share=$top/share/epoch$new forged=$top/forged first=$top/share/manifest.toml
	case $1 in
	*"-draft.toml"*"manifest sign"*) # the same ID, with a cell at another's address
		sed '0,/127.0.0.1:/s//127.0.0.2:/' "$share-draft.toml" >"$forged"
		withstands "$1" -draft.toml "$forged" "$first"
		;;
	*"party pin"* | *"succession run"*) # signed by admin keys alone
		grep -v ^party_signature "$share.toml" >"$forged"
		withstands "${1%%$'\n'oncesig succession policy*}" .toml "$forged" "$first"
		;;
	"# The client"*) withstands "$1" .toml "$first" "$share-draft.toml" ;;
	*"sha256sum --check"*) # as long as the true list
		sed -n '1p;1p;3,$p' "$share-payments.keys" >"$forged"
		rm -f "$top"/*/home/payments.keys
		withstands "$1" -payments.keys "$forged"
		;;
	*"--retired"*) withstands "$1" -retired.toml "$share.toml" "$first" "$share-retire-signed1.toml" ;;
	esac
}

# awaits WHAT COMMANDS repeats them as operator 1 until they succeed.
awaits() {
	local patience=$((SECONDS + 30))
	until as 1 ". ./status.env; $2" >"$top/output" 2>&1; do
		((SECONDS < patience)) || fail "$1: $(cat "$top/output")"
		sleep 0.2
	done
}

before_destroying() {
	awaits "the old party goes on serving" 'curl -s "http://$ADMIN/readyz" | grep retired'
	as coordinator 'curl -s "http://$ADMIN/metrics"' | grep -x "oncesig_coordinator_old_parties [1-7]" >/dev/null || fail "no metric counts the old parties"
	awaits "status does not name the old parties" "test \$(oncesig status | grep -c old_party_answers) = ${#stayers[@]}"
}

after_each_succession() {
	! grep -rlFf "$top/old-roots" --exclude old-roots "$top" || fail "an old secret survives in the files above"
	! grep -l stolen "$top"/*/home/policy.toml || fail "the policies above let a revoked client back in"
	awaits "status still names an old party" 'oncesig status > status.txt && ! grep old_party_answers status.txt'
	signs_with_every_key "after succession $old"
}

after_succession() {
	local a b c who
	for a in 1 2 3 4 5; do for b in $(seq $((a + 1)) 6); do for c in $(seq $((b + 1)) 7); do
		kill -STOP "$(next_pid "$a")" "$(next_pid "$b")" "$(next_pid "$c")"
		signs_with_every_key "without parties $a, $b and $c"
		kill -CONT "$(next_pid "$a")" "$(next_pid "$b")" "$(next_pid "$c")"
	done; done; done
	echo "every key signs on any four of the new parties"

	for a in "${operators[@]}"; do end_process "$(next_pid "$a")"; done
	rm -r "$top"/*/"data$new"/*
	as newcomer 'oncesig backup restore --config "$NEXT_ETC/party.toml" "$OFFSITE/epoch$NEW"'
	for who in "${heirs[@]}"; do
		as "$who" 'oncesig party --config "$NEXT_ETC/party.toml" >> node.log 2>&1 & echo $! > node.pid'
	done
	signs_with_every_key "after the restore"
	as client '. ./client.env; oncesig keys create --timeout 60s first second third fourth | head -n 3 | cmp - keys.tsv' ||
		fail "making a key after the restore"
	echo "the new backup restores"
}

# abandon destroys a new party before the handover, which then cannot end, and must leave the old epoch alone.
abandon() {
	local who
	end_process "$(cat "$top/newcomer/home/next/node.pid")"
	rm -r "$top/newcomer/home/next" "$top/newcomer/etc$new"
	as coordinator '! oncesig succession run --config "$ETC/coordinator.toml" --manifest "$SHARE/epoch$NEW.toml" --timeout 3s' ||
		fail "the handover ended without a party"
	as assembler '. ./status.env; ! oncesig manifest revise --manifest next.toml --retire --out early.toml' ||
		fail "the last whole epoch can be retired"
	signs_with_every_key "with a new party lost"
	for who in "${operators[@]::6}"; do
		end_process "$(cat "$top/$who/home/next/node.pid")"
		as "$who" 'mv next unfinished'
	done
}

# rescuing BLOCK runs a block with the changes that the page's last section gives.
rescuing() {
	local who
	run_block "${1/succession draft/succession draft --unfinished --manifest next.toml}"
	[[ $1 = *hand-over-to* ]] || return 0
	for who in 1 2 3 4; do
		as "$who" '. ./status.env
			oncesig manifest sign --manifest given.toml --hand-over-to "$NEXT" --admin-key unfinished/admin.key --secret unfinished/party.secret
			cp given.toml "$SHARE/epoch$NEW-given$LIKE.toml"' >"$top/output" 2>&1 || fail "signing for the unfinished epoch: $(cat "$top/output")"
	done
}

# follow_page [abandon | rescuing]
follow_page() {
	local block
	before_succession
	while IFS= read -r -d '' block; do
		[[ ${1:-} != abandon || $block != *"succession run"* ]] || { abandon; return; }
		[[ $block != "# The client"* ]] || before_check
		[[ $block != *shred* ]] || before_destroying
		try_forgeries "$block"
		if [ "${1:-}" = rescuing ]; then rescuing "$block"; else run_block "$block"; fi
		confirm "$block"
	done < <(blocks sh docs/operate/moving-keys.md '## Succession')
	after_each_succession
}

follow_succession() {
	lose_an_operator
	follow_page
	stayers=("${heirs[@]}") joiners=() old=2 new=3
	follow_page
	old=3 new=4
	follow_page abandon
	new=5
	follow_page rescuing
	after_succession
	echo "the succession works"
}
