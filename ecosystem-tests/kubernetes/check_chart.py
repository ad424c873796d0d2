"""Installs the chart on a real control plane, and restarts and grows the cluster under load.

Usage, in new user, network, mount and process namespaces: check_chart.py ARCHIVE WORK_DIRECTORY
"""

import json
import os
import re
import subprocess
import sys
import threading
from pathlib import Path

import control_plane
from control_plane import NAMESPACE, get_resource, run_program, wait_until
from pod_runner import PodRunner

ZONES = ("eu-west-1a", "eu-west-1b", "eu-west-1c")
DOMAIN = f"events-brokers.{NAMESPACE}.svc.cluster.local"
VALUES = {
    "image": {"repository": "example.com/seglog"},
    "brokers": 6,
    "shards": 4,
    "security": {"secretName": "events-security"},
    "resources": {"requests": {"cpu": "2", "memory": "1Gi"}},
    "javaOptions": "-Xmx512m -Xms64m",
    "settings": {"warmup": False, "storage.file.bytes": 16777216},
}


def check_rendering(chart: Path) -> None:
    insecure = "image.repository=example.com/seglog,security.allowUnauthenticated=true"
    run_program("helm", "lint", "--strict", chart, "--set", insecure)
    run_program("kubectl", "apply", "--dry-run=server", "--validate=strict", "--warnings-as-errors", "-f", "-",
                standard_input=run_program("helm", "template", "events", chart, "--set", insecure))
    for values, expected_text in (("image.repository=x", "security.secretName"), (insecure + ",brokers=2", "brokers"),
                                  (insecure + ",replicas=5", "replicas"), (insecure + ",settings.seeds=x", "assigns seeds")):
        result = subprocess.run(["helm", "template", chart, "--set", values], capture_output=True, text=True)
        assert result.returncode != 0 and expected_text in result.stderr, f"values={values}: {result.stderr}"
    check_oauth_files(chart)
    check_names(chart, insecure)


def check_names(chart: Path, values: str) -> None:
    """YAML takes no name for a number or a boolean, and each name of an object fits into a label."""
    for release in ("no", "x" * 52):
        manifest = run_program("helm", "template", release, chart, "--namespace", "123", "--set", values)
        assert not re.search(r"[Nn]ame(space)?: (no|123)\s*[,}\n]", manifest), f"release={release}: a name is not quoted"
        assert not re.search(r'\n  name: "?[-a-z0-9]{64}', manifest), f"release={release}: a name exceeds 63 characters"
    for release in ("123", "x" * 53):
        result = subprocess.run(["helm", "template", release, chart, "--set", values], capture_output=True, text=True)
        assert result.returncode != 0 and "must start with a letter" in result.stderr, f"release={release}: {result.stderr}"


def check_oauth_files(chart: Path) -> None:
    """The brokers get each file of the secret that a setting names, once, and never admin.pem."""
    for jwks, authority, expected_files in (("jwks.json", "", ["jwks.json"]), ("/etc/seglog/security/jwks.json", "", ["jwks.json"]),
                                            ("https://example.com/keys", "provider.pem", ["provider.pem"]), ("https://example.com/keys", "ca.pem", [])):
        settings = {"security.oauth.jwks": jwks} | ({"security.oauth.jwks.ca": authority} if authority else {})
        manifest = run_program("helm", "template", chart, "--show-only", "templates/brokers.yaml", "--set", "image.repository=x,security.secretName=x",
                               "--set-json", "settings=" + json.dumps(settings))
        files = re.findall(r"\{key: ([^,]+), path", manifest)
        assert files == ["status.pem", "ca.pem", "broker.pem", "gossip.keys", "users.conf", "access.conf", *expected_files], f"settings={settings}: {files}"


def apply_release(runner: PodRunner, chart: Path, *options: str) -> None:
    """Installs or upgrades the release, and waits until every pod is current and ready."""

    def is_rolled_out() -> bool:
        assert not runner.failures, runner.failures
        brokers = get_resource("statefulset", "events")
        status = brokers["status"]
        return (status.get("observedGeneration") == brokers["metadata"]["generation"]
                and status.get("updatedReplicas") == status.get("readyReplicas") == brokers["spec"]["replicas"]
                and all(job["status"].get("succeeded") for job in get_resource("jobs")["items"]))

    run_program("helm", "upgrade", "--install", "events", chart, "--values", "-", *options, standard_input=json.dumps(VALUES))
    wait_until("the release is rolled out", is_rolled_out, timeout_seconds=400)


def list_broker_uids() -> set[str]:
    return {pod["metadata"]["uid"] for pod in get_resource("pods", "--selector=app.kubernetes.io/component=broker")["items"]}


def check_topology(seglog: Path, broker_count: int) -> None:
    brokers = json.loads(run_program(seglog, "broker", "list", "--json"))
    assert len(brokers) == broker_count, brokers
    for broker in brokers:
        node_name = get_resource("pod", f"events-{broker['id']}")["spec"]["nodeName"]
        zone = get_resource("node", node_name)["metadata"]["labels"]["topology.kubernetes.io/zone"]
        assert (broker["datacenter"], broker["rack"]) == (zone, node_name), broker
    assert {broker["datacenter"] for broker in brokers} == set(ZONES), brokers


def check_rolling_restart(runner: PodRunner, chart: Path, seglog: Path, security: Path) -> None:
    kcat = ["kcat", "-b", f"events-0.{DOMAIN}:9092", "-t", "clicks", "-X", "security.protocol=SSL", "-X", f"ssl.ca.location={security}/ca.pem",
            "-X", f"ssl.certificate.location={security}/admin.pem", "-X", f"ssl.key.location={security}/admin.pem"]
    run_program(seglog, "topic", "create", "clicks", "--ranges", "12")
    producers = {"native": subprocess.Popen([seglog, "produce", "clicks"], stdin=subprocess.PIPE, text=True, bufsize=1),
                 "kafka": subprocess.Popen([*kcat, "-P", "-E", "-X", "enable.idempotence=true"], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, bufsize=1)}
    sent_values: list[str] = []
    finished = threading.Event()

    def send_records() -> None:
        while not finished.wait(0.01):
            for name, producer in producers.items():
                sent_values.append(f"{name}-{len(sent_values)}")
                print(sent_values[-1], file=producer.stdin)

    sender = threading.Thread(target=send_records, daemon=True)
    sender.start()
    former_uids = list_broker_uids()
    apply_release(runner, chart, "--set", r"settings.repair\.grace\.period=10m")
    finished.set()
    sender.join()
    for name, producer in producers.items():
        producer.communicate(timeout=120)
        assert producer.returncode == 0, f"the {name} producer exited with {producer.returncode}"
    assert former_uids.isdisjoint(list_broker_uids()), "a broker was not restarted"
    assert runner.max_stopped_count == 1, f"{runner.max_stopped_count} brokers were stopped at once"
    read_values = run_program(*kcat, "-C", "-e", "-q").split()
    assert sorted(read_values) == sorted(sent_values), f"sent {len(sent_values)} records, and read {len(read_values)}"
    print(f"Restarted every broker, one at a time, and read each of {len(sent_values)} records once")


def main(archive: Path, directory: Path) -> None:
    distribution, security = directory / "seglog", directory / "security"
    chart, seglog = distribution / "chart", distribution / "bin/seglog"
    distribution.mkdir()
    run_program("tar", "--no-same-owner", "-xzf", archive, "-C", distribution, "--strip-components=1")
    run_program("sh", "-ec", f"""mount -t tmpfs none /run; ip link set lo up; sysctl -q net.ipv4.ip_forward=1
                                 ip address add {control_plane.ADDRESS}/32 dev lo""")
    os.environ |= {"HOME": str(directory), "KUBECONFIG": str(directory / "config"), "SEGLOG_JAVA_OPTIONS": "-Dsun.net.inetaddr.ttl=2",
                   "SEGLOG_BOOTSTRAP": f"events-0.{DOMAIN}:9093", "SEGLOG_CLIENT_CONFIG": str(security / "admin.properties")}
    control_plane.start_control_plane(directory)
    check_rendering(chart)
    for index in range(9):
        control_plane.add_node(f"node-{index}.example.com", ZONES[index % len(ZONES)])
    runner = PodRunner(directory, distribution)
    run_program("mount", "--bind", runner.hosts_file, "/etc/hosts")
    run_program("sh", "-ec", f"""cd {directory}; PATH={distribution}/bin:$PATH
        seglog-certificates init authority.pem security '*.{DOMAIN}' events.{NAMESPACE}.svc.cluster.local
        seglog-certificates client authority.pem status > security/status.pem
        echo 'status certificate' >> security/users.conf
        echo 'allow status describe cluster' >> security/access.conf
        kubectl create secret generic events-security --from-file=security""")

    apply_release(runner, chart)
    check_topology(seglog, 6)
    assert len(json.loads(run_program(seglog, "shard", "list", "--json"))) == VALUES["shards"]
    print("Installed 6 brokers in 3 zones")
    check_rolling_restart(runner, chart, seglog, security)
    former_uids = list_broker_uids()
    apply_release(runner, chart, "--set", r"settings.repair\.grace\.period=10m,brokers=7")
    assert former_uids < list_broker_uids(), "adding a broker restarted another one"
    check_topology(seglog, 7)
    print("Added a broker without a restart")


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
