GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := $(CURDIR)/bin/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint
# Each tool with its own go.mod keeps its dependencies out of the product's.
TOOLS := $(patsubst %/go.mod,%,$(wildcard tools/*/go.mod))
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty)
PLATFORMS ?= linux-amd64 linux-arm64 darwin-arm64
# For the product's tests. CI sets it to -race.
TESTFLAGS ?=
# A regular expression that chooses among the jobs of `make test`, and further targets to run beside them.
ONLY ?=
CHECKS ?=
# The share of each core to take from the tests, as a busy host does, and how long in all to wait for a calm one.
STEAL ?= 0
PATIENCE ?= 30m

.PHONY: build audit model alerts test test-go test-web test-build test-programs browsers linter lint lint-go lint-web lint-python cross release clean

build:
	CGO_ENABLED=0 go build -buildvcs=auto -o bin/brightrelay ./cmd/brightrelay

# See docs/testing.md. The race detector would sleep for a second after each package.
RUNTESTS = PATH="$(CURDIR)/bin:$$PATH" BRIGHTRELAY_TEST_BIN="$(CURDIR)/bin/test" GORACE=atexit_sleep_ms=0 MAKEFLAGS= \
	bin/test/runtests -testflags '$(TESTFLAGS)' -steal $(STEAL) -patience $(PATIENCE)

test: test-build browsers web/node_modules
	$(RUNTESTS) -only '$(ONLY)' $(CHECKS)

test-go: test-build
	$(RUNTESTS) -only '^go '

test-web: test-programs browsers web/node_modules
	$(RUNTESTS) -only '^node '

# Compiles once, on all cores, what each lane would otherwise compile for itself.
test-build: test-programs bin/etcd
	go list -export -deps -test $(filter -race,$(TESTFLAGS)) ./... >/dev/null

test-programs:
	go build -o bin/test/ ./cmd/brightrelay ./web/test/rig ./tools/runtests

# For the tests of an external store. It shares most of its code with the programs.
bin/etcd: go.mod | test-programs
	go build -o $@ go.etcd.io/etcd/server/v3

browsers:
	@tools/install-browsers

web/node_modules: web/package-lock.json
	@command -v npm >/dev/null || { echo "Install Node.js 20 or later, with npm." >&2; exit 1; }
	cd web && npm ci --no-audit --no-fund
	touch $@

# Checks the promises from outside: see tools/audit/README.md.
SEED ?= 1
ROUNDS ?= 10
audit: build
	go -C tools/audit build -o $(CURDIR)/bin/audit .
	bin/audit --seed $(SEED) --rounds $(ROUNDS) $(AUDITFLAGS)

# Searches the model of ownership: see tools/model/README.md.
model:
	tools/model/check

# Plays the example alerts in Prometheus's own engine.
alerts:
	promtool test rules deploy/alerts_test.yaml

lint: lint-go lint-web lint-python

lint-go: $(GOLANGCI_LINT)
	set -e; for module in . $(TOOLS); do (cd $$module; $(GOLANGCI_LINT) run ./...); done

lint-web: web/node_modules
	cd web && npm run check
	PATH="$(CURDIR)/web/node_modules/.bin:$$PATH"; set -e; for folder in tools/viewer examples/tutoring; do (cd $$folder; eslint .; tsc -p .); done

lint-python:
	/usr/bin/python3 -m flake8 --max-line-length 120 examples/assistant
	/usr/bin/python3 -m mypy --strict --cache-dir /dev/null examples/assistant

linter: $(GOLANGCI_LINT)

$(GOLANGCI_LINT):
	GOBIN=$(@D) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

cross:
	CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 go build -o /dev/null ./cmd/brightrelay

release: $(PLATFORMS:%=dist/brightrelay-$(VERSION)-%.tar.gz)

.PHONY: always
dist/brightrelay-$(VERSION)-%.tar.gz: always
	rm -rf $(@:.tar.gz=) && mkdir -p $(@:.tar.gz=)
	CGO_ENABLED=0 GOOS=$(word 1,$(subst -, ,$*)) GOARCH=$(word 2,$(subst -, ,$*)) \
		go build -buildvcs=auto -trimpath -ldflags '-s -w' -o $(@:.tar.gz=)/brightrelay ./cmd/brightrelay
	git archive HEAD | tar -x -C $(@:.tar.gz=)
	tar -C dist -czf $@ $(notdir $(@:.tar.gz=))
	rm -rf $(@:.tar.gz=)

clean:
	rm -rf bin dist web/node_modules
