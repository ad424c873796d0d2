"""Stands in for the kubelets: runs each scheduled pod as processes in its own network namespace.

A container is a bubblewrap sandbox with a read-only root, the pod's user and no capabilities. It has the
host's programs and the unpacked distribution instead of the image.
"""

import base64
import itertools
import json
import math
import os
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

from control_plane import ADDRESS, NAMESPACE, PORT, Resource, get_resource, run_program


class PodRunner:
    def __init__(self, directory: Path, distribution: Path) -> None:
        self.directory = directory
        self.distribution = distribution
        self.hosts_file = directory / "hosts"
        self.failures: list[str] = []
        self.max_stopped_count = 0
        self._addresses_by_host = {"localhost": "127.0.0.1"}
        self._stopped_names: set[str] = set()
        self._lock = threading.Lock()
        self.hosts_file.write_text("127.0.0.1 localhost\n")
        threading.Thread(target=self._watch_pods, daemon=True).start()

    def publish_address(self, host: str, address: str) -> None:
        with self._lock, self.hosts_file.open("r+") as file:
            self._addresses_by_host[host] = address
            # Lines of one width never shrink the file, so a reader sees no gap.
            file.write("".join(f"{value:15} {name}\n" for name, value in self._addresses_by_host.items()))

    def set_stopped(self, name: str, stopped: bool) -> None:
        """Tracks the brokers between their SIGTERM and their next readiness."""
        with self._lock:
            (self._stopped_names.add if stopped else self._stopped_names.discard)(name)
            self.max_stopped_count = max(self.max_stopped_count, len(self._stopped_names))

    def _watch_pods(self) -> None:
        pods_by_uid: dict[str, Pod] = {}
        indexes = itertools.count(1)
        while True:
            for resource in get_resource("pods")["items"]:
                uid = resource["metadata"]["uid"]
                if uid not in pods_by_uid and "nodeName" in resource["spec"]:
                    pods_by_uid[uid] = Pod(self, resource, next(indexes))
                    threading.Thread(target=pods_by_uid[uid].run_pod, daemon=True).start()
                if uid in pods_by_uid and "deletionTimestamp" in resource["metadata"]:
                    pods_by_uid[uid].terminating.set()
            time.sleep(0.5)


class Pod:
    def __init__(self, runner: PodRunner, resource: Resource, index: int) -> None:
        self.terminating = threading.Event()
        self._runner = runner
        self._resource = resource
        self._spec = resource["spec"]
        self._name = resource["metadata"]["name"]
        self._index = index
        self._address = f"10.1.{index}.2"
        self._directory = runner.directory / f"pod-{index}"
        self._log = (runner.directory / f"{self._name}.log").open("a")

    def run_pod(self) -> None:
        try:
            self._create_network()
            self._volumes = {volume["name"]: self._create_volume(volume) for volume in self._spec["volumes"]}
            for container in self._spec.get("initContainers", []):
                self._require_success(container["name"], self._start_command(container, container["command"]))
            (container,) = self._spec["containers"]
            process = self._start_command(container, container["command"])
            if "readinessProbe" in container:
                self._supervise_server(container, process)
            else:
                self._require_success(container["name"], process)
                self._set_status({"phase": "Succeeded"})
        except Exception as error:
            self._runner.failures.append(f"pod {self._name}: {error!r}")

    def _supervise_server(self, container: Resource, process: subprocess.Popen[bytes]) -> None:
        ready = False
        while not self.terminating.wait(0.5):
            if process.poll() is not None:
                raise AssertionError(f"the container exited with {process.returncode}")
            if not ready and all(self._run_probe(container, container[f"{kind}Probe"]) for kind in ("startup", "liveness", "readiness")):
                ready = True
                self._runner.set_stopped(self._name, False)
                self._set_status({"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]})
        self._require_success("preStop", self._start_command(container, container["lifecycle"]["preStop"]["exec"]["command"]))
        self._runner.set_stopped(self._name, True)
        os.kill(int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()), signal.SIGTERM)
        process.wait(self._spec["terminationGracePeriodSeconds"])
        run_program("ip", "link", "delete", f"pod{self._index}")
        run_program("kubectl", "delete", "pod", self._name, "--force", "--grace-period=0", "--wait=false")

    def _run_probe(self, container: Resource, probe: Resource) -> bool:
        request = probe["httpGet"]
        port = next(port["containerPort"] for port in container["ports"] if port["name"] == request["port"])
        url = f"{request['scheme'].lower()}://{self._address}:{port}{request['path']}"
        # A kubelet does not verify certificates either.
        return subprocess.run(["curl", "--insecure", "--fail", "--max-time", "5", url], capture_output=True).returncode == 0

    def _set_status(self, status: Resource) -> None:
        run_program("kubectl", "patch", "pod", self._name, "--subresource=status", "--type=merge", "-p", json.dumps({"status": status}))

    @staticmethod
    def _require_success(name: str, process: subprocess.Popen[bytes]) -> None:
        if process.wait() != 0:
            raise AssertionError(f"{name} exited with {process.returncode}")

    def _create_network(self) -> None:
        name, gateway = f"pod{self._index}", f"10.1.{self._index}.1"
        run_program("sh", "-ec", f"""
            ip netns add {name}
            ip link add {name} type veth peer name eth0 netns {name}
            ip address add {gateway}/24 dev {name}
            ip link set {name} up
            ip -n {name} address add {self._address}/24 dev eth0
            ip -n {name} link set eth0 up
            ip -n {name} link set lo up
            ip -n {name} route add default via {gateway}""")
        if "subdomain" in self._spec:
            self._runner.publish_address(f"{self._name}.{self._spec['subdomain']}.{NAMESPACE}.svc.cluster.local", self._address)

    def _create_volume(self, volume: Resource) -> Path:
        directory = self._directory / volume["name"]
        files: dict[str, str] = {}
        if "persistentVolumeClaim" in volume:
            directory = self._runner.directory / "volumes" / volume["persistentVolumeClaim"]["claimName"]
        elif "secret" in volume:
            encoded_files = get_resource("secret", volume["secret"]["secretName"])["data"]
            files = {item["path"]: base64.b64decode(encoded_files[item["key"]]).decode() for item in volume["secret"]["items"]}
        elif "configMap" in volume:
            files = get_resource("configmap", volume["configMap"]["name"])["data"]
        elif "projected" in volume:
            files = get_resource("configmap", "kube-root-ca.crt")["data"]
            files["token"] = run_program("kubectl", "create", "token", self._spec["serviceAccountName"]).strip()
        directory.mkdir(parents=True, exist_ok=True)
        for name, text in files.items():
            (directory / name).write_text(text)
        return directory

    def _resolve_environment(self, container: Resource) -> dict[str, str]:
        metadata = self._resource["metadata"]
        fields = {"spec.nodeName": self._spec["nodeName"], "metadata.name": self._name}
        fields |= {f"metadata.labels['{key}']": value for key, value in metadata["labels"].items()}
        environment = {"PATH": "/opt/seglog/bin:/usr/bin:/bin", "HOME": "/tmp", "JAVA_HOME": "/opt/java/openjdk",
                       "KUBERNETES_SERVICE_HOST": ADDRESS, "KUBERNETES_SERVICE_PORT": str(PORT)}
        for variable in container["env"]:
            source = variable.get("valueFrom", {})
            if "fieldRef" in source:
                value = fields[source["fieldRef"]["fieldPath"]]
            elif "resourceFieldRef" in source:
                kind, name = source["resourceFieldRef"]["resource"].split(".")
                value = str(math.ceil(float(container["resources"][kind][name])))
            else:
                value = expand_variables(variable["value"], environment)
            environment[variable["name"]] = value
        return environment

    def _start_command(self, container: Resource, command: list[str]) -> subprocess.Popen[bytes]:
        user = self._spec["securityContext"]
        sandbox = ["nsenter", f"--net=/run/netns/pod{self._index}", "bwrap", "--unshare-user", "--cap-drop", "ALL",
                   "--uid", str(user["runAsUser"]), "--gid", str(user["runAsGroup"]), "--dev", "/dev", "--bind", "/proc", "/proc"]
        for path in ("/usr", "/bin", "/lib", "/lib64", "/etc/alternatives", "/etc/ld.so.cache"):
            sandbox += ["--ro-bind-try", path, path]
        sandbox += ["--ro-bind", os.environ["JAVA_HOME"], "/opt/java/openjdk", "--ro-bind", str(self._runner.hosts_file), "/etc/hosts"]
        for name in ("bin", "lib"):
            sandbox += ["--ro-bind", str(self._runner.distribution / name), f"/opt/seglog/{name}"]
        for mount in container["volumeMounts"]:
            sandbox += ["--ro-bind" if mount.get("readOnly") else "--bind", str(self._volumes[mount["name"]]), mount["mountPath"]]
        environment = self._resolve_environment(container)
        arguments = [expand_variables(argument, environment) for argument in command]
        return subprocess.Popen([*sandbox, "--remount-ro", "/", "--chdir", "/", *arguments], env=environment, stdout=self._log, stderr=self._log)


def expand_variables(text: str, environment: dict[str, str]) -> str:
    return re.sub(r"\$\((\w+)\)", lambda match: environment.get(match[1], match[0]), text)
