#!/usr/bin/env bash
# Usage: scripts/many-coordinators.sh COORDINATORS SCALE [ONCESIG]
#
# Times the start of one cell with so many coordinators, and sends SCALE times the peak through them.
# Unlike `oncesig-harness run --coordinators`, it puts nothing between the nodes. It needs curl and jq,
# loopback ports from 9000 up, and 200 MiB for each coordinator.
set -euo pipefail

root=$(dirname "$0")/..
harness=$root/bin/oncesig-harness
workload=$root/workloads/speed/many-coordinators.json
hosts() { seq "$1" | sed 's/.*/127.0.0.1/' | paste -sd,; }

dir=$(mktemp -d)
fleet=$dir/fleet
"$harness" prepare "$fleet" "$workload" --no-capture --parties "$(hosts 7)" --coordinators "$(hosts "$1")"
# By default each would size itself for the whole machine.
sed -i '1i cores = 1\nmemory = "192 MiB"' "$fleet"/127.0.0.1/c[0-9]*.toml

SECONDS=0
"$harness" tap "$fleet" --host 127.0.0.1 --start-nodes --oncesig "${3:-$root/bin/oncesig}" &
tap=$!
trap 'kill "$tap"; wait; rm -rf "$dir"' EXIT
for admin in $(jq -r '.hosts[].nodes[].admin' "$fleet/fleet.json"); do
	curl --silent --fail --output /dev/null --retry 300 --retry-delay 1 --retry-connrefused "http://$admin/readyz"
done
echo "started  $1 coordinators in $SECONDS s"

"$harness" ready "$fleet" "$workload"
# Until every lane is leased, which takes 0.4 s for each coordinator, the parties make extra nonces.
while ((SECONDS < $1 * 2 / 5 + 3)); do sleep 1; done
"$harness" drive "$fleet" "$workload" --scale "$2" --connections 1
"$harness" merge "$fleet" "$workload"
