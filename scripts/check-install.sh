#!/usr/bin/env bash
# Installs oncesig outside the checkout, from the release archive and from a clone
# of the last commit, and has each sign. PORT sets the first port.
set -euo pipefail

repo=$(cd "$(dirname "$0")/.." && pwd)
work=$(mktemp -d)
export ONCESIG_TIMEOUT=1m
trap 'jobs -p | xargs -r kill; wait; rm -rf "$work"' EXIT

signs() {
	local oncesig=$1 dir signature
	dir=$(mktemp -d "$work/run.XXXXXX")
	cd "$dir"
	"$oncesig" --version
	"$oncesig" dev --dir cluster --port "${PORT:-7480}" --keys 1 --pool 20000 &
	until [[ -e cluster/dev.json ]]; do kill -0 $! && sleep 0.1 || exit 1; done
	signature=$("$oncesig" sign --dev cluster --key key-1 --message hello)
	"$oncesig" verify --dev cluster --key key-1 --message hello --signature "$signature"
	kill $! && wait $!
}

platform=$(go env GOOS)-$(go env GOARCH)
make -C "$repo" dist PLATFORMS="$platform"
(cd "$repo/dist" && sha256sum --check SHA256SUMS)
mkdir "$work/release"
tar -xzf "$repo"/dist/oncesig-*-"$platform".tar.gz -C "$work/release" --strip-components 1
signs "$work/release/oncesig"

git clone --quiet "file://$repo" "$work/clone"
make -C "$work/clone" install PREFIX="$work/prefix"
rm -rf "$work/clone"
signs "$work/prefix/bin/oncesig"

# The README's first example, as pasted.
cd "$work/prefix"
sed -n '/^bin\/oncesig dev/,/^kill/p' "$repo/README.md" >example.sh
echo wait >>example.sh
timeout 2m bash -eo pipefail example.sh >printed
grep -q 'Signature Verified Successfully' printed
[[ $(grep '==$' printed | uniq -c | awk '{ print $1 }') == 2 ]]
