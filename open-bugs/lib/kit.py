"""Shared by the reproductions: scratch folder, logs, the command line, and real nodes on loopback.

Ports come from $PORT_BASE (default: 9200) upwards, 10 to a node. Exit: 0 right, 1 the bug shows, 2 no set-up.
"""
import io, json, os, random, signal, socket, subprocess, sys, tarfile, tempfile, time, urllib.error, urllib.request
from pathlib import Path

ENV = {"CUTCHECK_JAVA_OPTS": "-Xmx512m", **os.environ, "AWS_EC2_METADATA_DISABLED": "true"}
LEASE = "[two_leases]\nquery = 'possibly count(p.lease for p in procs) >= 2'\n"
started: list["Node"] = []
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


def write_run(folder, logs):
    """logs: {process: (init, [event, ...])}. The run is sealed."""
    Path(folder).mkdir(parents=True)
    for name, (init, events) in logs.items():
        lines = [{"init": init}, *events, {"end": len(events)}]
        Path(folder, name + ".jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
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
        if not headers and (position := error.headers["Cutcheck-Position"]):
            return http(method, url, body, timeout, {"Cutcheck-Sent-At": position})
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


class Node:
    def __init__(self, name, port, flags):
        self.name, self.url, self.process = name, f"http://127.0.0.1:{port}", None
        self.data = Path(name).absolute()
        self.words = ["node", "--data", self.data, "--id", name, "--host", "127.0.0.1", "--port", port, "--keeper-port", port + 1, "--cores", 1, *flags]
        started.append(self)

    def start(self, **env):
        self.process = subprocess.Popen([os.environ["CUTCHECK"], *map(str, self.words)], stdout=subprocess.DEVNULL,
                                        stderr=open(self.name + ".log", "a"), env={**ENV, **env})

    def ready(self, seconds=120):
        deadline = time.time() + seconds
        while http("GET", self.url + "/readyz", timeout=3)[0] != 200:
            need(time.time() < deadline and self.process.poll() is None, f"{self.name} is not ready: {Path(self.name + '.log').read_text()[-600:]}")
            time.sleep(0.2)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()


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
            try:
                shows, finding = case()
            finally:
                for node in started:
                    node.kill()
    except (NoSetup, OSError, subprocess.TimeoutExpired) as problem:
        print(f"could not set the case up: {problem}")
        sys.exit(2)
    print(("BUG: " if shows else "OK: ") + finding)
    sys.exit(1 if shows else 0)


def until(probe, seconds, pause=0.25):
    end = time.time() + seconds
    while not (found := probe()) and time.time() < end:
        time.sleep(pause)
    return found


def night(name, good, bad=0, label="take"):
    return [lease_run(f"{name}/{name}-{n}", n < bad, label=label) for n in range(good + bad)]


def tar(folder):
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w") as archive:
        for file in sorted(Path(folder).iterdir()):
            archive.add(file, file.name)
    return out.getvalue()


def submit(node, batch, runs, *options):
    Path("s.toml").write_text(LEASE)
    return cutcheck("submit", *runs, "--server", node.url, "--suite", "s.toml", "--batch", batch, "--wait", *options)


def gate(node, batch, runs, *options):
    done = submit(node, batch, runs, "--fail-on-new", *options)
    print(f"gate of {batch} {' '.join(map(str, options))}: exit {done.returncode}", flush=True)
    return done.returncode


def insist(node, method, path, body=None, seconds=60):
    """Repeats the call while there is no answer, or 503."""
    end = time.time() + seconds
    while (answer := http(method, node.url + path, body))[0] in (0, 503) and time.time() < end:
        time.sleep(0.5)
    return answer


def expect(statuses, node, method, path, body=None):
    status, answer = insist(node, method, path, body)
    need(status in statuses, f"{method} {path}: {status} {str(answer)[:300]}")
    return answer


def is_ready(node):
    return http("GET", node.url + "/readyz", timeout=3)[0] == 200


def has_started(node):
    status, answer = http("GET", node.url + "/readyz", timeout=3)
    return status == 200 or "rebuild" in str(answer)


def rebuild(node, *options):
    done = cutcheck("cluster", "rebuild", "--server", node.url, *options)
    print(f"rebuild {' '.join(map(str, options))}: exit {done.returncode}: {done.said[:400]}", flush=True)
    return done.returncode


RESIDUE = "(sum(p.balance for p in procs) % 1000000007)"
ENDLESS = f"[endless]\nquery = 'possibly {RESIDUE} * {RESIDUE} % 4 == 3'\nbudget = 100000000000000\n"


def huge_lattice(folder):
    rng = random.Random(1)
    return write_run(folder, {f"n{n}": ({"balance": 0}, [{"set": {"balance": rng.randrange(10**9)}} for _ in range(50)]) for n in range(10)})


def as_version_3_0(action):
    """Runs the action with that release, which is built from the repository's history."""
    sys.path.append(str(Path(__file__).resolve().parents[2] / "upgrade"))
    from lab import has_history, launcher_of

    need(has_history("a69feb80"), "this clone lacks version 3.0")
    current, os.environ["CUTCHECK"] = os.environ["CUTCHECK"], str(launcher_of("a69feb80"))
    try:
        return action()
    finally:
        os.environ["CUTCHECK"] = current
