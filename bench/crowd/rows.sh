#!/bin/sh
# Runs the front door's usual cases. Arguments, such as -memory 512, go to each.
set -eu
go build -o bin/crowd ./bench/crowd
while read -r row; do
	# shellcheck disable=SC2086 # a row is several arguments
	bin/crowd $row "$@" </dev/null
done <<END
-api json
-api json-h2
-api grpc
-api stream
-api sdk -coordinators 3 -conns 5000 -rate 2000
-api sdk -coordinators 3
-api json -conns 2500 -nuisance disabled-key
-api json -conns 2500 -nuisance unknown-keys
-api json -conns 2500 -nuisance half-grpc
-api json -conns 2500 -nuisance half-grpc-keyed
-api json -conns 2500 -nuisance half-http
-api json -conns 2500 -nuisance half-http-keyed
-api json -conns 2500 -nuisance vouch
-api json -conns 2500 -nuisance strangers
-api json -conns 50000
-api grpc -conns 50000
END
