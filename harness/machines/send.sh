#!/usr/bin/env bash
# Runs one generator of "bin/bench flood" from a copy of the harness, and keeps its trace and output.
set -euo pipefail
if (($# < 6)); then
  echo "Usage: send.sh HARNESS KEYS URLS GENERATOR STATE RESULT [OPTION...]" >&2
  exit 2
fi
harness=$1 keys=$2 urls=$3 generator=$4 state=$5 result=$6
shift 6
source "$harness/jdk.sh"

"$JAVA_HOME/bin/java" -XX:MaxRAMPercentage=60 -XX:InitialRAMPercentage=20 -XX:MaxGCPauseMillis=20 \
  --enable-native-access=ALL-UNNAMED -cp "$harness/classes:$harness/lib/*" \
  io.ringstream.harness.bench.Bench flood --urls "$urls" --ca "$keys/ca.pem" \
  --token "$(cat "$keys/admin-token")" --generator "$generator" --log "$state" \
  --trace "$result.tsv" --analysts 12 "$@" 2>&1 | tee "$result.txt"
