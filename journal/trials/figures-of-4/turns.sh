#!/usr/bin/env bash
# turns.sh TURN...: each call takes the next of these turns, on a machine of 32 cores, and prints the next page of all results so far.
# The checkouts ../start (3.1) and ../candidate (4.0) lie side by side, and prepare.py has run.
W=/tmp/w OLD=${OLD:?a checkout of 3.1} NEW=${NEW:?a checkout of 4.0}
B=$NEW/bench LIMIT=650
# Full-size runs under overload would stall the syncs of the other clusters on the one disk.
BULK=$W
(($(df --output=avail /dev/shm | tail -1) > 40000000)) && BULK=/dev/shm
export PYTHONUNBUFFERED=1
ulimit -n "$(ulimit -Hn)"

# on CORES NAME COMMAND...
on() { ((SECONDS < LIMIT)) && timeout -s INT -k 15 $((LIMIT - SECONDS)) taskset -c "$1" "${@:3}" >>"$W/out/$2" 2>&1 || echo "exit $?" >>"$W/out/$2"; }
tidy() { sed -i -E '/^  |^Traceback|^WARNING|suite is stored| has [0-9,]+ runs$|^$/d' "$W/out/$1"; cut -c1-"${2:-260}" "$W/out/$1" | tail -n "${3:-14}"; }

faults() { on "$1" "faults-$1" "$B/faults.py" --dir $W --port "$2" --runs $W/s? --warm 100 --rest 35 --faults "${@:3}"; }
small_overload() { on "$1" small-overload "$B/overload.py" --dir $W --port 30300 --nodes 3 --runs $W/s? --times 2 5; }
full_overload() { on "$1" full-overload "$B/overload.py" --dir $BULK --port 30400 --nodes 3 --runs $W/cp[01] --open 9 --warm 70 --seconds 40 --tidy --times 2 5; }
new_workers() { on "$1" new-workers "$B/overload.py" --dir $W --port 30850 --nodes 3 --runs "$W/$2" --open 12 --warm 25 --new-workers 3; }
backlog() { on "$1" backlog "$B/overload.py" --dir $BULK --port 30500 --nodes 3 --runs $W/cx --backlog 180; }
waits() { on "$1" waits "$B/waits.py" --dir $W --port 30650 --nodes 3 --only idle,night --seconds 70 --small $W/s? --large $W/p[01]; }
light_workers() {
  on "$1" light-workers "$B/faults.py" --dir $W --port 30700 --nodes 3 --cores-a-node 2 --no-tls --light-workers 2000 --rate 300 --warm 80 --rest 40 --runs $W/tiny --faults kill:catalog kill:zookeeper
}
light_nodes() {
  on "$2" light-nodes "$(CUTCHECK_PRINT=jdk "$NEW/cutcheck")/bin/java" -Xmx5g -Dport=30800 -cp "$(CUTCHECK_PRINT=jar "$NEW/cutcheck")" "$B/Thousand.java" \
    "$NEW/cutcheck" "$1" $W/thousand /dev/shm/thousand 1000 night:1650:50:none night:1650:50:catalog night:1650:50:zookeeper
  sed -i -E '/ s: CPU| WARN |^\s|^night|is stored/d' $W/out/light-nodes
  rm -rf $W/thousand /dev/shm/thousand
}
small_cpu() {
  on "$1" "small-cpu-${2##*/}" "$B/farm.py" "$W/farm-${2##*/}" --launcher "$2/cutcheck" --port "$3" --runs 8000 put put submit
  sed -i "s/ms of the nodes' CPU a run/ms/; s/runs a second [0-9.]*, //" "$W/out/small-cpu-${2##*/}"
}
farm() { on "$1" farm "$B/farm.py" $W/farm100 --port 30950 submit gate gate gate delete; }
longer() {
  for run in 0 1 2 3 4; do
    on "$1" generated "$NEW/cutcheck" generate --shape payments --zstd --seed $RANDOM --processes 512 --events $((run == 3 ? 20000000 : 2000000)) --out $W/long$run
  done
  JAVA_OPTS=-Xmx9600m on "$1" longer "$B/submitted.py" --dir $W --port 30980 --nodes 1 $W/long{0,1,2,3,4}
  sed -i -E 's/ decided in.*CPU a run//; s/, [0-9]+ an hour;.*run;//' $W/out/longer
  rm -rf $W/long? $W/out/generated
}
graphs() {
  JAVA_OPTS=-Xmx4g on "$1" "graphs-$1" "$B/graphs.py" "${@:2}"
  sed -i -E '/---|status/d; s/ \| /,/g; s/[|`]//g; s/never_held/N/' "$W/out/graphs-$1"
}
all_graphs() { graphs "$1" ordered transactions & graphs "$2" primary "primary --keys 1" "primary --keys 1000" & graphs "$3" quorum clients_only; wait; }

one() {
  faults 0-6 30100 freeze:{plain,catalog,zookeeper} kill:{plain,catalog,zookeeper} &
  faults 7-13 30200 starve:{plain,catalog,zookeeper} syncs:{follower,catalog,zookeeper} &
  small_overload 14-18 & full_overload 19-22 & backlog 23-27 &
  { small_cpu 28-31 "$NEW" 30900; small_cpu 28-31 "$OLD" 30900; } &
}
two() {
  { light_workers 0-11; light_nodes 0,1,2 3-11; } &
  farm 12-15 & { waits 16-20; new_workers 16-20 p0; } & backlog 21-25 & longer 26-31 &
}
payments() { on "$1" "payments-$1" "$B/cluster.py" --launcher "$3/cutcheck" --dir $W --port "$2" --nodes 6 --secure --seconds 90 --only cpu "${@:4}"; }
list() { local IFS=,; echo "$*"; }
blind() { on "$1" "blind-$3" "$B/submitted.py" --dir $W --port "$2" --nodes 6 "${@:4}"; }
old() {
  LIMIT=370
  case $turn in
    1) all_graphs 0 1 2 & waits 3-7 & ;;
    3) small_cpu 0-3 "$OLD" 30900 & small_cpu 4-7 "$NEW" 30950 & ;;
    5) { new_workers 0-4 cp0; new_workers 0-4 p0; } & longer 5-7 & ;;
  esac
  payments 8-15 30200 "$OLD" $W/p[0-3] &
  for it in 16-23:30400:e 24-31:30600:r; do
    IFS=: read -r cores port kind <<<"$it"
    runs=($W/$kind[01]?)
    blind "$cores" "$port" "$kind" --launcher "$OLD/cutcheck" --suite "$W/$kind-3.1.toml" "$(list $W/${kind}warm?)" "$(list "${runs[@]:turn / 2 % 2 * 6:6}")" &
  done
}
new() {
  LIMIT=450
  payments 0-7 30000 "$NEW" $W/cp[0-3] & payments 8-15 30200 "$NEW" $W/p[0-3] &
  blind 16-23 30400 e --reports $W/reports "$(list $W/ewarm?)" "$(list $W/e[01]?)" &
  blind 24-31 30600 r --reports $W/reports "$(list $W/rwarm?)" "$(list $W/r[01]?)" &
}
page() { :; }

turn=$(($(cat $W/turn 2>/dev/null) + 1))
echo $turn >$W/turn
rm -rf $W/out && mkdir $W/out
ticks() { awk '/^cpu / { print $6, $9 }' /proc/stat; }
read -r waited stolen < <(ticks)
"${!turn}"
wait
read -r waited_now stolen_now < <(ticks)
if [[ ${!turn} != page ]]; then
  echo "== ${!turn}: $(df -h --output=avail $W | tail -1) free, $BULK, iowait $(((waited_now - waited) / 100)) s, stolen $(((stolen_now - stolen) / 100)) s, $(lscpu | awk '/^Thread/ { print $NF }') a core"
  for name in $(ls $W/out); do echo "#$name"; tidy "$name"; done
fi >>$W/results
tail -c +"$(($(cat $W/shown 2>/dev/null) + 1))" $W/results | head -c 1980 | tee $W/page
echo $(($(cat $W/shown 2>/dev/null) + $(wc -c <$W/page))) >$W/shown
