#!/bin/sh
# protos.sh DIR puts the schema and the files that it imports in DIR, for `protoc -I DIR`.
set -eu
mkdir -p "$1/google/api" "$1/oncesig/v1"
cp "$(dirname "$0")/oncesig/v1/signer.proto" "$1/oncesig/v1"

# This module has the source of Google's HTTP annotations, which are under the Apache licence.
module=github.com/grpc-ecosystem/grpc-gateway@v1.16.0
go -C / mod download $module
dir=$(go env GOMODCACHE)/$module
for name in annotations http; do
	install -m 644 "$dir/third_party/googleapis/google/api/$name.proto" "$1/google/api"
done
