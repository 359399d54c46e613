# The part of test/guide.sh that needs systemd, and changes the machine for good.
# Operator 1 uses the guide's example paths, and runs the coordinator on the same host.

user() { echo "oncesig-$$-${1/coordinator/1}"; }
etc() { case $1 in 1 | coordinator) echo /etc/oncesig ;; *) echo "$top/$1/etc" ;; esac }
data() { case $1 in 1) echo /var/lib/oncesig ;; *) echo "$top/$1/data" ;; esac }

# holds WHAT COMMAND... ends the test unless the command succeeds.
holds() {
	"${@:2}" && echo "ok: $1" && return
	echo "FAILED: $1"
	journalctl --no-pager -n 20 -u 'oncesig-*'
	exit 1
}

fails() { ! "$@"; }
property() { systemctl show --value -p "$2" "oncesig-$1"; }
ready() { curl -fs -o /dev/null --retry 90 --retry-delay 1 --retry-all-errors "http://127.0.0.1:$((port + 10 + $1))/readyz"; }
client() { as client ". ./client.env; oncesig $* --timeout 1m"; }
signs() { ready 1 && ready 0 && client sign --key first --in message; }
as_node() { runuser -u oncesig -- /usr/local/bin/oncesig "$@"; }
journal_has() { journalctl --sync && journalctl -u "$1" -o cat | grep "$2"; }
logged() { journal_has oncesig-party "$1"; }

# in_coordinator COMMAND... sees what an intruder in the coordinator would.
in_coordinator() { nsenter --mount --target "$(property coordinator MainPID)" setpriv --reuid oncesig-coordinator --regid oncesig-coordinator --clear-groups "$@"; }

check_units() {
	local who block
	for who in 1 coordinator; do as "$who" 'kill "$(cat node.pid)" && rm node.pid'; done
	while IFS= read -r -d '' block; do
		holds "${block%%$'\n'*}" sh -eu -c "$block"
	done < <(blocks console docs/operate/install.md '## Setting up a cluster')
	holds "systemd finds no fault in the units" test -z "$(systemd-analyze verify /etc/systemd/system/oncesig-*.service 2>&1)"
	systemd-analyze security --no-pager | grep oncesig
	holds "the cluster signs" signs
	holds "doctor passes the party" as_node doctor --timeout 30s --config /etc/oncesig/party.toml
	holds "doctor passes the coordinator" runuser -u oncesig-coordinator -- /usr/local/bin/oncesig doctor --timeout 30s --config /etc/oncesig/coordinator.toml

	holds "the coordinator reads its own secret" in_coordinator test -r /etc/oncesig/coordinator.secret
	holds "but not the party's" fails in_coordinator grep -q root /etc/oncesig/party.secret
	holds "nor its disk" fails in_coordinator ls /var/lib/oncesig/keys
	holds "nor its memory" fails in_coordinator head -c 0 "/proc/$(property party MainPID)/mem"

	holds "the timer is waiting" systemctl is-active oncesig-audit-export.timer
	exports "" /var/lib/oncesig-audit
	holds "the coordinator cannot read the exports" fails in_coordinator ls /var/lib/oncesig-audit

	holds "the operator can still install a policy" as 1 'oncesig policy allow-group payments more && install -m 644 policy.toml "$ETC/" && sleep 3'
	holds "the party takes it up" logged 'reloaded the policy'

	holds "a restart is safe" as 1 '. ./status.env && oncesig status --safe-to-restart --wait 5m --timeout 1m'
	holds "another user cannot drain the party" fails as 1 'oncesig party drain --config "$ETC/party.toml"'
	holds "its own user drains it" as_node party drain --config /etc/oncesig/party.toml
	holds "it restarts" systemctl restart oncesig-party
	holds "it stopped by itself" logged 'party stopped"'
	holds "the cluster signs" signs

	systemctl kill --signal KILL oncesig-party oncesig-coordinator
	sleep 3
	holds "both come back from a crash" signs
	holds "each was restarted once" test "$(property party NRestarts) $(property coordinator NRestarts)" = "1 1"

	install -d -o oncesig /var/backups/oncesig
	holds "a backup is made" as_node backup export --config /etc/oncesig/party.toml /var/backups/oncesig/keys
	holds "an audit is exported" as_node audit export --config /etc/oncesig/party.toml --out /var/backups/oncesig/audit.jsonl
	systemctl stop oncesig-party
	rm -r /var/lib/oncesig/*
	holds "root may not restore files that the party cannot read" fails oncesig backup restore --config /etc/oncesig/party.toml /var/backups/oncesig/keys
	install -m 600 /dev/null /var/lib/oncesig/stray
	holds "doctor finds a file of root's" fails as_node doctor --offline --config /etc/oncesig/party.toml
	rm /var/lib/oncesig/stray
	holds "the party's user restores" as_node backup restore --config /etc/oncesig/party.toml /var/backups/oncesig/keys
	systemctl start oncesig-party
	holds "the cluster signs" signs
	systemctl stop oncesig-party oncesig-coordinator
	holds "both stop cleanly" test "$(property party Result) $(property coordinator Result)" = "success success"
	check_later_units
}

# exports INSTANCE DIRECTORY runs an export unit twice, around a signature.
exports() {
	holds "the audit is exported" systemctl start "oncesig-audit-export$1"
	holds "the cluster signs" signs
	holds "the next export carries on" systemctl start "oncesig-audit-export$1"
	holds "the party heard of it" fails journal_has "oncesig-audit-export$1" 'cannot be told\|keeps these records\|no longer holds'
	holds "the exports verify" oncesig audit verify --manifest /etc/oncesig/manifest.toml "$2"
}

# check_later_units moves party 1 to the units of a second epoch, by the steps of docs/operate/moving-keys.md.
check_later_units() {
	local block
	{ IFS= read -r -d '' block; } < <(blocks console docs/operate/moving-keys.md '## Succession')
	install -d /etc/oncesig-2
	cp -p /etc/oncesig/{party.secret,party.toml,policy.toml,manifest.toml} /etc/oncesig-2/
	sed -i -E 's,/(etc|lib)/oncesig,&-2,' /etc/oncesig-2/party.toml
	holds "${block%%$'\n'*}" env NEW=2 sh -eu -c "$block"
	holds "systemd finds no fault in them" test -z "$(systemd-analyze verify oncesig-party@2.service oncesig-audit-export@2.timer 2>&1)"
	systemctl start oncesig-coordinator
	holds "the cluster signs" signs
	holds "doctor passes that party" runuser -u oncesig-2 -- oncesig doctor --timeout 30s --config /etc/oncesig-2/party.toml
	exports @2 /var/lib/oncesig-audit-2
	holds "the first epoch's user cannot read its secret" fails runuser -u oncesig -- cat /etc/oncesig-2/party.secret
	holds "nor its disk" fails runuser -u oncesig -- ls /var/lib/oncesig-2
	systemctl disable --now oncesig-party oncesig-audit-export.timer oncesig-party@2 oncesig-audit-export@2.timer oncesig-coordinator
	holds "it stops cleanly" test "$(property party@2 Result)" = success
}
