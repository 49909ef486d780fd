#!/usr/bin/env bash
# Runs bin/bench, with or without one full backup after another to SeaweedFS on this machine.
#   experiments/backups/beside-load.sh with|without [options of bin/bench]
set -euo pipefail
dir=$(mktemp -d)
port=${STORE_PORT:-10900}
trap 'kill -9 $(jobs -p) 2>/dev/null; rm -rf "$dir"' EXIT
export AWS_ENDPOINT_URL=http://127.0.0.1:$port AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=bench

ports=()
for part in s3 master volume filer; do
  ports+=("-$part.port=$((port++))" "-$part.port.grpc=$((port++))")
done
taskset -c "${STORE_CORES:-26-31}" weed -logtostderr=true server -dir="$dir" -ip=127.0.0.1 -ip.bind=127.0.0.1 \
  -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=1024 -volume.max=100 \
  -s3 -s3.port.iceberg=0 "${ports[@]}" >"$dir/store.log" 2>&1 &
curl -sf --retry 60 --retry-delay 1 --retry-all-errors --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 --user bench:bench \
  -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X PUT "$AWS_ENDPOINT_URL/backups"

# Three commands compete, so that the next backup starts as soon as one has ended.
touch "$dir/backups"
[[ $1 == without ]] || for _ in 1 2 3; do
  (sleep "${BACKUPS_FROM:-40}" && while true; do
    taskset -c "${STORE_CORES:-26-31}" bin/ringstream backup --full --to s3://backups --dir "$dir"/cluster/* || true
  done) >>"$dir/backups" 2>/dev/null &
done
mkdir "$dir/cluster"
bin/bench --dir "$dir/cluster" "${@:2}"
echo "$(grep -c uploaded "$dir/backups") backups. $(grep uploaded "$dir/backups" | tail -1)"
