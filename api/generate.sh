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

./protos.sh "$work/proto"
PATH="$work/bin:$PATH" buf generate "$work/proto" --path "$work/proto/oncesig" --template buf.gen.yaml
