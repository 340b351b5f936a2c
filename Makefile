GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := $(CURDIR)/bin/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint
# Each tool with its own go.mod keeps its dependencies out of the product's.
TOOLS := $(patsubst %/go.mod,%,$(wildcard tools/*/go.mod))
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty)
PLATFORMS ?= linux-amd64 linux-arm64 darwin-arm64
# For the product's tests. CI sets it to -race.
TESTFLAGS ?=

.PHONY: build audit model alerts test test-go test-product test-tools test-web browsers lint lint-go lint-web cross release clean

build:
	CGO_ENABLED=0 go build -buildvcs=auto -o bin/brightrelay ./cmd/brightrelay

# The browsers come last and alone, even with --jobs: some of their tests time an encoder.
test: test-go
	$(MAKE) test-web

test-go: test-product test-tools

# One package at a time: several run whole clusters in real time, and on two
# cores a neighbour's simulation would starve them. Compiling comes first, in parallel.
# Go's cache of results cannot see the binary that those tests build. Vet is part of lint,
# and the race detector would sleep for a second after each package. The simulations
# run apart and without it: it makes them ten times as slow, and sim's own tests cover their threads.
SIMULATIONS := ./internal/cluster/sim ./internal/lab/edgecases ./scenarios
test-product: bin/etcd
	go build $(filter -race,$(TESTFLAGS)) ./...
	PATH="$(CURDIR)/bin:$$PATH" GORACE=atexit_sleep_ms=0 go test -p 1 -count=1 -vet=off $(TESTFLAGS) \
		$(filter-out $(shell go list $(SIMULATIONS)),$(shell go list ./...))
	go test -count=1 -vet=off $(filter-out -race,$(TESTFLAGS)) $(SIMULATIONS)

test-tools:
	set -e; for tool in $(TOOLS); do go -C $$tool test -vet=off ./...; done

# For the tests of an external store.
bin/etcd: go.mod
	go build -o $@ go.etcd.io/etcd/server/v3

test-web: browsers web/node_modules
	cd web && npm test
	node --test tools/viewer/figures.test.js

browsers:
	@tools/install-browsers

web/node_modules: web/package-lock.json
	@command -v npm >/dev/null || { echo "Install Node.js 20 or later, with npm." >&2; exit 1; }
	cd web && npm ci --no-audit --no-fund
	touch $@

# Checks the promises from outside: see docs/audit.md.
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

lint: lint-go lint-web

lint-go: $(GOLANGCI_LINT)
	set -e; for module in . $(TOOLS); do (cd $$module; $(GOLANGCI_LINT) run ./...); done

lint-web: web/node_modules
	cd web && npm run check
	cd tools/viewer && PATH="$(CURDIR)/web/node_modules/.bin:$$PATH" && eslint . && tsc -p .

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
