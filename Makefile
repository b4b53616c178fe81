GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := bin/$(GOLANGCI_LINT_VERSION)/golangci-lint
# The S3 server of the archive's tests and of the simulator, which also finds it beside bin/fieldcam.
VERSITYGW_VERSION := v1.12.0
# The other S3 servers, for release-check.
S3_SERVERS := bin/s3-servers
export PATH := $(abspath bin):$(abspath $(S3_SERVERS))/bin:$(PATH)

# The tests of these packages start whole clusters.
CLUSTER_PACKAGES := ./internal/cluster ./internal/sim ./internal/sim/localcluster ./test/...
# Each of these simulations has one goroutine, so the race detector would only slow it down.
SIMULATION_PACKAGES := ./internal/sim/bondlab ./internal/sim/deterministic
UNIT_PACKAGES = $(filter-out $(shell go list $(CLUSTER_PACKAGES) $(SIMULATION_PACKAGES)),$(shell go list ./...))
# Each package or file of tests that starts clusters gets at least three cores, or the whole machine.
CLUSTER_JOBS := $(shell cores=$$(nproc); echo $$((cores >= 16 ? 4 : cores >= 6 ? 2 : 1)))
# All of those packages together run one cluster per core.
CLUSTERS_PER_JOB := $(shell echo $$(($$(nproc) / $(CLUSTER_JOBS))))

.PHONY: build test lint test-go test-unit test-simulation test-cluster test-browser known-issues dist release-check

build:
	CGO_ENABLED=0 go build -buildvcs=auto -o bin/fieldcam ./cmd/fieldcam

test: lint test-go test-browser

lint: $(GOLANGCI_LINT) node_modules/.package-lock.json
	$(GOLANGCI_LINT) run --build-tags release,knownissues ./...
	GOOS=windows go vet ./cmd/fieldcam
	npm run lint
	npm run typecheck

test-go: test-unit test-simulation test-cluster

# By default, Go runs one package per core and one test per core in each. On a large machine that starves the
# tests' meshes for longer than their failure detector allows.
test-unit: bin/versitygw
	.ci/install-packages
	@go test -race -p $$((2 * $(CLUSTER_JOBS))) -parallel $$((1 + $(CLUSTER_JOBS))) $(UNIT_PACKAGES)

test-simulation:
	go test $(SIMULATION_PACKAGES)

# Results are not cached, because the cache does not track the sources of the binary that the tests start.
test-cluster: bin/versitygw
	.ci/install-packages
	go test -race -p $(CLUSTER_JOBS) -parallel $(CLUSTERS_PER_JOB) -count 1 $(CLUSTER_PACKAGES)

test-browser: bin/versitygw node_modules/.package-lock.json
	go build -buildvcs=false -o bin/test/ ./cmd/fieldcam ./test/browser/testcluster
	TEST_JOBS=$(CLUSTER_JOBS) npm test

known-issues: bin/versitygw
	.ci/install-packages
	test/knownissues/run

dist:
	packaging/build.sh

release-check: dist bin/versitygw $(S3_SERVERS)/bin/weed node_modules/.package-lock.json
	packaging/check.sh
	npm run test:firefox

$(GOLANGCI_LINT):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

bin/versitygw:
	GOBIN=$(abspath $(@D)) go install github.com/versity/versitygw/cmd/versitygw@$(VERSITYGW_VERSION)

$(S3_SERVERS)/bin/weed:
	micromamba create --yes --quiet --prefix $(abspath $(S3_SERVERS)) --override-channels --channel conda-forge seaweedfs=4.18 garage=2.2.0

node_modules/.package-lock.json: package-lock.json
	.ci/install-packages
	npm ci --no-audit --no-fund
