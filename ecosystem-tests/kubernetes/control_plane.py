"""A Kubernetes control plane without kubelets, inside the caller's network namespace."""

import json
import secrets
import subprocess
import time
from pathlib import Path
from typing import Any, Callable

ADDRESS = "10.0.0.1"
PORT = 6443
NAMESPACE = "streaming"
CONTROLLERS = "statefulset,job,persistentvolume-binder,serviceaccount,root-ca-cert-publisher,garbagecollector,disruption"

Resource = dict[str, Any]


def run_program(*command: str | Path, standard_input: str = "") -> str:
    """Returns the output, or raises RuntimeError with the error output."""
    result = subprocess.run(command, input=standard_input, capture_output=True, text=True, timeout=600)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout


def wait_until(description: str, condition: Callable[[], object], timeout_seconds: float = 180) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(0.5)


def apply_resource(kind: str, name: str, labels: dict[str, str], **fields: Any) -> None:
    resource = {"apiVersion": "v1", "kind": kind, "metadata": {"name": name, "labels": labels}, **fields}
    run_program("kubectl", "create", "-f", "-", standard_input=json.dumps(resource))


def get_resource(*names: str) -> Resource:
    return json.loads(run_program("kubectl", "get", *names, "-o", "json"))


def start_control_plane(directory: Path) -> None:
    """Starts the servers, and writes the file `config` for kubectl and helm."""

    def start_server(program: str, *options: str) -> None:
        subprocess.Popen([program, *options], stdout=(directory / f"{program}.log").open("w"), stderr=subprocess.STDOUT)

    key, certificate, config = directory / "key.pem", directory / "ca.pem", directory / "config"
    run_program("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", certificate,
                "-subj", "/CN=kubernetes", "-addext", f"subjectAltName=IP:{ADDRESS}")
    token = secrets.token_hex()
    (directory / "tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
    config.write_text(json.dumps({
        "clusters": [{"name": "test", "cluster": {"server": f"https://{ADDRESS}:{PORT}", "certificate-authority": str(certificate)}}],
        "users": [{"name": "test", "user": {"token": token}}],
        "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test", "namespace": NAMESPACE}}],
        "current-context": "test",
    }))
    start_server("etcd", f"--data-dir={directory}/etcd")
    start_server("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", f"--advertise-address={ADDRESS}",
                 f"--tls-cert-file={certificate}", f"--tls-private-key-file={key}", f"--token-auth-file={directory}/tokens.csv",
                 "--authorization-mode=RBAC", "--service-account-issuer=test", f"--service-account-key-file={key}",
                 f"--service-account-signing-key-file={key}", "--service-cluster-ip-range=10.96.0.0/24",
                 "--disable-admission-plugins=TaintNodesByCondition")
    wait_until("the API server is ready",
               lambda: subprocess.run(["kubectl", "get", "--raw", "/readyz"], capture_output=True).returncode == 0)
    options = (f"--kubeconfig={config}", "--leader-elect=false", "--secure-port=0")
    start_server("kube-controller-manager", *options, f"--controllers={CONTROLLERS}", f"--root-ca-file={certificate}")
    start_server("kube-scheduler", *options)
    apply_resource("Namespace", NAMESPACE, {"pod-security.kubernetes.io/enforce": "restricted"})


def add_node(name: str, zone: str) -> None:
    """Adds a node, and a volume that any node can mount."""
    capacity = {"cpu": "8", "memory": "32Gi", "pods": "10"}
    apply_resource("Node", name, {"topology.kubernetes.io/zone": zone, "kubernetes.io/hostname": name},
                   status={"capacity": capacity, "allocatable": capacity})
    apply_resource("PersistentVolume", name, {},
                   spec={"capacity": {"storage": "100Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": f"/{name}"}})
