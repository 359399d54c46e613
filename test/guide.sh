#!/usr/bin/env bash
# Follows docs/operate/install.md and then docs/operate/access.md word for word, with an OS user for
# each operator, the assembler and the client, in a network of its own where the example names resolve.
# Usage: test/guide.sh, as root after make build. It needs Debian's postgresql and haproxy.
# With SUCCESSION=1 it goes on to docs/operate/moving-keys.md, and follows it three times.
# With SYSTEMD=1, which is for test/systemd/vm.sh, it uses the units and the machine's own network.
set -euo pipefail
if [ "$(id -u)" != 0 ]; then
	echo "skipped: only root can make users"
	exit 0
fi
[ -n "${SYSTEMD:-}${ISOLATED:-}" ] || ISOLATED=1 exec unshare --net --mount "$0"
cd "$(dirname "$0")/.."

port=21100 pool=20000
top=$(mktemp -d /tmp/oncesig-guide.XXXXXX)
users=()
guests=(assembler client)
gateways=(gateway1 gateway2)
operators=(1 2 3 4 5 6 7)
cluster='' client_id='' new=1
postgres=(/usr/lib/postgresql/*/bin)

# The gateways and the balancer are the client's, and are set up from its working directory.
owner() { case $1 in gateway? | balancer) echo client ;; *) echo "$1" ;; esac }
user() { echo "oncesig-$$-$(owner "$1")"; }
etc() { echo "$top/$1/etc"; }
data() { echo "$top/$1/data"; }
fail() { echo "FAILED: $*" && exit 1; }
under_systemd() { false; }
[ -z "${SYSTEMD:-}" ] || . test/systemd/checks.sh
[ -z "${SUCCESSION:-}" ] || . test/succession.sh

# end_process SIGNAL NAME... stops what was started under those names.
end_process() {
	local name
	for name in "${@:2}"; do kill "-$1" "$(cat "$top/pids/$name")"; done
	for name in "${@:2}"; do await_end "$name"; done
}

await_end() {
	local pid
	pid=$(cat "$top/pids/$1")
	rm "$top/pids/$1"
	timeout 10 tail --pid "$pid" -s 0.05 -f /dev/null || kill -KILL "$pid"
}

finish() {
	local status=$? name
	set +e
	[ "$status" = 0 ] || find "$top" -maxdepth 3 -path '*/home/*.log' -exec tail -n 15 {} +
	end_process TERM $(ls "$top/pids")
	[ ! -e "$top/db/data/postmaster.pid" ] || as_database pg_ctl -s -D data -m immediate stop
	for name in "${users[@]}"; do userdel "$name" || status=1; done
	rm -rf "$top"
	exit "$status"
}
trap finish EXIT
trap 'exit 1' INT TERM

chmod 755 "$top"
install -d -m 1777 "$top/share" "$top/pids"
install -D bin/oncesig "$top/bin/oncesig"
cp -R deploy "$top/"
for who in "${operators[@]}" "${guests[@]}" "${gateways[@]}" balancer; do
	if ! id "$(user "$who")" &>/dev/null; then
		useradd --system --no-create-home --shell /usr/sbin/nologin "$(user "$who")"
		users+=("$(user "$who")")
	fi
	install -d -m 700 -o "$(user "$who")" "$top/$who" "$top/$who/home" "$(etc "$who")" "$(data "$who")"
done
addresses=$(for n in "${operators[@]}"; do echo "127.0.0.1:$((port + n))"; done | paste -sd,)
printf '127.0.0.%s\n' '1 localhost sign.test db.test' '21 gateway1.test' '22 gateway2.test' >"$top/hosts"
mount --bind "$top/hosts" /etc/hosts
ip link set lo up

as_database() { setpriv --reuid nobody --regid nogroup --clear-groups env -i -C "$top/db" PATH="${postgres[0]}:/usr/bin" "$@"; }

# The server is the one thing that the guide takes as given. Only its administrator gets in without a password.
install -d -m 700 -o nobody "$top/db"
as_database initdb --no-sync -U postgres -E UTF8 --locale C -A trust -D data >/dev/null
as_database openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=db.test \
	-addext subjectAltName=DNS:db.test -keyout data/server.key -out data/server.crt 2>/dev/null
printf 'hostssl all %s all %s\n' postgres trust all scram-sha-256 >"$top/db/data/pg_hba.conf"
as_database pg_ctl -s -D data -l log -t 600 -o '-c ssl=on -k ""' start
install -m 644 "$top/db/data/server.crt" "$top/client/home/db.crt"

# as WHO COMMANDS runs them in a fresh shell with the variables of the guide's first step.
as() {
	local who=$1 n=0 g=0 name more=()
	name=$(user "$who")
	case $who in
	[1-7]) n=$who ;;
	newcomer) n=7 ;;
	gateway?) g=${who#gateway} ;;
	balancer) name=root ;;
	esac
	[ -z "${SUCCESSION:-}" ] || read -ra more < <(succession_names "$who" "$n")
	[ "$who" != client ] || more+=(ONCESIG_CLIENT=client.secret ONCESIG_CA=api.crt)
	setpriv --reuid "$name" --regid "$(id -g "$name")" --clear-groups \
		env -i -C "$top/$(owner "$who")/home" PATH="$top/bin:/usr/local/bin:/usr/bin:/usr/sbin:/bin" \
		N="$n" G="$g" ADDRESSES="$addresses" SHARE="$top/share" ETC="$(etc "$who")" DATA="$(data "$who")" POOL="$pool" RELEASE="$top" \
		ADMIN="127.0.0.1:$((port + 10 + n + (g ? 7 + g : 0)))" GATEWAY="gateway$g.test" GATEWAY1=gateway1.test GATEWAY2=gateway2.test \
		BALANCER=sign.test DB=db.test CLUSTER="$cluster" CLIENT="$client_id" ONCESIG_TIMEOUT=1m ONCESIG_MANIFEST=manifest.toml \
		ONCESIG_URL=https://gateway1.test:8443,https://gateway2.test:8443 ONCESIG_CA="$top/share/api.crt" "${more[@]}" \
		sh -eu -c "umask 022; $2" </dev/null
}

# starting WHO COMMANDS is as, and notes any process that they start, as WHO.EPOCH.
starting() { as "$1" "trap '[ -z \"\${!:-}\" ] || echo \$! >$top/pids/$1.$new' EXIT; $2"; }

# people_of BLOCK sets people to those whom its first line names.
people_of() {
	local role=${1%%$'\n'*}
	case $role in
	"# Each operator") people=("${operators[@]}") ;;
	"# The assembler") people=(assembler) ;;
	"# The assembler and the client") people=(assembler client) ;;
	"# The client") people=(client) ;;
	"# The client, for each gateway" | "# Each coordinator's owner") people=("${gateways[@]}") ;;
	"# One coordinator's owner") people=(gateway1) ;;
	"# Root on the balancer's host") people=(balancer) ;;
	*) succession_people "$role" || fail "a block does not say who runs it: $role" ;;
	esac
}

run_block() {
	local people who
	people_of "$1"
	for who in "${people[@]}"; do
		under_systemd "$who" "$1" || starting "$who" "$1" >"$top/output" 2>&1 || fail "as $who:"$'\n'"$1"$'\n'"$(cat "$top/output")"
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

# commands ROLE counts what those blocks of the input have a person type.
commands() { tr '\0' '\n' | awk -v role="^# ($1)\$" '/^# / { on = $0 ~ role; next } on && NF { n += gsub(/&&/, "") + !/(\\|&&)$/ } END { print n }'; }

setup() { blocks sh docs/operate/install.md '## Setting up a cluster'; }
[ "$(setup | sed -z '/--number 3/,$d' | commands 'Each operator')" = 6 ] || fail "an operator does not have the six commands that the guide promises"

while IFS= read -r -d '' block; do
	run_block "$block"
	# These stand in for the calls on which people compare the IDs.
	case $block in
	*"client init"*) client_id=$(awk '/as client/ { print $NF }' "$top/output") ;;
	*"manifest assemble"*) cluster=$(awk '$1 == "cluster" { print $2 }' "$top/output") ;;
	esac
done < <(setup && blocks sh docs/operate/access.md '# Clients, groups and policy')

# The guide must have ended in a job that both gateways know, with no secret in
# the shared folder and no admin key on a host.
for who in "${gateways[@]}"; do
	as client 'curl -fsS --retry 20 --retry-delay 1 --retry-all-errors --cacert api.crt -H "Authorization: Bearer $(cat client.tokens)" \
		https://'"$who"'.test:8443/v1/lookup -d "{\"job\": \"payout-1\"}" | jq -r .signature | base64 -d | cmp - message.sig' || fail "$who lacks the job"
done
openssl pkeyutl -verify -pubin -rawin -inkey "$top/client/home/first.pem" \
	-in "$top/client/home/message" -sigfile "$top/client/home/message.sig"
if grep -rlE 'SECRET|PRIVATE KEY' "$top/share" || grep -rlFf <(cut -d: -f5 "$top"/client/home/{pgpass,client.tokens,jobs.id}) "$top/share" ||
	grep -rl 'admin key' "$top"/*/etc; then
	fail "the guide put a secret in the files above"
fi
! find "$top"/*/{home,etc} -name '*first-start' | grep . || fail "the marks above would let an empty disk found the cluster again"
[ -z "${SYSTEMD:-}" ] || check_units
echo "the guide works"
[ -z "${SUCCESSION:-}" ] || follow_succession
