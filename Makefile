GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := bin/$(GOLANGCI_LINT_VERSION)/golangci-lint

.PHONY: build test lint test-go test-browser dist release-check

build:
	CGO_ENABLED=0 go build -o bin/fieldcam ./cmd/fieldcam

test: lint test-go test-browser

lint: $(GOLANGCI_LINT) node_modules/.package-lock.json
	$(GOLANGCI_LINT) run --build-tags release ./...
	npm run lint
	npm run typecheck

# Packages run one at a time, because several of them start whole clusters. The deterministic
# simulation runs again without the race detector, with hundreds of seeds.
test-go:
	.ci/install-packages
	go test -race -p 1 ./...
	go test ./internal/sim/deterministic

test-browser: node_modules/.package-lock.json
	npm test

dist:
	packaging/build.sh

release-check: dist
	packaging/check.sh

$(GOLANGCI_LINT):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

node_modules/.package-lock.json: package-lock.json
	.ci/install-packages
	npm ci --no-audit --no-fund
