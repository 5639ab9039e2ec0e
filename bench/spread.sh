#!/usr/bin/env bash
# One hard search on a run whose hot region has 90% of the cuts: on one node, then on 16, each
# pinned to a core of its own, from upload to verdict. Needs Linux and 17 free cores.
#
#   bench/spread.sh [CUTS [SEED]]
set -euo pipefail
cutcheck=$(dirname "$0")/../cutcheck
cuts=${1:-20000000000}
work=$(mktemp -d)
trap 'for c in "$work"/c*; do "$cutcheck" cluster down --dir "$c" &>/dev/null || true; done; rm -rf "$work"' EXIT

"$cutcheck" generate --shape hot --processes 8 --events 2000 --cuts "$cuts" --seed "${2:-$RANDOM}" \
  --out "$work/run" >/dev/null 2>&1
suite() { { grep -A1 '^\[exact_sum' "$work/run/suite.toml"; echo "budget = $2"; } >"$work/$1.toml"; }
suite whole 1_000_000_000_000_000
cp -r "$work/run" "$work/warm-up"

# Prints the seconds, and leaves the report in $work/N.json.
measure() {
  local nodes=$1 folder=$work/c$1 core=0 pid url start
  JAVA_OPTS="-XX:ActiveProcessorCount=1" "$cutcheck" cluster up --nodes "$nodes" --dir "$folder" \
    --port $((21000 + 100 * nodes)) -- --cores 1 >/dev/null 2>&1
  for pid in $(python3 -c 'import json,sys; [print(n["pid"]) for n in json.load(sys.stdin)["nodes"]]' <"$folder/cluster.json"); do
    taskset -acp $((core++)) "$pid" >/dev/null
  done
  url=http://127.0.0.1:$((21000 + 100 * nodes))
  # A node runs for days, so let the compiler do its work first.
  suite warm-up $((nodes * 1000000000))
  "$cutcheck" submit "$work/warm-up" --server "$url" --suite "$work/warm-up.toml" --wait &>/dev/null || true
  curl -sf -T "$work/whole.toml" "$url/v1/suites/whole" >/dev/null
  tar -cf "$work/run.tar" -C "$work" run
  start=$(date +%s.%N)
  curl -sf -T "$work/run.tar" "$url/v1/runs/run?suite=whole" >/dev/null
  while curl -sf "$url/v1/runs/run/checks/whole?wait=30" -o "$work/$nodes.json" &&
    grep -q '"running"' "$work/$nodes.json"; do :; done
  python3 -c "print(f'{$(date +%s.%N) - $start:.2f}')"
  "$cutcheck" cluster down --dir "$folder" &>/dev/null
}

one=$(measure 1)
many=$(measure 16)
python3 - "$work" "$one" "$many" <<'END'
import json, sys
work, one, many = sys.argv[1], float(sys.argv[2]), float(sys.argv[3])
verdicts = [json.load(open(f"{work}/{nodes}.json"))["verdicts"][0] | {"stats": None} for nodes in (1, 16)]
assert verdicts[0] == verdicts[1] and verdicts[0]["status"] == "never_held", verdicts
print(verdicts[0]["coverage"])
print(f"1 node {one} s, 16 nodes {many} s, speed-up {one / many:.2f}")
END
