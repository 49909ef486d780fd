#!/usr/bin/env bash
# Usage: pack.sh FOLDER RESULTS TO. The node needs -Xlog:safepoint:file=FOLDER/safepoint.log:time.
set -u
gzip <"$2/record.jsonl" >"$3/record.jsonl.gz"
gzip <"$1/ping.txt" >"$3/ping.txt.gz"
grep -av '^path' "$1/trail.txt" | gzip >"$3/trail.txt.gz"
grep -a '^path' "$1/trail.txt" | xz >"$3/paths.txt.xz"
sed -E 's/^(\S+) \S+ (\S+).*Total: ([0-9]+).*/\1 \2 \3/' "$1/safepoint.log" | gzip >"$3/safepoint.gz"
