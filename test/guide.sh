#!/usr/bin/env bash
# Follows docs/operate/install.md and then docs/operate/access.md word for word, with an OS user for
# each operator, the assembler, the coordinator's owner and the client.
# Usage: test/guide.sh [FIRST_PORT], after make build. It uses 60 loopback ports.
# With SUCCESSION=1 it goes on to docs/operate/moving-keys.md, and follows it three times.
# With SYSTEMD=1, which is for test/systemd/vm.sh, it goes on to install the units.
set -euo pipefail
cd "$(dirname "$0")/.."
if [ "$(id -u)" != 0 ]; then
	echo "skipped: only root can make users"
	exit 0
fi

port=${1:-21100}
top=$(mktemp -d /tmp/oncesig-guide.XXXXXX)
users=()
guests=(assembler coordinator client)
operators=(1 2 3 4 5 6 7)

user() { echo "oncesig-$$-$1"; }
etc() { echo "$top/$1/etc"; }
data() { echo "$top/$1/data"; }
[ -z "${SYSTEMD:-}" ] || . test/systemd/checks.sh
[ -z "${SUCCESSION:-}" ] || . test/succession.sh

finish() {
	local status=$? pids=() file name pid
	set +e
	for file in "$top"/*/home/{,next/}node.pid; do
		[ -f "$file" ] && pids+=("$(cat "$file")")
	done
	[ "$status" = 0 ] || find "$top" -name node.log -exec tail -n 15 {} +
	[ ${#pids[@]} = 0 ] || kill "${pids[@]}"
	for pid in "${pids[@]}"; do
		timeout 10 tail --pid "$pid" -s 0.1 -f /dev/null || kill -KILL "$pid"
	done
	for name in "${users[@]}"; do userdel "$name" || status=1; done
	rm -rf "$top"
	exit "$status"
}
trap finish EXIT
trap 'exit 1' INT TERM

chmod 755 "$top"
install -d -m 1777 "$top/share"
install -D bin/oncesig "$top/bin/oncesig"
for who in "${operators[@]}" "${guests[@]}"; do
	if ! id "$(user "$who")" &>/dev/null; then
		useradd --system --no-create-home --shell /usr/sbin/nologin "$(user "$who")"
		users+=("$(user "$who")")
	fi
	install -d -m 700 -o "$(user "$who")" "$top/$who" "$top/$who/home" "$(etc "$who")" "$(data "$who")"
done
addresses=$(for n in "${operators[@]}"; do echo "127.0.0.1:$((port + n))"; done | paste -sd,)

# as WHO COMMANDS runs them in a fresh shell with the variables of the guide's first step.
as() {
	local who=$1 n=0 cluster= more=()
	[[ $who = [1-7] ]] && n=$who
	[ "$who" != newcomer ] || n=7
	[ -z "${SUCCESSION:-}" ] || read -ra more < <(succession_names "$who" "$n")
	# This stands in for the call on which the operators compare the ID.
	[ -f "$top/share/manifest.toml" ] && cluster=$(bin/oncesig manifest verify --manifest "$top/share/manifest.toml")
	setpriv --reuid "$(user "$who")" --regid "$(id -g "$(user "$who")")" --clear-groups \
		env -i -C "$top/$who/home" PATH="$top/bin:/usr/local/bin:/usr/bin:/bin" \
		N="$n" ADDRESSES="$addresses" SHARE="$top/share" ETC="$(etc "$who")" DATA="$(data "$who")" POOL=20000 ONCESIG_TIMEOUT=1m \
		ADMIN="127.0.0.1:$((port + 10 + n))" API_HOST=localhost API_PORT="$port" CLUSTER="$cluster" "${more[@]}" \
		sh -eu -c "umask 022; $2" </dev/null
}

# people_of BLOCK sets people to those whom its first line names.
people_of() {
	local role=${1%%$'\n'*}
	case $role in
	"# Each operator") people=("${operators[@]}") ;;
	"# The assembler") people=(assembler) ;;
	"# The coordinator's owner") people=(coordinator) ;;
	"# The client") people=(client) ;;
	*) succession_people "$role" || { echo "a block does not say who runs it: $role" && return 1; } ;;
	esac
}

run_block() {
	local people who
	people_of "$1"
	for who in "${people[@]}"; do
		as "$who" "$1" >"$top/output" 2>&1 && continue
		printf 'FAILED as %s:\n%s\n' "$who" "$1"
		cat "$top/output"
		return 1
	done
	printf '%s\n' "$1"
	sed 's/^/    /' "$top/output"
}

# blocks LANGUAGE PAGE HEADING prints the code blocks below that heading, each ended by a zero byte.
blocks() {
	awk -v fence='```'"$1" -v heading="$3" '
		/^```/ { if (on) printf "%c", 0; on = within && $0 == fence; code = !code; next }
		!code && /^#+ / { if ($0 == heading) within = length($1); else if (length($1) <= within) within = 0 }
		on' "$2"
}

while IFS= read -r -d '' block; do
	run_block "$block"
done < <(blocks sh docs/operate/install.md '## Setting up a cluster' && blocks sh docs/operate/access.md '# Clients, groups and policy')

# The guide must have ended in a signature, with no secret in the shared folder
# and no admin key on a host.
openssl pkeyutl -verify -pubin -rawin -inkey "$top/client/home/first.pem" \
	-in "$top/client/home/message" -sigfile "$top/client/home/message.sig"
if grep -rlE 'SECRET|PRIVATE KEY' "$top/share" || grep -rl 'admin key' "$top"/*/etc; then
	echo "FAILED: the guide put a secret in the files above"
	exit 1
fi
[ -z "${SYSTEMD:-}" ] || check_units
echo "the guide works"
[ -z "${SUCCESSION:-}" ] || follow_succession
