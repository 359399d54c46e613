# The part of test/guide.sh that needs systemd, and changes the machine for good.
# Operator 1 uses the guide's example paths, and the first gateway runs on the same host.

pool=2000 # an emulated machine takes minutes over more
user() { echo "oncesig-$$-$(owner "$1" | sed s/client/1/)"; }
etc() { case $1 in 1 | gateway1) echo /etc/oncesig ;; *) echo "$top/$1/etc" ;; esac }
data() { case $1 in 1) echo /var/lib/oncesig ;; *) echo "$top/$1/data" ;; esac }

# as_root PAGE HEADING WHAT runs the block of that page that installs WHAT.
as_root() {
	local block
	block=$(blocks console "docs/operate/$1" "$2" | grep -z "install.sh\" $3" | tr -d '\0')
	RELEASE=$top NEW=2 sh -eu -c "$block"
}

# under_systemd WHO BLOCK runs a block that starts or checks a node on that host, with the changes that the guide gives.
under_systemd() {
	case $1:$2 in
	1:*"oncesig party --config"*) holds "the party is installed" as_root install.md '## Setting up a cluster' party ;;
	1:*"oncesig doctor"*) holds "doctor passes the party" as_node doctor --wait 5m --timeout 30s --config /etc/oncesig/party.toml ;;
	gateway1:*"oncesig coordinator --config"*)
		holds "the gateway is configured" as gateway1 "${2%%oncesig coordinator --config*}"
		holds "the gateway is installed" as_root install.md '## Setting up a cluster' coordinator
		;;
	*) return 1 ;;
	esac
}

# holds WHAT COMMAND... ends the test unless the command succeeds.
holds() {
	"${@:2}" && echo "ok: $1" && return
	echo "FAILED: $1"
	journalctl --no-pager -n 20 -u 'oncesig-*'
	exit 1
}

fails() { ! "$@"; }
property() { systemctl show --value -p "$2" "oncesig-$1"; }
fired() { until [ "$(property "$1.timer" LastTriggerUSecMonotonic)" != 0 ]; do sleep 1; done && journal_has "oncesig-$1" 'Starting '; }
ready() { curl -fs -o /dev/null --retry 90 --retry-delay 1 --retry-all-errors "http://127.0.0.1:$((port + 10 + $1))/readyz"; }
client() { as client "oncesig $* --timeout 1m"; }
signs() { ready 1 && ready 8 && client sign --key first --in message; }
as_node() { runuser -u oncesig -- /usr/local/bin/oncesig "$@"; }
journal_has() { journalctl --sync && journalctl -u "$1" -o cat | grep "$2"; }
logged() { journal_has oncesig-party "$1"; }

# in_coordinator COMMAND... sees what an intruder in the coordinator would.
in_coordinator() { nsenter --mount --target "$(property coordinator MainPID)" setpriv --reuid oncesig-coordinator --regid oncesig-coordinator --clear-groups "$@"; }

check_units() {
	holds "installing again does no harm" as_root install.md '## Setting up a cluster' party
	holds "a party that is not retired keeps its secret" fails as_root moving-keys.md '## Succession' retire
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
	holds "and the backup's" systemctl is-active oncesig-backup.timer
	exports "" /var/lib/oncesig-audit
	holds "the coordinator cannot read the exports" fails in_coordinator ls /var/lib/oncesig-audit
	holds "nor the backup" fails in_coordinator ls /var/lib/oncesig-backup

	holds "the operator can still install a policy" as 1 'oncesig policy allow-group payments more --install "$ETC" && sleep 3'
	holds "the party takes it up" logged 'reloaded the policy'

	holds "a restart is safe" as 1 'oncesig status --safe-to-restart --wait 5m --timeout 1m'
	holds "another user cannot drain the party" fails as 1 'oncesig party drain --config "$ETC/party.toml"'
	holds "its own user drains it" as_node party drain --config /etc/oncesig/party.toml
	holds "it restarts" systemctl restart oncesig-party
	holds "it stopped by itself" logged 'party stopped"'
	holds "the cluster signs" signs

	systemctl kill --signal KILL oncesig-party oncesig-coordinator
	sleep 3
	holds "both come back from a crash" signs
	holds "each was restarted once" test "$(property party NRestarts) $(property coordinator NRestarts)" = "1 1"

	holds "a timer has started an export" fired audit-export
	holds "and a backup" fired backup
	holds "a backup is made" systemctl start oncesig-backup
	systemctl stop oncesig-party
	rm -r /var/lib/oncesig/*
	holds "root may not restore files that the party cannot read" fails oncesig backup restore --config /etc/oncesig/party.toml /var/lib/oncesig-backup
	install -m 600 /dev/null /var/lib/oncesig/stray
	holds "doctor finds a file of root's" fails as_node doctor --offline --config /etc/oncesig/party.toml
	rm /var/lib/oncesig/stray
	holds "the party's user restores" as_node backup restore --config /etc/oncesig/party.toml /var/lib/oncesig-backup
	systemctl start oncesig-party
	holds "the cluster signs" signs
	systemctl stop oncesig-party oncesig-coordinator
	holds "both stop cleanly" test "$(property party Result) $(property coordinator Result)" = "success success"
	check_later_units
}

# exports INSTANCE DIRECTORY runs an export unit twice, around a signature.
exports() {
	mount -t tmpfs -o "mode=700,uid=$(stat -c %u "$2")" exports "$2"
	holds "the audit is exported" systemctl start "oncesig-audit-export$1"
	holds "the cluster signs" signs
	holds "the next export carries on" systemctl start "oncesig-audit-export$1"
	holds "the party heard of it" fails journal_has "oncesig-audit-export$1" 'cannot be told\|keeps these records\|own device\|no longer holds'
	holds "the exports verify" oncesig audit verify --manifest /etc/oncesig/manifest.toml "$2"
}

# check_later_units moves party 1 to the units of a second epoch, by the steps of docs/operate/moving-keys.md.
check_later_units() {
	install -d /etc/oncesig-2
	cp -p /etc/oncesig/{party.secret,party.toml,policy.toml,manifest.toml} /etc/oncesig-2/
	sed -i -E 's,/(etc|lib)/oncesig,&-2,' /etc/oncesig-2/party.toml
	holds "the party is installed" as_root moving-keys.md '## Succession' party
	holds "systemd finds no fault in them" test -z "$(systemd-analyze verify oncesig-party@2.service oncesig-audit-export@2.timer oncesig-backup@2.timer 2>&1)"
	systemctl start oncesig-coordinator
	holds "the cluster signs" signs
	holds "doctor passes that party" runuser -u oncesig-2 -- oncesig doctor --timeout 30s --config /etc/oncesig-2/party.toml
	exports @2 /var/lib/oncesig-audit-2
	holds "a backup is made" systemctl start oncesig-backup@2
	holds "the first epoch's user cannot read its secret" fails runuser -u oncesig -- cat /etc/oncesig-2/party.secret
	holds "nor its disk" fails runuser -u oncesig -- ls /var/lib/oncesig-2
	systemctl disable --now oncesig-party{,@2} oncesig-{audit-export,backup}{,@2}.timer oncesig-coordinator
	holds "it stops cleanly" test "$(property party@2 Result)" = success
}
