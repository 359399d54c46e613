# Sourced by test/guide.sh, for `make succession`. Operator 7 vanishes with its
# secrets, and the rest and a newcomer follow docs/operate/moving-keys.md word for word. Then all
# seven follow it again, and a third time with a new party lost on the way. The shared folder keeps every leftover,
# is given hostile files, and the result is put to the test.

stayers=(1 2 3 4 5 6)
joiners=(newcomer)
heirs=("${stayers[@]}" newcomer)
guests+=(newcomer)
old=1 next_id= digest= list= withstood=

# succession_names WHO N prints the variables of the page's first step.
succession_names() {
	local who=$1 n=$2 like=$2 base=$((port + 20 * ((new - 1) % 3)))
	[[ $who != newcomer || $old != 1 ]] || like=1
	[[ $old = 1 || $n = 0 ]] || echo -n "ETC=$top/$who/etc$old DATA=$top/$who/data$old ADMIN=127.0.0.1:$((port + 20 * ((old - 1) % 3) + 10 + n)) "
	echo "OLD=$old NEW=$new NEXT=$next_id DIGEST=$digest LIST=$list PID=$(cat "$top/pids/$who.$old" 2>/dev/null) LIKE=$like KEEP=2s OFFSITE=$top/$who/offsite NEXT_ETC=$top/$who/etc$new NEXT_DATA=$top/$who/data$new" \
		"NEXT_ADMIN=127.0.0.1:$((base + 10 + n)) NEXT_ADDRESSES=$(for i in "${operators[@]}"; do echo "127.0.0.1:$((base + i))"; done | paste -sd,)"
}

succession_people() {
	case $1 in
	"# Each new operator") people=("${heirs[@]}") ;;
	"# Each operator who stays") people=("${stayers[@]}") ;;
	"# Each operator who joins") people=("${joiners[@]}") ;;
	*) return 1 ;;
	esac
}

next_pid() { cat "$top/pids/${heirs[$1 - 1]}.$new"; }

# signs_with_every_key checks each signature against the public key saved before the succession.
signs_with_every_key() {
	as client 'while read -r id _ label; do
			oncesig sign --timeout 60s --key "$id" --in message --out again.sig
			openssl pkeyutl -verify -pubin -inkey "$label.pem" -rawin -in message -sigfile again.sig
			rm again.sig
		done < keys.tsv' >"$top/output" 2>&1 || fail "$1: $(cat "$top/output")"
}

# merge_successor puts the signed successor in a file, for the tests' own use.
merge_successor() {
	rm -f "$top/merged"
	bin/oncesig manifest merge --manifest "$top/merged" --cluster "$next_id" "$top/share/epoch$new"-signed*.toml >/dev/null
}

lose_an_operator() {
	as client 'oncesig keys create first second third > keys.tsv
		for label in second third; do oncesig keys show $label --pem > $label.pem; done'
	sed -n 's/^root = .\(.*\).$/\1/p' "$top"/7/home/{party.secret,admin.key} >"$top/old-roots"
	cp "$top/7/home/manifest.toml" "$top/first"
	end_process KILL 7.1
	rm -r "$top/7"
	as 1 '! oncesig status --safe-to-restart 2>/dev/null && oncesig status --safe-to-restart --gone 7 --wait 1m' ||
		fail "the restart check with a party gone"
}

# before_succession has the last four operators revoke a client, and leaves everyone's policy from before that in the shared folder.
before_succession() {
	local who
	as client 'oncesig client init --dir "stolen$NEW" --card "$SHARE/stolen$NEW.card"' >/dev/null
	for who in "${stayers[@]}"; do
		sed -n 's/^root = .\(.*\).$/\1/p' "$top/$who"/home/{party.secret,admin.key} >>"$top/old-roots"
		as "$who" 'oncesig policy add-client "stolen$NEW" "$SHARE/stolen$NEW.card" --group default --install "$ETC"
			cp policy.toml "$SHARE/policy$N.toml"' >/dev/null
	done
	[ "$(sort -u "$top/old-roots" | wc -l)" = $((14 * old)) ] || fail "the old secrets were not noted"
	for who in "${stayers[@]: -4}"; do
		as "$who" 'oncesig policy revoke-client "stolen$NEW" --install "$ETC"' >/dev/null
	done
	as 1 'oncesig policy await --card "$SHARE/stolen$NEW.card" --hosts 2' || fail "the revocation"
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
	awaits "the coordinator does not turn to the successor" 'oncesig status --json | grep -E "\"cell\": ?$((NEW - 1))00"'
	! as assembler 'oncesig succession draft --unfinished --manifest "$RELEASE/merged" --addresses x --out passed.toml x' >"$top/output" 2>&1 &&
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

# withstands BLOCK FILES FORGERY... has one person paste the block into a shell that does not stop at errors, with each forgery
# in the place of all the shared files that match. Nothing may be signed, installed, pinned or destroyed, and something must say so.
withstands() {
	local block=$1 files=("$top/share/epoch$new"$2) file forgery people before
	people_of "$block"
	[ ${#people[@]} != 0 ] || return 0
	mkdir "$top/genuine" && cp "${files[@]}" "$top/genuine/"
	for forgery in "${@:3}"; do
		for file in "${files[@]}"; do cat "$forgery" >"$file"; done
		before=$(held_by "${people[0]}")
		as "${people[0]}" "set +e; $block" >"$top/output" 2>&1 || true
		grep -q '^oncesig: ' "$top/output" && [ "$before" = "$(held_by "${people[0]}")" ] ||
			fail "with $forgery as ${files[*]}:"$'\n'"$block"$'\n'"$(cat "$top/output")"
	done
	for file in "${files[@]}"; do cat "$top/genuine/${file##*/}" >"$file"; done
	rm -r "$top/genuine"
	withstood+=" $2"
}

held_by() {
	ls "$top/share"
	find "$top/$1" -maxdepth 3 -type f \( -name manifest.toml -o -name '*.secret' -o -name 'admin.key*' \) ! -path '*/offsite/*' -exec cksum {} + | sort
}

# try_forgeries BLOCK puts older, rival and altered files where the block will look.
try_forgeries() {
	local share=$top/share/epoch$new forged=$top/forged first=$top/first block=${1%%$'\n'oncesig party --config*}
	case $block in
	*"manifest sign"*"-draft.toml"*) # the same ID, with a cell at another's address
		sed '0,/127.0.0.1:/s//127.0.0.2:/' "$share-draft.toml" >"$forged"
		withstands "$block" -draft.toml "$forged" "$first"
		;;
	*"-signed*.toml"*) # signed by admin keys alone
		merge_successor
		grep -v ^party_signature "$top/merged" >"$forged"
		withstands "$block" '-signed*.toml' "$forged" "$first" "$share-draft.toml"
		withstands "$block" -signed2.toml "$first"
		;;
	*--sha256*) # as long as the true list
		sed -n '1p;1p;3,$p' "$share-payments.keys" >"$forged"
		withstands "$block" -payments.keys "$forged"
		[[ $block != *--old-config* ]] || grep -q '^MISSING.*checksum' "$top/output" || fail "a forged list: $(cat "$top/output")"
		;;
	*"-retired?.toml"*) # with too few signatures
		cp "$share-retired1.toml" "$forged"
		withstands "$block" '-retired?.toml' "$top/merged" "$first" "$forged"
		;;
	esac
}

# awaits WHAT COMMANDS repeats them as operator 1 until they succeed.
awaits() {
	local patience=$((SECONDS + 30))
	until as 1 "$2" >"$top/output" 2>&1; do
		((SECONDS < patience)) || fail "$1: $(cat "$top/output")"
		sleep 0.2
	done
}

before_destroying() {
	local slip before
	as 1 'printf "%s\n" "$(printf %064d 0)" typo > destroyed.txt' # as an earlier succession leaves it
	before=$(held_by 1)
	for slip in '--destroy "$NEXT_ETC/party.secret"' '--destroy next/admin.key' '--destroy policy.toml' '--destroy typo' '--install "$ETC"' '--dir .'; do
		! as 1 'oncesig succession finish --cluster "$NEXT" "$SHARE/epoch$NEW"-retired?.toml '"$slip" >"$top/output" 2>&1 &&
			grep -q 'nothing is destroyed' "$top/output" && [ "$before" = "$(held_by 1)" ] || fail "finishing with $slip: $(cat "$top/output")"
	done
	awaits "the old party goes on serving" 'curl -s "http://$ADMIN/readyz" | grep retired'
	as gateway1 'curl -s "http://$ADMIN/metrics"' | grep -x "oncesig_coordinator_old_parties [1-7]" >/dev/null || fail "no metric counts the old parties"
	awaits "status does not name the old parties" "test \$(oncesig status | grep -c old_party_answers) = ${#stayers[@]}"
}

after_each_succession() {
	local who
	for who in "${stayers[@]}"; do await_end "$who.$old"; done
	cluster=$next_id
	! grep -rlFf "$top/old-roots" --exclude old-roots "$top" || fail "an old secret survives in the files above"
	! grep -l stolen "$top"/*/home/policy.toml || fail "the policies above let a revoked client back in"
	awaits "status still names an old party" 'oncesig status > status.txt && ! grep old_party_answers status.txt'
	signs_with_every_key "after succession $old"
	! as 1 'oncesig succession finish --cluster "$NEXT" --destroy typo "$SHARE/epoch$NEW"-retired?.toml' >"$top/output" 2>&1 || fail "a repeat passes over a typo"
	as 1 'oncesig succession finish --cluster "$NEXT" --destroy "$(tail -n 1 destroyed.txt)" "$SHARE/epoch$NEW"-retired?.toml && test -s party.secret -a -s admin.key &&
		oncesig audit verify --manifest "epoch$OLD-manifest.toml" "$OFFSITE/epoch$OLD"-*.audit' >"$top/output" 2>&1 ||
		fail "finishing twice, or the old audit: $(cat "$top/output")"
}

after_succession() {
	local a b c who
	for a in 1 2 3 4 5; do for b in $(seq $((a + 1)) 6); do for c in $(seq $((b + 1)) 7); do
		kill -STOP "$(next_pid "$a")" "$(next_pid "$b")" "$(next_pid "$c")"
		signs_with_every_key "without parties $a, $b and $c"
		kill -CONT "$(next_pid "$a")" "$(next_pid "$b")" "$(next_pid "$c")"
	done; done; done
	echo "every key signs on any four of the new parties"

	end_process KILL "${heirs[@]/%/.$new}"
	rm -r "$top"/*/"data$new"/*
	# The guide lists a third coordinator, which never runs and so has no note.
	as newcomer 'oncesig backup restore --keys "$SHARE/epoch$NEW-payments.keys" --config "$NEXT_ETC/party.toml" "$OFFSITE/epoch$NEW"'
	for who in "${heirs[@]}"; do
		starting "$who" 'oncesig party --config "$NEXT_ETC/party.toml" >> "node$NEW.log" 2>&1 &'
	done
	signs_with_every_key "after the restore"
	as client 'oncesig keys create --timeout 60s first second third fourth | head -n 3 | cmp - keys.tsv' ||
		fail "making a key after the restore"
	echo "the new backup restores"
}

# abandon destroys a new party before the handover, which then cannot end, and must leave the old epoch alone.
abandon() {
	local who
	end_process KILL "newcomer.$new"
	rm -r "$top/newcomer/home/next" "$top/newcomer/etc$new"
	as assembler 'oncesig manifest merge --manifest next.toml --cluster "$NEXT" "$SHARE/epoch$NEW"-signed*.toml' >/dev/null
	as gateway1 '! oncesig succession run --config "$ETC/coordinator.toml" --manifest "$RELEASE/merged" --timeout 3s' ||
		fail "the handover ended without a party"
	as assembler '! oncesig manifest revise --manifest next.toml --retire --out early.toml' &&
		as 1 '! oncesig manifest sign --retire --manifest next/manifest.toml --admin-key next/admin.key --out early.toml' ||
		fail "the last whole epoch can be retired"
	signs_with_every_key "with a new party lost"
	for who in "${operators[@]::6}"; do
		end_process KILL "$who.$new"
		as "$who" 'mv next unfinished'
	done
}

# rescuing BLOCK runs a block with the changes that the page's last section gives.
rescuing() {
	local who block=${1/succession draft/succession draft --unfinished --manifest next.toml}
	if [[ $block = *--destroy* ]]; then
		for who in "${operators[@]::6}"; do
			sed -n 's/^root = .\(.*\).$/\1/p' "$top/$who"/home/unfinished/{party.secret,admin.key} >>"$top/old-roots"
		done
		block=${block/--destroy/'$([ ! -e unfinished ] || printf " --destroy %s" unfinished/party.secret unfinished/admin.key ../etc4/party.secret) --destroy'}
	fi
	run_block "$block"
	[[ $block = *hand-over-to* ]] || return 0
	for who in 1 2 3 4; do
		as "$who" 'oncesig manifest sign --manifest "$SHARE/epoch$NEW-draft.toml" --digest "$DIGEST" --hand-over-to "$NEXT" \
			--admin-key unfinished/admin.key --secret unfinished/party.secret --out "$SHARE/epoch$NEW-signed-old$LIKE.toml"' >"$top/output" 2>&1 ||
			fail "signing for the unfinished epoch: $(cat "$top/output")"
	done
}

# follow_page [abandon | rescuing]
follow_page() {
	local block
	withstood=
	before_succession
	while IFS= read -r -d '' block; do
		[[ ${1:-} != abandon || $block != *"succession run"* ]] || { abandon; return; }
		[[ $block != "# The client"* ]] || before_check
		[[ $block != *--destroy* ]] || before_destroying
		try_forgeries "$block"
		if [ "${1:-}" = rescuing ]; then rescuing "$block"; else run_block "$block"; fi
		confirm "$block"
	done < <(blocks sh docs/operate/moving-keys.md '## Succession')
	for block in -draft.toml '-signed*.toml' -payments.keys '-retired?.toml'; do
		[[ $withstood = *" $block"* ]] || fail "no block of the page was given a forged epoch$new$block"
	done
	after_each_succession
}

follow_succession() {
	[ "$(blocks sh docs/operate/moving-keys.md '## Succession' | commands 'Each new operator|Each operator who stays')" = 8 ] ||
		fail "an operator who stays does not have the eight commands that the page promises"
	new=2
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
