#!/bin/sh
# Puts a node whose files are in /etc/oncesig under systemd. Run it as root, and again at any time.
#
#   install.sh party [EPOCH]    a party, with timers for its audit exports and backups
#   install.sh coordinator      a coordinator or gateway
#   install.sh retire [EPOCH]   stop a party for good and destroy its secret, once it says that it is retired
#
# With EPOCH, the files are in /etc/oncesig-EPOCH, and the user is oncesig-EPOCH.
set -eu
here=$(dirname "$0")
epoch=${2:-}
at=${epoch:+@$epoch}
user=oncesig${epoch:+-$epoch}
etc=/etc/$user
units="oncesig-party$at oncesig-audit-export$at.timer oncesig-backup$at.timer"

add_user() {
	id "$user" >/dev/null 2>&1 || useradd --system --no-create-home --shell /usr/sbin/nologin "$user"
	chmod a+rX "$etc" "$etc/manifest.toml"
}

# put_units FILE... replaces only units that are as this script left them. Their last lines hold their checksums.
put_units() {
	for supplied; do
		unit=/etc/systemd/system/${supplied##*/}
		if [ -e "$unit" ] && ! cmp -s "$supplied" "$unit" && [ "$(tail -n 1 "$unit")" != "$(sed '$d' "$unit" | seal)" ]; then
			echo "$unit has been edited, or is from before 0.9.0. Put any edits in a drop-in, with systemctl edit, and delete it. No unit has changed." >&2
			exit 1
		fi
	done
	for supplied; do
		install -m 644 "$supplied" /etc/systemd/system/
		seal <"$supplied" >>"/etc/systemd/system/${supplied##*/}"
	done
}
seal() { echo "# Change this with a drop-in. As installed: $(cksum)"; }

case $#:${1:-}:$epoch in
*:*:*[!0-9]*)
	echo "an epoch is a number" >&2
	exit 2
	;;
[12]:party:*)
	add_user
	chmod a+r "$etc/party.toml" "$etc/policy.toml"
	chown "$user:" "$etc/party.secret"
	# The unit does not let the party move this mark itself.
	if [ -e "$etc/party.secret.first-start" ]; then
		install -d -m 700 -o "$user" -g "$user" "/var/lib/$user"
		mv "$etc/party.secret.first-start" "/var/lib/$user/first-start"
		chown "$user:" "/var/lib/$user/first-start"
	fi
	# One that exists may be remote storage, with an owner and a mode of its own.
	for exports in "/var/lib/oncesig-audit${epoch:+-$epoch}" "/var/lib/oncesig-backup${epoch:+-$epoch}"; do
		[ -e "$exports" ] || install -d -m 700 -o "$user" -g "$user" "$exports"
	done
	put_units "$here/oncesig-party${epoch:+@}".* "$here/oncesig-audit-export${epoch:+@}".* "$here/oncesig-backup${epoch:+@}".*
	;;
1:coordinator:)
	user=oncesig-coordinator
	units=$user
	add_user
	# Its configuration may have jobs.id, so only its owner and the coordinator may read it.
	chgrp "$user" "$etc/coordinator.toml"
	chmod 640 "$etc/coordinator.toml"
	find "$etc" -maxdepth 1 -name '*.crt' -exec chmod a+r {} +
	find "$etc" -maxdepth 1 -type f \( -name '*.secret' -o -name '*.tokens' -o -name '*.key' -o -name pgpass \) \
		! -name party.secret ! -name admin.key -exec chown "$user:" {} +
	put_units "$here/$user.service"
	;;
[12]:retire:*)
	admin=$(sed -n "s/^admin *= *[\"']\(.*\)[\"'].*/\1/p" "$etc/party.toml")
	if ! curl -sS --noproxy '*' "http://$admin/readyz" | grep -q 'its epoch is retired, for good'; then
		echo "the party of $etc does not say that it is retired, so nothing is stopped or destroyed" >&2
		exit 1
	fi
	systemctl disable --now $units
	exec shred -u "$etc/party.secret"
	;;
*)
	sed -n '4,6s/^# */usage: /p' "$0" >&2
	exit 2
	;;
esac
systemctl daemon-reload
systemctl enable --now $units
