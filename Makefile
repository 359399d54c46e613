# The experiment adds vector code, which is chosen by CPU at run time and makes the arithmetic up to
# six times faster. Go leaves it off only because its API may change, so every build here turns it
# on. See journal/curve-backend.md.
# `make GOEXPERIMENT= build` gives the portable build.
export GOEXPERIMENT ?= simd
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo development)
BUILD = CGO_ENABLED=0 go build -trimpath -ldflags '-X keelway.example/oncesig/internal/protocol/status.Version=$(VERSION)'
PREFIX ?= /usr/local
PLATFORMS ?= linux-amd64 linux-arm64
LINT = ./...
BIN = bin

.PHONY: build succession races profile attack bench demo test campaign check check-packages simulate sagas mutants lint generate install pages dist clean

build:
	$(BUILD) -o $(BIN)/ ./cmd/...
	$(BUILD) -tags unprotected -o $(BIN)/oncesig-UNPROTECTED ./cmd/oncesig-unprotected

# Its nodes serve profiles and print tracebacks, which show secrets. Run bin/profile/oncesig-harness with --profile.
profile:
	$(MAKE) build BIN=bin/profile VERSION=$(VERSION)+profile GOFLAGS=-tags=profile

demo: build
	scripts/demo.sh bin/oncesig

# It needs the whole machine for about a quarter of an hour. `make bench BENCH='--rows peak,idle'` runs less.
bench: build
	GOEXPERIMENT= $(BUILD) -o bin/portable/ ./cmd/oncesig
	bin/oncesig-harness bench workloads --portable bin/portable/oncesig $(BENCH)

attack: build
	bin/oncesig-harness attack
	bin/oncesig-harness attack --binding bip445

# It follows docs/operate/install.md, docs/operate/access.md and docs/operate/moving-keys.md under separate users, so it needs root.
succession: build
	SUCCESSION=1 test/guide.sh

# Tests come in three sizes: `make test`, `.ci/run` and `make campaign`. This one leaves out the long
# simulations, and all real clusters but one.
CLUSTERED = ./test/e2e ./test/access ./test/interop ./test/upgrade ./internal/testing/harness/cli
test:
	@go test -short -timeout 30m $(TESTFLAGS) $(filter-out $(shell go list $(CLUSTERED)),$(shell go list ./...))
	go test $(TESTFLAGS) ./test/e2e -run '^TestAnyFourCarryOn$$'

campaign:
	.ci/run -campaign

# The quick checks, for after an edit.
check: lint
	go mod tidy -diff
	go run ./cmd/oncesig-harness mutants --check
	go test ./test/manual ./test/size

# The TypeScript and Python packages. .ci/install has their tools.
PYTHON ?= /usr/bin/python3
check-packages:
	cd packages/typescript && npx tsc --noEmit && npm run lint && node --test test/*.test.js
	ruff check --no-cache --config packages/python/pyproject.toml packages/python examples/python bench/packages test/interop/packages
	cd packages/python && $(PYTHON) -m mypy --cache-dir /dev/null oncesig ../../examples/python ../../bench/packages && $(PYTHON) -B -m pytest -q -p no:cacheprovider

# `make mutants MUTANTS="--rule 8"` runs less, and `MUTANTS=--check` only sees that the breaks still apply.
mutants: build
	bin/oncesig-harness mutants $(MUTANTS)

# Safety workloads must pass on the real build and fail on broken ones. `make races RACES=` runs all, at the peak.
RACES = --scale 0.05 memory-clones racing-draws
races: build
	bin/oncesig-harness races $(RACES)

SEED ?= 1
SEEDS ?= 1000
simulate:
	go run ./internal/testing/sim/cmd/simulate -seed $(SEED) -count $(SEEDS)

# A saga needs a process to itself, so the seeds are dealt out a hundred at a time.
sagas:
	go test -c -o bin/sim.test ./internal/testing/sim
	seq $(SEED) 100 $$(($(SEED) + $(SEEDS) - 1)) | xargs -P $$(nproc) -I{} bin/sim.test -test.run '^TestSagas$$' -test.timeout 0 -first-saga {} -sagas 100 -shrink

bin/golangci-lint: tools/go.mod
	GOEXPERIMENT= go -C tools build -o ../$@ github.com/golangci/golangci-lint/v2/cmd/golangci-lint

lint: bin/golangci-lint
	go vet $(LINT)
	bin/golangci-lint run $(LINT)
	bin/golangci-lint run --build-tags unprotected ./cmd/oncesig-unprotected ./internal/safety/unprotected

generate:
	api/generate.sh
	go generate ./internal/crypto/curve

install:
	$(BUILD) -o $(DESTDIR)$(PREFIX)/bin/ ./cmd/oncesig

# The manual, and everything that it links to.
PAGES = LICENSE README.md CHANGELOG.md CONTRIBUTING.md SECURITY.md docs deploy workloads examples packages $(wildcard api/*.json) api/openapi.yaml api/oncesig/v1/signer.proto
PAGES_DIR = dist/pages
pages:
	mkdir -p $(PAGES_DIR)
	tar -cf - --exclude=node_modules --exclude=dist --exclude=__pycache__ --exclude='.*_cache' $(PAGES) | tar -xf - -C $(PAGES_DIR)

dist:
	rm -rf dist
	set -e; for platform in $(PLATFORMS); do \
		name=oncesig-$(VERSION)-$$platform; \
		GOOS=$${platform%-*} GOARCH=$${platform#*-} $(BUILD) -o dist/$$name/ ./cmd/oncesig; \
		$(MAKE) -s pages PAGES_DIR=dist/$$name; \
		cp api/*.json api/openapi.yaml dist/$$name/; \
		api/protos.sh dist/$$name/proto; \
		tar -C dist --owner=0 --group=0 --sort=name -czf dist/$$name.tar.gz $$name; \
		rm -r dist/$$name; \
	done
	cd dist && sha256sum *.tar.gz > SHA256SUMS

clean:
	rm -rf bin dist
