#!/bin/sh
# Regenerates the Go code and openapi.yaml from the schema.
set -eu
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

GOEXPERIMENT= go -C ../tools build -o "$work/bin/" \
	github.com/bufbuild/buf/cmd/buf \
	google.golang.org/protobuf/cmd/protoc-gen-go \
	google.golang.org/grpc/cmd/protoc-gen-go-grpc \
	./protoc-gen-openapi

# The schema imports Google's HTTP annotations. This module has their source.
annotations=$(cd "$work" && go mod download -json github.com/grpc-ecosystem/grpc-gateway@v1.16.0 | sed -n 's/.*"Dir": "\(.*\)",/\1/p')
mkdir -p "$work/proto/google/api"
cp "$annotations"/third_party/googleapis/google/api/annotations.proto "$annotations"/third_party/googleapis/google/api/http.proto "$work/proto/google/api"
cp -R oncesig "$work/proto"

PATH="$work/bin:$PATH" buf generate "$work/proto" --path "$work/proto/oncesig" --template buf.gen.yaml
