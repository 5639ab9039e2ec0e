#!/usr/bin/env bash
# Cold checks of full-size runs, each on a core of its own. It needs 32 cores, and the reference tools in ../shared.
#   cold-checks.sh make WORK SEED     makes the runs
#   cold-checks.sh time WORK TOOL     one turn of one version. It also counts the answers that differ from the first turn's
set -euo pipefail
root=$(cd "$(dirname "$0")/../../.." && pwd) work=$2

system() {
  python3 "$root/bench/systems/$1.py" "$work/runs/$1$2" --seed "${@:3}" >/dev/null
  zstd -q --rm "$work/runs/$1$2"/*.jsonl
}

sluice() {
  "$work/sluice" --seed "$2" --events 2000000 --procs 0 --bugs "$3" --out "$work/runs/sluice$1" >/dev/null
  cp "$root/../shared/sluice/suite.toml" "$work/runs/sluice$1"
}

if [[ $1 == make ]]; then
  mkdir -p "$work/runs" "$work/first"
  g++ -O2 -std=c++17 -o "$work/sluice" "$root/../shared/sluice/sluice.cpp"
  sluice '' "$3" '' &
  sluice -bugs $(($3 + 1)) no_fsync,permit_timeout,handoff_replay,publish_early &
  for name in exchange edge_cache telecom_charging; do
    system $name -bugs $(($3 + 1)) --bugs $(cd "$root/bench/systems" && python3 -B -c "import $name; print(*$name.BUGS)") &
  done
  for name in exchange edge_cache telecom_charging ride_hailing fulfilment stream_processor block_store message_queue quorum_store; do
    system $name '' "$3" &
  done
  python3 "$root/../shared/payments/payments.py" generate --seed "$3" --processes 512 --events 2000000 --out "$work/runs/payments" &
  wait
  ls "$work/runs"
  exit
fi

reports=$(mktemp -d) core=0
for run in "$work"/runs/*; do
  echo "${run##*/} $(taskset -c $core python3 "$root/bench/decided.py" "$run" --tool "$3" --reports "$reports" 2>&1 |
    sed -nE 's/^(.) of 1 fully decided; CPU a run ([0-9.]+) s.*/\2 s, decided \1/p; /WRONG/p')" &
  core=$((core + 2))
done | sort
cp -n "$reports"/* "$work/first"
python3 - "$work/first" "$reports" <<'END'
import json, pathlib, sys
def answers(folder):
    return {(file.stem, it["name"]): (it["status"], it.get("value"), it.get("certified"))
            for file in pathlib.Path(folder).iterdir() for it in json.loads(file.read_text())["verdicts"]}
first, now = map(answers, sys.argv[1:])
print(len(first), "answers; these differ:", {key: (first[key], now.get(key)) for key in first if first[key] != now.get(key)})
print("not confirmed in full:", [key for key in now if now[key][2] != "confirmed in full"])
END
