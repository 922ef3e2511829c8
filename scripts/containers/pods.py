"""Runs the pods of Kubernetes manifests in mount namespaces, with their files laid out as a kubelet does.

The machine's own /usr stands in for the base image. Pods share its loopback, so each container port gets another number.
"""

import json
import os
import shlex
import shutil
import socket
import ssl
import subprocess
import time
import urllib.request
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import yaml  # type: ignore[import-untyped,unused-ignore]

Manifest = dict[str, Any]


class Image:
    """The root folder and the settings that a Dockerfile describes. An instruction that it cannot follow is an error."""

    def __init__(self, dockerfile: Path, contexts: dict[str, Path], root: Path) -> None:
        self.root = root
        self.environment: list[str] = []
        for line in dockerfile.read_text().splitlines():
            match line.split():
                case [] | ["#", *_]:
                    pass
                case ["FROM", base] if base.startswith("debian:"):
                    for folder in ("usr", "proc", "sys", "dev", "tmp"):
                        (root / folder).mkdir(parents=True)
                    for link in ("bin", "lib", "lib64"):
                        (root / link).symlink_to(f"usr/{link}")
                case ["COPY", ".", target]:
                    shutil.copytree(contexts["."], self.path(target), symlinks=True)
                case ["COPY", context, *names, target]:
                    self.path(target).mkdir(parents=True)
                    for name in names:
                        shutil.copy2(contexts[context.removeprefix("--from=")] / name, self.path(target))
                case ["ENV", setting]:
                    self.environment.append(setting)
                case ["USER", owner]:
                    self.user, self.group = map(int, owner.split(":"))
                case ["ENTRYPOINT", *words]:
                    self.entrypoint: list[str] = json.loads(" ".join(words))
                case _:
                    raise ValueError(f"cannot follow: {line}")

    def path(self, inside: str) -> Path:
        return self.root / inside.lstrip("/")


@dataclass
class Cluster:
    """What has been applied, by kind and name. A secret's data is kept as plain text."""

    folder: Path
    image: Image
    trust: ssl.SSLContext
    objects: dict[tuple[str, str], Manifest] = field(default_factory=dict)

    def apply(self, text: str) -> None:
        for manifest in yaml.safe_load_all(text):
            self.objects[manifest["kind"], manifest["metadata"]["name"]] = manifest
            if manifest["kind"] == "PersistentVolumeClaim":
                self.provision(manifest["metadata"]["name"])

    def set_secret(self, name: str, *files: Path) -> None:
        self.objects["Secret", name] = {"data": {file.name: file.read_text() for file in files}}

    def claim(self, name: str) -> Path:
        return self.folder / "claims" / name

    def provision(self, name: str) -> None:
        (self.claim(name) / "lost+found").mkdir(mode=0o700, parents=True)

    def replicas(self, name: str, *public_ports: int) -> list["Pod"]:
        """Returns the pods of a stateful set. Each has the port that its service leads to at one of the public ports."""
        spec = self.objects["StatefulSet", name]["spec"]
        service = self.objects["Service", name]["spec"]
        assert service["selector"] == spec["template"]["metadata"]["labels"]
        pods = []
        for index, port in zip(range(spec["replicas"]), public_ports, strict=True):
            volumes = list(spec["template"]["spec"]["volumes"])
            for template in spec.get("volumeClaimTemplates", []):
                volume = template["metadata"]["name"]
                self.provision(f"{volume}-{name}-{index}")
                volumes.append({"name": volume, "persistentVolumeClaim": {"claimName": f"{volume}-{name}-{index}"}})
            pod = Pod(self, f"{name}-{index}", spec["template"]["spec"] | {"volumes": volumes})
            pod.ports[service["ports"][0]["targetPort"]] = port
            pods.append(pod)
        return pods


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


class Pod:
    def __init__(self, cluster: Cluster, name: str, spec: Manifest) -> None:
        self.cluster = cluster
        self.name = name
        self.spec = spec
        (self.container,) = spec["containers"]
        self.group = spec["securityContext"]["fsGroup"]
        self.ports = {port["name"]: free_port() for port in self.container.get("ports", [])}
        self.log = cluster.folder / f"{name}.log"
        self.mounts: dict[str, Path] = {}
        self.process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        self.mounts = {volume["name"]: self._prepare(volume) for volume in self.spec["volumes"]}
        command = self.container.get("command", self.cluster.image.entrypoint) + self.container.get("args", [])
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(self.inside(*command), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def refresh(self) -> None:
        """Shows a running pod what its secrets hold now."""
        for volume in self.spec["volumes"]:
            if "projected" in volume:
                self._prepare(volume)

    def inside(self, *command: str) -> list[str]:
        """Returns the command line that runs a command with this pod's mounts and user."""
        image = self.cluster.image
        assert image.user != 0 and self.container["securityContext"]["readOnlyRootFilesystem"]
        steps: list[list[str | Path]] = [
            ["mount", "-o", "bind,ro", image.root, image.root],
            ["mount", "-o", "bind,ro", "/usr", image.path("usr")],
            *(["mount", "--rbind", folder, image.path(folder)] for folder in ("/proc", "/sys", "/dev")),
            ["mount", "-t", "tmpfs", "-o", "size=64m,noexec", "shm", image.path("dev/shm")],
        ]
        for mount in self.container["volumeMounts"]:
            target = image.path(mount["mountPath"])
            target.mkdir(parents=True, exist_ok=True)
            steps.append(["mount", "-o", "bind,ro" if mount.get("readOnly") else "bind", self.mounts[mount["name"]], target])
        user = [f"--reuid={image.user}", f"--regid={image.group}", f"--groups={self.group}", "--no-new-privs", "--bounding-set=-all"]
        steps.append(["exec", "chroot", image.root, "setpriv", *user, "env", "-i", "HOME=/", *image.environment, *command])
        return ["unshare", "--mount", "sh", "-ec", "\n".join(shlex.join(map(str, step)) for step in steps)]

    def passes_probes(self) -> bool:
        assert self.process and self.process.poll() is None, f"{self.name} has ended"
        try:
            for kind in ("startupProbe", "livenessProbe", "readinessProbe"):
                match self.container[kind]:
                    case {"tcpSocket": {"port": port}}:
                        socket.create_connection(("127.0.0.1", self.ports[port])).close()
                    case probe:
                        get = probe["httpGet"]
                        url = f"{get.get('scheme', 'HTTP').lower()}://127.0.0.1:{self.ports[get['port']]}{get['path']}"
                        urllib.request.urlopen(url, timeout=probe.get("timeoutSeconds", 1), context=self.cluster.trust).close()
        except OSError:
            return False
        return True

    def _prepare(self, volume: Manifest) -> Path:
        folder = self.cluster.folder / self.name / str(volume["name"])
        if "projected" in volume:
            self._project(volume["projected"], folder)
        elif "emptyDir" in volume:
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir(parents=True)
            self._give(folder, 0o2777)
        else:
            folder = self.cluster.claim(volume["persistentVolumeClaim"]["claimName"])
            # Some drivers do this at every start, whatever fsGroupChangePolicy says.
            for path in (folder, *folder.rglob("*")):
                self._give(path, path.stat().st_mode | (0o2770 if path.is_dir() else 0o660))
        return folder

    def _project(self, projection: Manifest, folder: Path) -> None:
        """Each name is a link through ..data, which is switched to a new folder at each change. Root owns them all."""
        version = folder / f"..{time.time_ns()}"
        version.mkdir(parents=True)
        self._give(folder, 0o3777)
        self._give(version, 0o2755)
        for source in projection["sources"]:
            ((kind, reference),) = source.items()
            for name, text in self.cluster.objects[kind[0].upper() + kind[1:], reference["name"]]["data"].items():
                for port in self.container["ports"]:
                    text = text.replace(f'"0.0.0.0:{port["containerPort"]}"', f'"127.0.0.1:{self.ports[port["name"]]}"')
                (version / name).write_text(text)
                self._give(version / name, projection["defaultMode"] | 0o440)
        (folder / "..data_tmp").symlink_to(version.name)
        (folder / "..data_tmp").replace(folder / "..data")
        for file in version.iterdir():
            if not (folder / file.name).is_symlink():
                (folder / file.name).symlink_to(f"..data/{file.name}")

    def _give(self, path: Path, mode: int) -> None:
        os.chown(path, -1, self.group)
        path.chmod(mode)
