#!/usr/bin/env bash
# One hard search on one node and on 16, each pinned to a core of its own, from upload to verdict,
# for three seeds. To save time the three single nodes run side by side, on cores far apart. Needs
# Linux and 16 free cores.
#
#   bench/spread.sh [CUTS]        `possibly`, on a run whose hot region has 90% of the cuts
#   bench/spread.sh definitely    a wall across the middle of 214 million cuts
set -euo pipefail
cutcheck=$(dirname "$0")/../cutcheck
kind=${1:-50000000000}
ample=1000000000000000
seeds=($RANDOM $RANDOM $RANDOM)
work=$(mktemp -d)
trap 'for c in "$work"/cluster-*; do "$cutcheck" cluster down --dir "$c" &>/dev/null || true; done; rm -rf "$work"' EXIT

# hot NAME SEED and wall NAME SEED write a run, and its question in NAME.question.
hot() {
  "$cutcheck" generate --shape hot --processes 8 --events 2000 --cuts "$kind" --seed "$2" --out "$1" &>/dev/null
  grep -A1 '^\[exact_sum' "$1/suite.toml" >"$1.question"
}

# The sum climbs in steps of 1 or 2, so it can't jump over both 59 and 60.
wall() {
  local process event x
  RANDOM=$2
  mkdir "$1"
  for process in {0..7}; do
    x=0
    for event in {1..10}; do echo "{\"set\":{\"x\":$((x += 1 + RANDOM % 2))}}"; done >"$1/n$process.jsonl"
  done
  printf '[wall]\nquery = "definitely (sum(p.x for p in procs) + 1) // 2 %% 70 == 30"\n' >"$1.question"
}

shape=hot status=never_held
[[ $kind != definitely ]] || shape=wall status=held
for seed in warm-up "${seeds[@]}"; do
  $shape "$work/$seed" "${seed/warm-up/0}"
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
  { cat "$work/$2.question"; echo "budget = $3"; } >"$4.toml"
  curl -sf -T "$4.toml" "$url/suites/$2" >/dev/null
  start=$EPOCHREALTIME
  curl -sf -T "$work/$2.tar" "$url/runs/$2?suite=$2" >/dev/null
  while curl -sf "$url/runs/$2/checks/$2?wait=30" -o "$4.json" && grep -q '"running"' "$4.json"; do :; done
  awk "BEGIN { print $EPOCHREALTIME - $start }" >"$4.seconds"
}

for index in 0 1 2; do
  port=$((21000 + 100 * index))
  up $port 1 $((6 * index))
  search $port "${seeds[index]}" $ample "$work/one-${seeds[index]}" &
done
wait
up 21600 16 0
for seed in "${seeds[@]}"; do
  search 21600 "$seed" $ample "$work/many-$seed"
done

python3 - "$work" $status "${seeds[@]}" <<'END'
import json, sys
for seed in sys.argv[3:]:
    files = [f"{sys.argv[1]}/{size}-{seed}" for size in ("one", "many")]
    verdicts = [json.load(open(f"{file}.json"))["verdicts"][0] | {"stats": None} for file in files]
    assert verdicts[0] == verdicts[1] and verdicts[0]["status"] == sys.argv[2], verdicts
    one, many = (float(open(f"{file}.seconds").read()) for file in files)
    print(f"seed {seed}: 1 node {one:.1f} s, 16 nodes {many:.2f} s, speed-up {one / many:.1f}")
END
