#!/usr/bin/env bash
# One hard search on a run whose hot region has 90% of the cuts: on one node and on 16, each pinned
# to a core of its own, from upload to verdict, for three seeds. To save time the three single nodes
# run side by side, on cores far apart. Needs Linux and 16 free cores.
#
#   bench/spread.sh [CUTS]
set -euo pipefail
cutcheck=$(dirname "$0")/../cutcheck
cuts=${1:-50000000000}
seeds=($RANDOM $RANDOM $RANDOM)
work=$(mktemp -d)
trap 'for c in "$work"/cluster-*; do "$cutcheck" cluster down --dir "$c" &>/dev/null || true; done; rm -rf "$work"' EXIT

for seed in warm-up "${seeds[@]}"; do
  "$cutcheck" generate --shape hot --processes 8 --events 2000 --cuts "$cuts" \
    --seed "${seed/warm-up/0}" --out "$work/$seed" &>/dev/null
  tar -cf "$work/$seed.tar" -C "$work" "$seed"
done

# up PORT NODES FIRST_CORE. A node runs for days, so a first search lets its compiler work.
up() {
  local core=$3 pid
  JAVA_OPTS=-XX:ActiveProcessorCount=1 "$cutcheck" cluster up --nodes "$2" --port "$1" \
    --dir "$work/cluster-$1" -- --cores 1 &>/dev/null
  for pid in $(grep -oP '"pid" *: *\K[0-9]+' "$work/cluster-$1/cluster.json"); do
    taskset -acp $((core++)) "$pid" >/dev/null
  done
  search "$1" warm-up $(($2 * 2000000000)) "$work/warm-up-$1"
}

# search PORT SEED BUDGET OUT leaves the report in OUT.json and the seconds in OUT.seconds.
search() {
  local url=http://127.0.0.1:$1/v1 start
  { grep -A1 '^\[exact_sum' "$work/$2/suite.toml"; echo "budget = $3"; } >"$4.toml"
  curl -sf -T "$4.toml" "$url/suites/$2" >/dev/null
  start=$EPOCHREALTIME
  curl -sf -T "$work/$2.tar" "$url/runs/$2?suite=$2" >/dev/null
  while curl -sf "$url/runs/$2/checks/$2?wait=30" -o "$4.json" && grep -q '"running"' "$4.json"; do :; done
  awk "BEGIN { print $EPOCHREALTIME - $start }" >"$4.seconds"
}

for index in 0 1 2; do
  port=$((21000 + 100 * index))
  up $port 1 $((6 * index))
  search $port "${seeds[index]}" $((100 * cuts)) "$work/one-${seeds[index]}" &
done
wait
up 21600 16 0
for seed in "${seeds[@]}"; do
  search 21600 "$seed" $((100 * cuts)) "$work/many-$seed"
done

python3 - "$work" "${seeds[@]}" <<'END'
import json, sys
for seed in sys.argv[2:]:
    files = [f"{sys.argv[1]}/{size}-{seed}" for size in ("one", "many")]
    verdicts = [json.load(open(f"{file}.json"))["verdicts"][0] | {"stats": None} for file in files]
    assert verdicts[0] == verdicts[1] and verdicts[0]["status"] == "never_held", verdicts
    one, many = (float(open(f"{file}.seconds").read()) for file in files)
    print(f"seed {seed}: 1 node {one:.1f} s, 16 nodes {many:.2f} s, speed-up {one / many:.1f}")
END
