#!/usr/bin/env python3
"""Nodes' CPU for a run, in turns. $WORK/pay has its column logs. Needs five cores.

up NAME LAUNCHER PORT NODES [WORKER_CORES] | down NAME... | load SUITE RUNS OPEN TURNS NAME...
"""
import http.client, json, os, pathlib, shutil, signal, ssl, subprocess, sys, tarfile, threading, time, uuid
from concurrent.futures import ThreadPoolExecutor
HOME = pathlib.Path(os.environ["WORK"]); CORES = sorted(os.sched_getaffinity(0))
def member(name, data):
    h = tarfile.TarInfo(name); h.size = len(data)
    return h.tobuf() + data + bytes(-len(data) % 512)
def up(name, launcher, port, nodes, worker=None):
    d = HOME / "c" / name; port, nodes = int(port), int(nodes)
    env = {**os.environ, "CUTCHECK_JAVA_OPTS": "-Xmx1500m -Xms1g -XX:ActiveProcessorCount=1 -XX:+PreserveFramePointer " + os.environ.get("X", "")}
    subprocess.run(["taskset", "-c", ",".join(map(str, CORES)), launcher, "cluster", "up", "--secure", "--nodes", str(nodes), "--dir", d, "--port", str(port), "--keeper-port", str(port + 20)], check=True, env=env, stdout=subprocess.DEVNULL)
    ns = json.loads((d / "cluster.json").read_text())["nodes"]
    for n, core in zip(ns, CORES):
        subprocess.run(["taskset", "-apc", str(core), str(n["pid"])], stdout=subprocess.DEVNULL)
    pids = [n["pid"] for n in ns]
    if worker:
        env["CUTCHECK_JAVA_OPTS"] = "-Xmx3g -Xms1g -XX:+PreserveFramePointer"
        w = subprocess.Popen(["taskset", "-c", ",".join(map(str, CORES[-2:])), launcher, "worker", "--cores", worker, "--server", ",".join(n["url"] for n in ns), "--cacert", next(d.rglob("ca.pem")), "--token-file", next(d.rglob("worker.token")), "--scratch", d / "w"], env=env, stdout=open(d / "w.log", "w"), stderr=subprocess.STDOUT)
        pids.append(w.pid)
    (d / "pids").write_text(" ".join(map(str, pids)))
def down(*names):
    for name in names:
        for p in (HOME / "c" / name / "pids").read_text().split():
            try: os.kill(int(p), signal.SIGKILL)
            except OSError: pass
        time.sleep(.5); shutil.rmtree(HOME / "c" / name)
class C:
    def __init__(s, name):
        d = HOME / "c" / name; s.name = name
        s.nodes = json.loads((d / "cluster.json").read_text())["nodes"]; s.pids = (d / "pids").read_text().split()
        s.tls = ssl.create_default_context(cafile=next(d.rglob("ca.pem"))); s.local = threading.local()
        s.h = {"Authorization": "Bearer " + next(d.rglob("write.token")).read_text().strip()}
    def call(s, node, method, path, parts=(), h={}):
        node %= len(s.nodes); links = s.local.__dict__
        while True:
            link = links.setdefault(node, None) or http.client.HTTPSConnection(s.nodes[node]["url"].split("//")[1], context=s.tls); links[node] = link
            try:
                link.request(method, path, iter(parts), {**s.h, **h, "Content-Length": sum(map(len, parts))})
                a = link.getresponse(); body = a.read()
            except (OSError, http.client.HTTPException):
                links[node] = None; time.sleep(.2); continue
            if a.status < 300: return json.loads(body or "{}")
            if a.status == 428: h = {**h, "Cutcheck-Sent-At": a.getheader("Cutcheck-Position")}; continue
            if a.status != 503: sys.exit(f"{path} {a.status} {body}")
            print("503", body[:150]); time.sleep(1)
    def use(s):
        rows = []
        for p in s.pids:
            f = open(f"/proc/{p}/stat").read().split(); io = dict(l.split(": ") for l in open(f"/proc/{p}/io"))
            rows.append([int(f[13]) / 100, int(f[14]) / 100, int(io["rchar"]) / 1e6, int(io["wchar"]) / 1e6, int(io["syscr"]), int(io["syscw"])])
        return rows
def load(suite, runs, at_once, turns, *names):
    os.sched_setaffinity(0, CORES[-2:])
    tar = b"".join(member(f.name, f.read_bytes()) for f in sorted((HOME / os.environ.get("RUN", "pay")).glob("*.cut*"))) + bytes(1024)
    cs = [C(n) for n in names]; runs = int(runs); sname = pathlib.Path(suite).stem; seen = set()
    for c in cs: c.call(0, "PUT", f"/v1/suites/{sname}", [open(suite, "rb").read()])
    pool = ThreadPoolExecutor(int(at_once))
    for _ in range(int(turns)):
        for c in cs:
            b = uuid.uuid4().hex[:8]
            def one(i):
                r = f"{b}-{i}"
                c.call(i, "PUT", f"/v1/runs/{r}?suite={sname}&batch={b}", [member("note", r.encode()), tar], {"Prefer": "respond-async"})
                while True:
                    rep = c.call(i + 1, "GET", f"/v1/runs/{r}/checks/{sname}?wait=20")
                    if rep.get("verdicts") and all(v["status"] != "running" for v in rep["verdicts"]): break
                seen.add(tuple(v["status"] for v in rep["verdicts"])); assert len(seen) == 1
            at = lambda: c.call(0, "GET", "/v1/cluster/position"); p0 = at()
            u0, t0 = c.use(), time.time(); list(pool.map(one, range(runs))); t = time.time() - t0; time.sleep(.2); u1 = c.use()
            d = [[(y - x) / runs for x, y in zip(p, q)] for p, q in zip(u0, u1)]; n = len(c.nodes)
            fmt = lambda rows: "{:.3f} s (user {:.3f} sys {:.3f}) read {:.0f} MB wrote {:.0f} MB calls {:.0f}/{:.0f}".format(sum(r[0] + r[1] for r in rows), *map(sum, zip(*rows)))
            print(f"{c.name:8} {t:5.1f}s nodes", fmt(d[:n]), *(["| worker", fmt(d[n:])] if d[n:] else []), p0, at(), flush=True)
            if not os.environ.get("KEEP"):
                for i in range(runs): c.call(0, "DELETE", f"/v1/runs/{b}-{i}")
globals()[sys.argv[1]](*sys.argv[2:])
