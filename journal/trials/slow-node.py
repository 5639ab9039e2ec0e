#!/usr/bin/env python3
"""Six nodes with TLS on three cores, of which the last is stopped for most of each tenth of a second, under two closed loops of uploads.

slow-node.py LAUNCHER WORK CORES FIRST_PORT PERCENT_OF_TIME OPEN RUNS SUITE TAR...

Each TAR needs its TAR.json, as for bench/Steady.java. The fourth core is the clients'. The first third of the runs warm the nodes up.
"""
import os, pathlib, re, shutil, signal, subprocess, sys, threading, time

tool, work, cores, port, percent, at_once, runs, suite, *tars = sys.argv[1:]
work, cores, port, share = pathlib.Path(work), cores.split(","), int(port), int(percent) / 100
work.mkdir()
secrets = work / "c"
subprocess.run([tool, "cluster", "credentials", "--dir", secrets], check=True, stdout=subprocess.DEVNULL)
keepers = ",".join(f"127.0.0.1:{port + 10 + 4 * i}" for i in range(3))
nodes = [subprocess.Popen(
    ["taskset", "-c", cores[i % 3], tool, "node", "--data", work / f"n{i}", "--host", "127.0.0.1", "--port", str(port + i), "--keepers", keepers,
     *(["--keeper-port", str(port + 10 + 4 * i)] if i < 3 else ["--no-keeper"]), "--credentials", secrets, "--cores", "1", "--session-timeout", "30"],
    env=os.environ | {"CUTCHECK_JAVA_OPTS": "-Xmx1200m"}, stdout=open(work / f"{i}.log", "w"), stderr=subprocess.STDOUT) for i in range(6)]
urls = ",".join(f"https://127.0.0.1:{port + i}" for i in range(6))
ask = lambda what: subprocess.check_output([tool], env=os.environ | {"CUTCHECK_PRINT": what}, text=True).strip()
over = threading.Event()


def throttle():
    while not over.is_set():
        nodes[5].send_signal(signal.SIGSTOP)
        time.sleep(0.1 * (1 - share))
        nodes[5].send_signal(signal.SIGCONT)
        time.sleep(0.1 * share)


def load(count):
    steady = pathlib.Path(__file__).parents[2] / "bench/Steady.java"
    words = ["taskset", "-c", cores[3], ask("jdk") + "/bin/java", "-Xmx500m", "-cp", ask("jar"), steady, urls, secrets, suite, f"all:{at_once}:{count}", *tars]
    outputs = [open(work / f"client{i}", "w+") for i in range(2)]
    clients = [subprocess.Popen(words, stdout=out) for out in outputs]
    assert [client.wait() for client in clients] == [0, 0]
    return [list(map(float, line.split()[1:4])) for out in outputs for line in open(out.name) if line.startswith("run ")]


uploads = lambda: [len(re.findall("upload of ", (work / f"{i}.log").read_text())) for i in range(6)]
try:
    time.sleep(15)
    subprocess.run([tool, "cluster", "init", "--server", urls, "--cacert", secrets / "ca.pem", "--token-file", secrets / "admin.token"], check=True, stdout=subprocess.DEVNULL)
    load(int(runs) // 4)
    before = uploads()
    if share < 1:
        threading.Thread(target=throttle).start()
    rows = load(int(runs) // 2)
    print("slowest, and when due:", *(f"{ack}@{due - min(rows)[0]:.0f}" for due, _, ack in sorted(rows, key=lambda row: -row[2])[:20]))
    acks = sorted(row[2] for row in rows)
    print(f"{len(rows)} runs: all acknowledged in {max(due + ack for due, _, ack in rows) - min(rows)[0]:.0f} s, decided in {max(due + wait for due, wait, _ in rows) - min(rows)[0]:.0f} s;"
          f" acknowledgement median {acks[len(acks) // 2]}, 99% {acks[int(0.99 * len(acks))]}, slowest {acks[-1]};"
          f" uploads {[now - was for now, was in zip(uploads(), before)]}; copies {[sum(f.is_file() and f.stat().st_size > 1 << 20 for f in work.glob(f'n{i}/store/**/*')) for i in range(6)]}")
finally:
    over.set()
    for node in nodes:
        node.kill()
        node.wait()
    shutil.rmtree(work)
