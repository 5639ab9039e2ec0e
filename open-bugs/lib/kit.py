"""Shared by the reproductions: scratch folder, logs, the command line, and real nodes on loopback.

Ports are the 200 from $PORT_BASE, 10 to a node. The default, 9200, lies below those of disk-faults and of FreePorts.
Exit: 0 right, 1 the bug shows, 2 no set-up.
"""
import io, json, os, signal, socket, subprocess, sys, tarfile, tempfile, time, traceback, urllib.error, urllib.request
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
ENV = {"CUTCHECK_JAVA_OPTS": "-Xmx512m", **os.environ, "AWS_EC2_METADATA_DISABLED": "true"}
LEASE = "[two_leases]\nquery = 'possibly count(p.lease for p in procs) >= 2'\n"
EARLY = {"Prefer": "respond-async"}
started: list[subprocess.Popen] = []
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class NoSetup(Exception):
    pass


def need(condition, message):
    if not condition:
        raise NoSetup(message)


def cutcheck(*words, timeout=300, **more):
    done = subprocess.run([os.environ["CUTCHECK"], *map(str, words)], capture_output=True, text=True, timeout=timeout, env=ENV, **more)
    done.said = (done.stdout + done.stderr).strip()
    return done


def text_of(init, events):
    return "".join(json.dumps(line) + "\n" for line in [{"init": init}, *events, {"end": len(events)}])


def write_run(folder, logs):
    """logs: {process: (init, [event, ...])}. The run is sealed."""
    Path(folder).mkdir(parents=True)
    for name, log in logs.items():
        Path(folder, name + ".jsonl").write_text(text_of(*log))
    return str(folder)


def lease_run(folder, bad, salt=None, label="take"):
    """a hands a lease to b. In a bad run b does not wait for that."""
    return write_run(folder, {
        "a": ({"lease": True, "salt": str(salt or folder)}, [{"set": {"lease": False}, "send": [{"id": "m", "to": "b"}]}]),
        "b": ({"lease": False}, [{"label": label, "set": {"lease": True}, **({} if bad else {"recv": ["m"]})}])})


def http(method, url, body=None, timeout=60, headers={}):
    request = urllib.request.Request(url, body.encode() if isinstance(body, str) else body, headers, method=method)
    try:
        with OPENER.open(request, timeout=timeout) as answer:
            status, text = answer.status, answer.read()
    except urllib.error.HTTPError as error:
        if error.code == 428 and "Cutcheck-Sent-At" not in headers and (position := error.headers["Cutcheck-Position"]):
            return http(method, url, body, timeout, {**headers, "Cutcheck-Sent-At": position})
        status, text = error.code, error.read()
    except OSError as error:
        return 0, str(error)
    try:
        return status, json.loads(text)
    except ValueError:
        return status, text


def free_block(size):
    base = int(os.environ.get("PORT_BASE", 9_200))
    for first in range(base, base + 200, size):
        try:
            for port in range(first, first + size):
                with socket.socket() as probe:
                    probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    probe.bind(("127.0.0.1", port))
            return first
        except OSError:
            pass
    raise NoSetup("no free ports")


def spawn(name, *words):
    """A node or a worker, which is killed when the case ends."""
    with open(name + ".log", "a") as log:
        started.append(subprocess.Popen([os.environ["CUTCHECK"], *map(str, words)], stdout=subprocess.DEVNULL, stderr=log, env=ENV))
    return started[-1]


class Node:
    def __init__(self, name, port, flags):
        self.name, self.url, self.process = name, f"http://127.0.0.1:{port}", None
        self.data = Path(name).absolute()
        self.words = ["node", "--data", self.data, "--id", name, "--host", "127.0.0.1", "--port", port, "--keeper-port", port + 1, "--cores", 1, *flags]

    def start(self):
        self.process = spawn(self.name, *self.words)

    def ready(self, seconds=120):
        deadline = time.time() + seconds
        while http("GET", self.url + "/readyz", timeout=3)[0] != 200:
            need(time.time() < deadline and self.process.poll() is None, f"{self.name} is not ready: {Path(self.name + '.log').read_text()[-600:]}")
            time.sleep(0.2)


def cluster(size=1, *flags):
    first = free_block(10 * size)
    ports = [first + 10 * n for n in range(size)]
    common = ["--copies", 1] if size == 1 else ["--keepers", ",".join(f"127.0.0.1:{port + 1}" for port in ports[:3])]
    nodes = [Node(f"n{n}-{first}", port, [*common, *flags]) for n, port in enumerate(ports)]
    for node in nodes:
        node.start()
    if size > 1:
        init_cluster(nodes[0])
    for node in nodes:
        node.ready()
    return nodes


def init_cluster(node):
    """For a cluster's first start, and no later one. A release before 4.0 has no such call."""
    status, answer = insist(node, "POST", "/admin/init", b"", seconds=120)
    need(status in (200, 404), f"cluster init: {status} {str(answer)[:300]}")


def main(case):
    """The case returns whether the bug shows, and the finding."""
    try:
        need(os.environ.get("CUTCHECK"), "set CUTCHECK to the launcher")
        os.environ["CUTCHECK"] = os.path.abspath(os.environ["CUTCHECK"])
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        with tempfile.TemporaryDirectory() as scratch:
            os.chdir(scratch)
            ENV["XDG_STATE_HOME"] = f"{scratch}/state"
            try:
                shows, finding = case()
            finally:
                for process in started:
                    process.kill()
                    process.wait()
    except Exception:  # Uncaught, it would exit with 1, as if the bug had shown.
        print(f"could not set the case up: {traceback.format_exc()}")
        sys.exit(2)
    print(("BUG: " if shows else "OK: ") + finding)
    sys.exit(1 if shows else 0)


def until(probe, seconds, pause=0.25):
    end = time.time() + seconds
    while not (found := probe()) and time.time() < end:
        time.sleep(pause)
    return found


def tar(logs):
    """logs: {path: (init, [event, ...])}"""
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w") as archive:
        for path, log in logs.items():
            data, entry = text_of(*log).encode(), tarfile.TarInfo(path + ".jsonl")
            entry.size = len(data)
            archive.addfile(entry, io.BytesIO(data))
    return out.getvalue()


def submit(node, batch, runs, *options):
    Path("s.toml").write_text(LEASE)
    return cutcheck("submit", *runs, "--server", node.url, "--suite", "s.toml", "--batch", batch, "--wait", *options)


def gate(node, batch, runs, *options):
    done = submit(node, batch, runs, "--fail-on-new", *options)
    print(f"gate of {batch} {' '.join(map(str, options))}: exit {done.returncode}", flush=True)
    return done.returncode


def night(name, runs, failing):
    return [lease_run(f"{name}/{name}-{number}", number < failing) for number in range(runs)]


def gate_night(node, batch, runs):
    return gate(node, batch, runs, "--runs", len(runs), "--line", "main")


def insist(node, method, path, body=None, seconds=60, **more):
    """Repeats the call while there is no answer, or 503."""
    end = time.time() + seconds
    while (answer := http(method, node.url + path, body, **more))[0] in (0, 503) and time.time() < end:
        time.sleep(0.5)
    return answer


def expect(statuses, node, method, path, body=None, **more):
    status, answer = insist(node, method, path, body, **more)
    need(status in statuses, f"{method} {path}: {status} {str(answer)[:300]}")
    return answer


def launcher_of(commit):
    """That release, which is built from the repository's history, as for the upgrade's tests."""
    sys.path.append(str(REPOSITORY / "upgrade"))
    import lab

    need(lab.has_history(commit), f"this clone lacks the commit {commit}")
    return str(lab.launcher_of(commit))
