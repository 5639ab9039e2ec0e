"""A real Kubernetes API server validates the chart, and what it accepts is run as processes. scripts/test-chart sets the stage."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from pods import GATEWAY, SMALL_JVM, Pods, answers, eventually, run

CHART = Path(__file__).parent / "cutcheck"
LAUNCHER = Path("/run/cutcheck/cutcheck")
KEYS = {"AWS_ACCESS_KEY_ID": "chart", "AWS_SECRET_ACCESS_KEY": "chart-secret", "AWS_REGION": "us-east-1"}
BUCKET = f"bucket.store=s3://runs/prod,bucket.endpoint=http://{GATEWAY}:9000,bucket.secret=keys"


def render(values, *flags):
    return run("helm", "template", "nightly", CHART, "--namespace=ci", "--set", values, *flags)


@pytest.fixture(scope="module")
def accepted(tmp_path_factory):
    """Gives the chart's objects by kind, as a server has them that refuses unknown fields and all but restricted pods."""
    folder = tmp_path_factory.mktemp("kubernetes")
    run("openssl", "genrsa", "-out", folder / "key", 2048)
    (folder / "tokens").write_text("test,test,1,system:masters\n")
    flags = f"""--etcd-servers=http://127.0.0.1:2379 --cert-dir=. --token-auth-file=tokens --authorization-mode=RBAC
        --advertise-address={GATEWAY} --service-account-issuer=test --service-account-key-file=key --service-account-signing-key-file=key"""
    kubectl = ["kubectl", "--kubeconfig=/dev/null", f"--server=https://{GATEWAY}:6443", "--token=test", f"--cache-dir={folder}"]
    kubectl += [f"--certificate-authority={folder}/apiserver.crt", "--warnings-as-errors"]

    def accept(values):
        text = render("credentialsSecret=credentials," + values)
        lines = run(*kubectl, "create", "--dry-run=server", "--validate=strict", "-o", 'jsonpath={@}{"\\n"}', "-f", "-", given=text)
        return {item["kind"]: item for item in map(json.loads, lines.splitlines())}

    with (folder / "log").open("wb") as log:
        servers = [subprocess.Popen(command, cwd=folder, stdout=log, stderr=log) for command in (["etcd"], ["kube-apiserver", *flags.split()])]
    try:
        eventually(f"the API server in {folder}", lambda: answers("https://127.0.0.1:6443/readyz"))
        run(*kubectl, "create", "namespace", "ci")
        run(*kubectl, "label", "namespace", "ci", "pod-security.kubernetes.io/warn=restricted")
        kubectl.append("--namespace=ci")
        yield accept
    finally:
        for server in servers:
            server.kill()


@pytest.fixture
def cluster(accepted, tmp_path):
    made = []

    def make(values):
        run(LAUNCHER, "cluster", "credentials", "--dir", tmp_path / "credentials")
        run(LAUNCHER, "generate", "--seed", 1, "--processes", 8, "--events", 2000, "--out", tmp_path / "run")
        made.append(Pods(accepted(values), tmp_path, LAUNCHER, KEYS))
        return made[0]

    yield make
    for pods in made:
        for name in list(pods.processes):
            pods.kill(name)


@pytest.fixture
def bucket(tmp_path):
    (tmp_path / "buckets/runs").mkdir(parents=True)
    (tmp_path / "s3proxy.conf").write_text(
        f"s3proxy.endpoint=http://{GATEWAY}:9000\ns3proxy.authorization=aws-v2-or-v4\ns3proxy.identity=chart\ns3proxy.credential=chart-secret\n"
        f"s3proxy.ignore-unknown-headers=true\njclouds.provider=filesystem\njclouds.filesystem.basedir={tmp_path}/buckets\n"
    )
    java = [os.environ["CUTCHECK_JAVA_HOME"] + "/bin/java", *SMALL_JVM.split(), "-jar", "testkit/target/dependency/s3proxy.jar"]
    with subprocess.Popen([*java, "--properties", tmp_path / "s3proxy.conf"], stdout=subprocess.DEVNULL) as server:
        yield tmp_path / "buckets/runs"
        server.kill()


def assert_decides(pods, batch, *runs):
    """With no runs, it asks those that the batch has."""
    folder = pods.folder
    access = ["--cacert", folder / "credentials/ca.pem", "--token-file", folder / "credentials/write.token"]
    access += ["--server", ",".join(map(pods.url, pods.processes))]
    command = [LAUNCHER, "submit", *runs, "--batch", batch, "--suite", folder / "run/suite.toml", "--wait", "--json", *access]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    assert {verdict["name"]: verdict["status"] for verdict in report["verdicts"]} == json.loads((folder / "run/expected.json").read_text())


def test_every_value_is_valid(accepted):
    objects = accepted(
        BUCKET + ",replicas=12,keepers=3,cores=4,storageClassName=fast,serviceAccountName=s3,service.type=LoadBalancer,"
        "extraArgs={--retention=30d},extraEnv[0].name=A,extraEnv[0].value=b,nodeSelector.pool=ci,"
        "tolerations[0].operator=Exists,image.pullSecrets[0].name=registry"
    )
    assert set(objects) == {"Job", "Service", "StatefulSet", "PodDisruptionBudget", "NetworkPolicy"}
    assert objects["StatefulSet"]["spec"]["podManagementPolicy"] == "Parallel"


def test_workers_scale_by_the_backlog_and_are_no_nodes(accepted):
    objects = accepted("workers.maxReplicas=300,workers.cores=2,workers.extraArgs={--no-certify},workers.tolerations[0].operator=Exists")
    assert objects["HorizontalPodAutoscaler"]["spec"]["metrics"][0]["external"]["target"]["averageValue"] == "20"
    labels = objects["Deployment"]["spec"]["template"]["metadata"]["labels"]
    assert not objects["Service"]["spec"]["selector"].items() <= labels.items()


def test_workers_get_the_bucket_only_with_a_right_of_their_own():
    values, only = "credentialsSecret=credentials,workers.replicas=1,bucket.store=s3://runs,bucket.secret=writer", "--show-only=templates/workers.yaml"
    assert "--store" not in render(values, only)
    text = render(values + ",workers.bucketSecret=reader", only)
    assert "--store=s3://runs" in text
    assert 'secretRef: {name: "reader"}' in text
    assert "writer" not in text


def test_pods_pause_by_themselves_where_the_controller_does_not_wait():
    assert "preStop" in render("credentialsSecret=credentials", "--kube-version=1.33.4")
    assert "preStop" not in render("credentialsSecret=credentials", "--kube-version=1.34.0")


def test_only_the_first_install_founds_a_cluster():
    assert "kind: Job" in render("credentialsSecret=credentials")
    assert "kind: Job" not in render("credentialsSecret=credentials", "--is-upgrade")
    assert "kind: Job" not in render("credentialsSecret=credentials,init=false")


@pytest.mark.parametrize("values", ["credentialsSecret=", "keepers=4", "replicas=3", "replica=7", "bucket.store=runs"])
def test_a_wrong_value_is_refused(values):
    with pytest.raises(subprocess.CalledProcessError):
        render("credentialsSecret=credentials," + values)


def test_volumes_outlast_a_rollout_with_one_pod_down_and_a_stop_of_all(cluster):
    pods = cluster("replicas=5")
    first, *others = pods.names
    pods.start(first)
    eventually("the first pod's start", lambda: pods.passes(first, "startupProbe"))
    assert pods.passes(first, "livenessProbe")
    assert not pods.passes(first, "readinessProbe")
    for name in others:
        pods.start(name)
    pods.run_job()
    pods.await_ready()
    assert_decides(pods, "before", pods.folder / "run")

    pods.kill(first)
    for name in reversed(others):
        pods.stop(name)
        pods.start(name)
        pods.await_ready()
    assert_decides(pods, "before")

    for name in others:
        pods.kill(name)
    for name in pods.names:
        pods.start(name)
    pods.await_ready()
    assert_decides(pods, "before")


def test_a_bucket_outlasts_a_lost_volume(cluster, bucket):
    pods = cluster(BUCKET + ",replicas=4,keepers=3,workers.replicas=1")
    for name in pods.names:
        pods.start(name)
    pods.run_job()
    pods.await_ready()
    assert_decides(pods, "before", pods.folder / "run")
    assert any(path.is_file() for path in (bucket / "prod").rglob("*"))

    log = pods.folder / "worker.log"
    with pods.taking_no_jobs(), pods.worker(log):
        eventually("the worker's first call", lambda: "taking jobs" in log.read_text())
        shutil.copytree(pods.folder / "run", pods.folder / "other")
        assert_decides(pods, "by-worker", pods.folder / "other")
        eventually("the worker's check", lambda: "checked other" in log.read_text())
    assert not re.findall(r".*(?:failed (?:again )?at|can't be (?:run|finished) here).*", log.read_text())

    pods.kill(pods.names[0])
    shutil.rmtree(pods.folder / pods.names[0])
    pods.start(pods.names[0])
    pods.await_ready()
    assert_decides(pods, "before")
