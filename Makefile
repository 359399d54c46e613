# The experiment adds vector code, which is chosen by CPU at run time.
# `make GOEXPERIMENT= build` gives the portable build.
export GOEXPERIMENT ?= simd
VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo development)
BUILD = CGO_ENABLED=0 go build -trimpath -ldflags '-X keelway.example/oncesig/internal/cli.version=$(VERSION)'

.PHONY: build test lint clean

build:
	$(BUILD) -o bin/ ./cmd/...

test:
	go test ./...

bin/golangci-lint: tools/go.mod
	GOEXPERIMENT= go -C tools build -o ../$@ github.com/golangci/golangci-lint/v2/cmd/golangci-lint

LINT ?= ./...
lint: bin/golangci-lint
	go vet $(LINT)
	bin/golangci-lint run $(LINT)

clean:
	rm -rf bin dist
