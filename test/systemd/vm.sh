#!/usr/bin/env bash
# Boots Debian 12 under qemu, with no network, and there follows the guide to the end:
# party 1 and a gateway run under the units in deploy/.
# Usage: test/systemd/vm.sh [ROOT], as root after make build. It needs debootstrap,
# qemu-system-x86 and e2fsprogs. ROOT holds the Debian system, and is made if missing.
set -euo pipefail
cd "$(dirname "$0")/../.."
root=${1:-out/debian}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

[ -e "$root/vmlinuz" ] || debootstrap --variant=minbase \
	--include=systemd,systemd-sysv,udev,dbus,kmod,linux-image-cloud-amd64,curl,openssl,jq,haproxy,iproute2,postgresql bookworm "$root"
rm -rf "$root/opt/oncesig"
mkdir -p "$root/opt/oncesig"
cp -R --parents bin/oncesig docs deploy test/guide.sh test/systemd "$root/opt/oncesig"
install bin/oncesig "$root/usr/local/bin/"
touch "$root/etc/hosts"
systemctl --root "$root" mask haproxy postgresql # the guide starts its own
cat >"$root/etc/systemd/system/guide.service" <<END
[Unit]
Requires=multi-user.target
After=multi-user.target
SuccessAction=poweroff-immediate
FailureAction=poweroff-immediate
[Service]
Type=oneshot
Environment=SYSTEMD=1
ExecStart=/opt/oncesig/test/guide.sh
StandardOutput=file:/dev/ttyS1
END
mkfs.ext4 -q -d "$root" "$work/disk" 3G

# Isolating the kernel's page tables would have the emulator drop its own at every system call.
timeout 30m qemu-system-x86_64 -accel tcg -cpu Westmere -smp 4 -m 3G -nic none -display none -no-reboot \
	-kernel "$root/vmlinuz" -initrd "$root/initrd.img" -drive "file=$work/disk,format=raw,if=virtio,cache=unsafe" \
	-append 'root=/dev/vda rw console=ttyS0 panic=-1 mitigations=off systemd.unit=guide.service' \
	-serial "file:$work/boot" -serial stdio </dev/null | tee "$work/output"
grep -q '^the guide works' "$work/output" || { tail -n 30 "$work/boot" && exit 1; }
