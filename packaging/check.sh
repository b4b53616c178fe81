#!/usr/bin/env bash
# Tests what build.sh left in dist/, and follows docs/deployment.md with the package. The test makes
# its own network and mount namespaces, which needs root.
set -euo pipefail
cd "$(dirname "$0")/.."

(cd dist && sha256sum --quiet --check SHA256SUMS)
go test -tags release -count=1 -timeout 20m ./test/upgrade
go test -tags release -count=1 -timeout 30m -run Thirty ./test/rollout
for server in weed garage; do
  FIELDCAM_TEST_S3_SERVER=$server go test -count=1 ./internal/archive/bucket
  FIELDCAM_TEST_S3_SERVER=$server go test -count=1 -run '^TestArchive$' ./test/api
done
run_tests() { go test -tags release -count=1 -timeout 20m "$@" ./test/deployment; }
run_tests -skip TestDeploymentGuide
as_root=()
((EUID == 0)) || as_root=(-exec sudo)
run_tests "${as_root[@]}" -run TestDeploymentGuide
