#!/usr/bin/env bash
# Runs quarter-county with the nodes confined to too few CPUs for 20 s of the measured time.
# Usage: scenarios/overload.sh FIELDCAM_BINARY NODE_CPU_COUNT [SIM_FLAG...]
# SCENARIO may name another scenario, which must measure for at least 25 s.
set -euo pipefail
binary=$1 cpu_count=$2
other_cpus=$cpu_count-$(($(nproc) - 1))
output=$(mktemp)
trap 'rm "$output"' EXIT
taskset -c "$other_cpus" "$binary" sim "${SCENARIO:-$(dirname "$0")/quarter-county.json}" "${@:3}" &> >(tee "$output") &
simulator=$!

set_node_cpus() {
  for node in $(pgrep -P "$simulator"); do taskset -a -p -c "$1" "$node" >/dev/null; done
}
until grep -q '^measuring 5/' "$output"; do
  kill -0 "$simulator"
  sleep 0.1
done
set_node_cpus "0-$((cpu_count - 1))"
sleep 20
set_node_cpus "$other_cpus"
wait "$simulator"
