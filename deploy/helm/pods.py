"""Stands in for a kubelet: runs a rendered StatefulSet's pods as processes, each with its own network, mounts and user."""

import contextlib
import itertools
import json
import os
import re
import shlex
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

GATEWAY = "198.51.100.1"
PATIENCE_SECONDS = 240
NO_JOBS = Path("/run/cutcheck/no-jobs")
SMALL_JVM = "-Xmx384m -XX:ActiveProcessorCount=1 -XX:TieredStopAtLevel=1 -XX:+UseSerialGC"


def run(*command: object, given: str | None = None) -> str:
    return subprocess.run([str(word) for word in command], input=given, stdout=subprocess.PIPE, text=True, check=True).stdout


def eventually(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.5)


def answers(url: str) -> bool:
    """As a kubelet's probe, which checks no certificate."""
    anybody = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anybody.check_hostname, anybody.verify_mode = False, ssl.CERT_NONE
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=anybody))
    try:
        direct.open(url, timeout=5).close()
    except OSError:
        return False
    return True


class Pods:
    """Needs root, in a network and mount namespace that has the bridge `pods` and a private /etc/hosts."""

    def __init__(self, objects: dict[str, Any], folder: Path, launcher: Path, secret_variables: dict[str, str]) -> None:
        stateful_set, self.job = objects["StatefulSet"], objects["Job"]["spec"]["template"]["spec"]
        self.folder, self.launcher, self.secret_variables = folder, launcher, secret_variables
        self.spec = stateful_set["spec"]["template"]["spec"]
        self.container = self.spec["containers"][0]
        self.names = [f"{stateful_set['metadata']['name']}-{index}" for index in range(stateful_set["spec"]["replicas"])]
        self.domain = f"{stateful_set['spec']['serviceName']}.{stateful_set['metadata']['namespace']}.svc"
        self.workers = objects.get("Deployment")
        self.lives = itertools.count(2)
        self.addresses: dict[str, str] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, name: str) -> None:
        """Makes a new pod: it has its name and its volume, but another address and an empty /dev/shm."""
        life = next(self.lives)
        self.addresses[name] = f"198.51.100.{life}"
        hosts = [f"{address} {pod}.{self.domain}\n" for pod, address in self.addresses.items()]
        Path("/etc/hosts").write_text(f"127.0.0.1 localhost {os.uname().nodename}\n" + "".join(hosts))
        link = f"v{os.urandom(4).hex()}"
        run("ip", "netns", "add", name)
        run("ip", "link", "add", link, "master", "pods", "up", "type", "veth", "peer", "eth0", "netns", name)
        run("ip", "-n", name, "-batch", "-", given=f"address add {self.addresses[name]}/24 dev eth0\nlink set eth0 up\nlink set lo up\n")
        variables = self.variables(name)
        arguments = [re.sub(r"\$\((\w+)\)", lambda found: variables[found[1]], word) for word in self.container["args"]]
        script = self.script(self.spec, self.mounts(name), arguments)
        with (self.folder / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(["ip", "netns", "exec", name, "sh", "-c", script], env=variables, stdout=log, stderr=log)

    def script(self, spec: dict[str, Any], mounts: list[str], arguments: list[str]) -> str:
        user = spec["securityContext"]
        drop = ["setpriv", f"--reuid={user['runAsUser']}", f"--regid={user['runAsGroup']}", "--clear-groups", "--no-new-privs"]
        return " && ".join([*mounts, "mount -t tmpfs -o ro none /tmp", "cd /", "exec " + shlex.join([*drop, str(self.launcher), *arguments])])

    def own_secrets(self, spec: dict[str, Any]) -> list[str]:
        """Such a pod sees only its own files of the credentials."""
        mount = spec["containers"][0]["volumeMounts"][-1]["mountPath"]
        files = [shlex.join(["cp", "-p", str(self.folder / "credentials" / item["key"]), f"{mount}/{item['path']}"])
                 for item in spec["volumes"][0]["secret"]["items"]]
        return [f"mount -t tmpfs secret {mount}", *files]

    def run_job(self) -> None:
        container = self.job["containers"][0]
        script = self.script(self.job, self.own_secrets(self.job), container["args"])
        variables = {key: os.environ[key] for key in ("PATH", "CUTCHECK_JAVA_HOME")} | {it["name"]: it["value"] for it in container["env"]}
        subprocess.run(["unshare", "--mount", "sh", "-c", script], env=variables | {"CUTCHECK_JAVA_OPTS": SMALL_JVM}, check=True)

    @contextlib.contextmanager
    def worker(self, log: Path) -> Iterator[None]:
        """Runs one pod of the workers. The first node stands in for the Service."""
        assert self.workers
        spec = self.workers["spec"]["template"]["spec"]
        container = spec["containers"][0]
        server = f"--server={self.url(self.names[0])}"
        arguments = [server if word.startswith("--server=") else word.replace("$(POD_NAME)", "worker-0") for word in container["args"]]
        mounts = [f"mount -t tmpfs scratch {container['volumeMounts'][0]['mountPath']}", *self.own_secrets(spec)]
        variables = {key: os.environ[key] for key in ("PATH", "CUTCHECK_JAVA_HOME")} | {"CUTCHECK_JAVA_OPTS": SMALL_JVM}
        command = ["unshare", "--mount", "sh", "-c", self.script(spec, mounts, arguments)]
        with log.open("wb") as out, subprocess.Popen(command, env=variables, stdout=out, stderr=out) as process:
            try:
                yield
            finally:
                process.kill()

    @contextlib.contextmanager
    def taking_no_jobs(self) -> Iterator[None]:
        """Meanwhile only a worker can check a run."""
        NO_JOBS.touch()
        try:
            yield
        finally:
            NO_JOBS.unlink()

    def variables(self, name: str) -> dict[str, str]:
        found = {key: os.environ[key] for key in ("PATH", "CUTCHECK_JAVA_HOME")} | {"CUTCHECK_JAVA_OPTS": SMALL_JVM}
        found["CUTCHECK_NO_JOBS_WHILE"] = str(NO_JOBS)
        for variable in self.container["env"]:
            is_name = "metadata.name" in json.dumps(variable)
            found[variable["name"]] = variable.get("value", name if is_name else "")
        return found | (self.secret_variables if "envFrom" in self.container else {})

    def mounts(self, name: str) -> list[str]:
        volumes = {"data": self.folder / name, "credentials": self.folder / "credentials"}
        volumes["data"].mkdir(exist_ok=True)
        volumes["data"].chmod(0o2770)
        volumes["credentials"].chmod(0o755)
        for secret in volumes["credentials"].iterdir():
            secret.chmod(self.spec["volumes"][0]["secret"]["defaultMode"])
        run("chgrp", "-R", self.spec["securityContext"]["fsGroup"], *volumes.values())
        binds = [shlex.join(["mount", "--bind", str(volumes[mount["name"]]), mount["mountPath"]]) for mount in self.container["volumeMounts"]]
        return [*binds, "mount -t tmpfs shm /dev/shm"]

    def stop(self, name: str) -> None:
        self.processes[name].terminate()
        self.processes[name].wait(self.spec["terminationGracePeriodSeconds"])
        self.kill(name)

    def kill(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()
        run("ip", "netns", "delete", name)

    def url(self, name: str) -> str:
        return f"https://{name}.{self.domain}:{self.container['ports'][0]['containerPort']}"

    def passes(self, name: str, probe: str) -> bool:
        if self.processes[name].poll() is not None:
            raise ChildProcessError((self.folder / f"{name}.log").read_text())
        return answers(self.url(name) + self.container[probe]["httpGet"]["path"])

    def await_ready(self) -> None:
        eventually(f"the pods in {self.folder} to be ready", lambda: all(self.passes(name, "readinessProbe") for name in self.processes))
