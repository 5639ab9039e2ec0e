#!/usr/bin/env python3
"""Three one-core nodes under a steady load through the real client. After 80 s a follower's syncs take 2 s more, for 30 s.

slow-sync.py LAUNCHER WORK CORES FIRST_PORT LIBRARY RUNS_A_SECOND SUITE TAR...

LIBRARY is preloaded, and delays each sync by the milliseconds in the 8 bytes of the file $SLOW_KNOB.
"""
import json, os, pathlib, shutil, ssl, struct, subprocess, sys, time, urllib.request

tool, work, cores, port, library, rate, suite, *tars = sys.argv[1:]
work, cores, port = pathlib.Path(work), cores.split(","), int(port)
work.mkdir()
secrets = work / "c"
subprocess.run([tool, "cluster", "credentials", "--dir", secrets], check=True, stdout=subprocess.DEVNULL)
keepers = ",".join(f"127.0.0.1:{port + 10 + 4 * i}" for i in range(3))
for i in range(3):
    (work / f"knob-n{i}").write_bytes(bytes(8))
nodes = [subprocess.Popen(
    ["taskset", "-c", cores[i], tool, "node", "--id", f"n{i}", "--data", work / f"n{i}", "--host", "127.0.0.1", "--port", str(port + i), "--keepers", keepers,
     "--keeper-port", str(port + 10 + 4 * i), "--credentials", secrets, "--cores", "1"],
    env=os.environ | {"CUTCHECK_JAVA_OPTS": "-Xmx1500m", "LD_PRELOAD": library, "SLOW_KNOB": str(work / f"knob-n{i}")},
    stdout=open(work / f"{i}.log", "w"), stderr=subprocess.STDOUT) for i in range(3)]
urls = ",".join(f"https://127.0.0.1:{port + i}" for i in range(3))
ask = lambda what: subprocess.check_output([tool], env=os.environ | {"CUTCHECK_PRINT": what}, text=True).strip()
try:
    time.sleep(8)
    subprocess.run([tool, "cluster", "init", "--server", urls, "--cacert", secrets / "ca.pem", "--token-file", secrets / "admin.token"], check=True, stdout=subprocess.DEVNULL)
    steady = pathlib.Path(__file__).parents[2] / "bench/Steady.java"
    client = subprocess.Popen(["taskset", "-c", cores[3], ask("jdk") + "/bin/java", "-Xmx800m", "-cp", ask("jar"), steady, urls, secrets, suite, f"night:{rate}:115", *tars],
                              stdout=open(work / "client", "w"))
    time.sleep(80)
    tls = ssl.create_default_context(cafile=secrets / "ca.pem")
    tls.check_hostname = False
    request = urllib.request.Request(f"https://127.0.0.1:{port}/v1/cluster", headers={"Authorization": "Bearer " + (secrets / "admin.token").read_text().strip()})
    follower = next(it["id"] for it in json.load(urllib.request.urlopen(request, context=tls))["nodes"] if not it.get("leader") and not it.get("catalog_leader"))
    with open(work / f"knob-{follower}", "r+b", buffering=0) as knob:
        began = time.time()
        knob.write(struct.pack("q", 2000))
        time.sleep(30)
        knob.seek(0)
        knob.write(bytes(8))
    assert client.wait() == 0
    rows = [list(map(float, line.split()[1:4])) for line in open(work / "client") if line.startswith("run ")]
    for name, start in ("before", began - 30), ("during", began):
        waits, acks = (sorted(row[at] for row in rows if start <= row[0] < start + 30 - 5 * (name == "before")) for at in (1, 2))
        print(f"{name}: {len(waits)} runs; verdict median {waits[len(waits) // 2]}, 99% {waits[int(0.99 * len(waits))]}; acknowledgement 99% {acks[int(0.99 * len(acks))]}")
finally:
    for node in nodes:
        node.kill()
        node.wait()
    shutil.rmtree(work)
