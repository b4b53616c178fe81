#!/usr/bin/env bash
# Runs a scenario on three nodes whose outgoing traffic the kernel shapes, in private network namespaces. It needs root, tc and jq.
# The scenario's node_degrade events are left out. LOG_DIRECTORY, if set, keeps the nodes' logs.
# Usage: scenarios/shaped-ports.sh FIELDCAM_BINARY SCENARIO MBIT_S QUEUE_MS [SIM_LOAD_FLAG...]
set -euo pipefail
if (($$ != 1)); then
  exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
fi
binary=$1 scenario=$2 mbit_s=$3 queue_ms=$4
mount -t tmpfs tmpfs /run
directory=/run/fieldcam
mkdir -p "$directory" "${LOG_DIRECTORY:=$directory}"
export HOME=$directory XDG_CONFIG_HOME=$directory
ip link set lo up
ip link add name switch type bridge
ip address add 10.0.0.254/24 dev switch
ip link set switch up

for index in 1 2 3; do
  name=node$index
  ip netns add "$name"
  ip link add name "$name" type veth peer name port netns "$name"
  ip link set "$name" master switch up
  ip -n "$name" link set lo up
  ip -n "$name" address add "10.0.0.$index/24" dev port
  ip -n "$name" link set port up
  tc -n "$name" qdisc add dev port root tbf rate "${mbit_s}mbit" burst 32k latency "${queue_ms}ms"
  printf 'name: %s\nhost: 10.0.0.%d\nstate_directory: %s\nmemory_mib: 4096\n' "$name" "$index" "$directory/$name" >"$directory/$name.yaml"
  if ((index == 1)); then
    token=$(ip netns exec "$name" "$binary" cluster init --config "$directory/$name.yaml" | grep -oP 'cluster join \K\S+')
  else
    ip netns exec "$name" "$binary" cluster join "$token" --config "$directory/$name.yaml" >/dev/null
  fi
  ip netns exec "$name" "$binary" node --config "$directory/$name.yaml" &>"$LOG_DIRECTORY/$name.log" &
  until curl -ksf -o /dev/null "https://10.0.0.$index:8443/readyz"; do
    kill -0 $!
    sleep 0.1
  done
done

jq '.events |= map(select(.type != "node_degrade"))' "$scenario" >"$directory/scenario.json"
"$binary" sim load "$directory/scenario.json" "${@:5}"
