#!/usr/bin/env bash
# Starts one node and its recorder in the background, on a machine that is held to 2 GiB.
set -euo pipefail
if (($# != 5)); then
  echo "Usage: start-node.sh PRODUCT KEYS ID URL RESULTS" >&2
  exit 2
fi
product=$1 keys=$2 id=$3 url=$4 results=$5

# Without swap, a file in memory takes that memory from the page cache too.
spare_kib=$(awk '/^MemTotal/ { print $2 - 2 * 1024 * 1024 }' /proc/meminfo)
if ((spare_kib > 0)); then fallocate -l "${spare_kib}KiB" /dev/shm/ringstream-ballast; fi

mkdir -p "$results"
"$product/bin/ringstream" node --config "$keys/node-$id/node.conf" >>"$results/node.log" 2>&1 &
python3 "$(dirname "$0")/record.py" --pid $! --id "$id" --url "$url" --ca "$keys/ca.pem" \
  --token "$(cat "$keys/admin-token")" >>"$results/record.jsonl" 2>>"$results/record.log" &
