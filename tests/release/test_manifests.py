"""Kubernetes accepts the manifests in deploy/, and the extension's containers run as processes."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

import pytest
import yaml

from e2e.commands import get_status
from e2e.support import wait_until
from release.support import SYSTEM_PATH, build_user_environment, run_command
from testkit.mount import REPOSITORY_ROOT
from testkit.store_processes import HTTP_OPENER, generate_loopback_host

pytestmark = [
    pytest.mark.release,
    pytest.mark.xdist_group("manifests"),
    pytest.mark.skipif(os.geteuid() != 0, reason="only root can create the namespaces"),
]

DEPLOY_DIRECTORY = REPOSITORY_ROOT / "deploy"
KUBERNETES_PROGRAMS = REPOSITORY_ROOT / ".tools/kubernetes/bin"
# Runs as process 1 of new namespaces, whose network has only a loopback device.
VALIDATE_MANIFESTS = """
    ip link set lo up
    openssl genrsa -out accounts.key 2048
    echo test-token,administrator,1,system:masters >tokens.csv
    etcd --data-dir etcd --listen-client-urls http://127.0.0.1:2379 \
        --advertise-client-urls http://127.0.0.1:2379 >etcd.log 2>&1 &
    kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certificates \
        --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --endpoint-reconciler-type none \
        --allow-privileged --token-auth-file tokens.csv --service-cluster-ip-range 10.0.0.0/24 \
        --service-account-issuer https://issuer.invalid --service-account-key-file accounts.key \
        --service-account-signing-key-file accounts.key >apiserver.log 2>&1 &
    run_kubectl() {
        kubectl --server https://127.0.0.1:6443 --token test-token \
            --certificate-authority certificates/apiserver.crt "$@"
    }
    until run_kubectl get namespace default >/dev/null 2>&1; do kill -0 $!; sleep 1; done
    # The namespace's label makes a violation of the restricted Pod Security Standard a warning.
    apply="apply --validate=strict --warnings-as-errors"
    run_kubectl $apply --kustomize "$1/extension"
    run_kubectl $apply --filename "$1/mount/kubernetes.yaml"
    run_kubectl $apply --filename "$1/mount/kubernetes.yaml" --namespace shipments 2>&1 || true
"""
# Like the pod's securityContext: a read-only root, two writable volumes, and no capability.
RUN_CONTAINER = """
    mount -t tmpfs -o mode=0755 tmpfs /var/cache
    mkdir /var/cache/application
    mount --bind "$1/cache" /var/cache/application
    mount --bind "$1/temporary" /tmp
    mount -o remount,bind,ro /
    user_id=$2
    shift 2
    exec setpriv --reuid "$user_id" --regid "$user_id" --clear-groups --no-new-privs \
        --bounding-set -all "$@"
"""


def test_api_server_accepts_the_manifests(tmp_path):
    environment = {"HOME": str(tmp_path), "PATH": f"{KUBERNETES_PROGRAMS}:{SYSTEM_PATH}:/usr/sbin"}
    command = ["unshare", "--net", "--pid", "--kill-child", "sh", "-ec", VALIDATE_MANIFESTS, "sh"]
    output = run_command(*command, DEPLOY_DIRECTORY, cwd=tmp_path, env=environment, timeout=240)
    created_names = re.findall(r"deployment.apps/(\S+) created", output)
    assert created_names[:4] == ["reader-us-east-1a", "reader-us-east-1b", "writer", "dashboard"]
    # The control: the privileged sidecar violates the standard of the extension's namespace.
    assert 'would violate PodSecurity "restricted' in output


class Pod:
    """Runs the container of a pod template as process 1 of a PID namespace."""

    def __init__(self, template, directory, environment):
        self.ip = generate_loopback_host()
        [self.container] = template["spec"]["containers"]
        user_id = template["spec"]["securityContext"]["runAsUser"]
        fields = {
            f"metadata.labels['{name}']": value
            for name, value in template["metadata"]["labels"].items()
        }
        fields["status.podIP"] = self.ip
        environment = dict(environment)

        def expand_variables(text):
            return re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], text)

        for variable in self.container["env"]:
            if "value" in variable:
                environment[variable["name"]] = expand_variables(variable["value"])
            else:
                field_path = variable["valueFrom"]["fieldRef"]["fieldPath"]
                environment[variable["name"]] = fields[field_path]
        volume_directory = Path(tempfile.mkdtemp(dir=directory))
        for volume in template["spec"]["volumes"]:
            (volume_directory / volume["name"]).mkdir()
            (volume_directory / volume["name"]).chmod(0o777)
        self.log_path = volume_directory / "container.log"
        command = ["unshare", "--pid", "--mount-proc", "--kill-child", "sh", "-ec", RUN_CONTAINER]
        command += ["sh", volume_directory, str(user_id)]
        command += map(expand_variables, self.container["command"])
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(
                command, cwd=directory, env=environment, stdout=log, stderr=log
            )

    def send_signal(self, signal_number):
        """Signals the container's process 1, and returns the exit code."""
        pid = self.process.pid
        with suppress(FileNotFoundError, ProcessLookupError):
            for child_pid in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
                os.kill(int(child_pid), signal_number)
        return self.process.wait(120)

    def send_request(self, port, path):
        """Returns the body of a successful response from the port named `port`, or None."""
        assert self.process.poll() is None, self.log_path.read_text()
        ports = {entry["name"]: entry["containerPort"] for entry in self.container["ports"]}
        url = f"http://{self.ip}:{ports[port]}{path}"
        with suppress(OSError), HTTP_OPENER.open(url, timeout=30) as response:
            return response.read().decode()

    def wait_for_probe(self, name):
        wait_until(lambda: self.send_request(**self.container[name]["httpGet"]) is not None)

    def list_committed_versions(self):
        log = self.log_path.read_text()
        return [int(version) for version in re.findall(r"committed version (\d+)\n", log)]

    def get_peer_count(self):
        metrics = self.send_request("metrics", "/metrics")
        return int(re.search(r"^pailfs_peer_members\S* (\d+)", metrics, re.M)[1])


@pytest.fixture
def start_pod(installation, url, cleanup):
    output = run_command(
        KUBERNETES_PROGRAMS / "kubectl", "kustomize", DEPLOY_DIRECTORY / "extension"
    )
    templates = {
        resource["metadata"]["name"]: resource["spec"]["template"]
        for resource in yaml.safe_load_all(output)
        if resource["kind"] == "Deployment"
    }
    directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    directory.chmod(0o755)
    for program in DEPLOY_DIRECTORY.glob("extension/*.py"):
        shutil.copy(program, directory)
    dockerfile = (DEPLOY_DIRECTORY / "extension/Dockerfile").read_text()
    assignments = re.search("^ENV (.*)", dockerfile, re.M)[1].split()
    environment = build_user_environment("/") | dict(item.split("=") for item in assignments)
    environment |= {"PATH": f"{installation}/bin:{SYSTEM_PATH}", "PAILFS_URL": url}

    def start_deployment_pod(name):
        pod = Pod(templates[name], directory, environment)
        cleanup.callback(pod.send_signal, signal.SIGKILL)
        cleanup.callback(lambda: print(name, pod.log_path.read_text()))
        return pod

    return start_deployment_pod


def test_standby_takes_over_and_readers_share_within_their_zone(start_pod, url):
    writer = start_pod("writer")
    wait_until(writer.list_committed_versions)
    readers = [start_pod(f"reader-us-east-1{zone}") for zone in "aaabb"]
    for reader in readers:
        reader.wait_for_probe("readinessProbe")
    wait_until(lambda: [reader.get_peer_count() for reader in readers] == [3, 3, 3, 2, 2])

    commit_count = 0
    for signal_number in (signal.SIGTERM, signal.SIGKILL):
        standby = start_pod("writer")
        standby.wait_for_probe("startupProbe")
        for pod in (writer, standby):
            pod.wait_for_probe("livenessProbe")
        assert not standby.list_committed_versions()
        exit_code = writer.send_signal(signal_number)
        assert (exit_code == 0) == (signal_number == signal.SIGTERM)
        commit_count += len(writer.list_committed_versions())
        writer = standby
        version = wait_until(writer.list_committed_versions)[0]
        for reader in readers:
            totals = json.loads(reader.send_request("http", f"/totals?min_version={version}"))
            assert totals["shipment_count"] == totals["max_id"] + 1 > 100 * commit_count

    assert [pod.send_signal(signal.SIGTERM) for pod in [*readers, writer]] == [0] * 6
    # The killed writer's lease remains until it expires.
    assert [lease for lease in get_status(url)["leases"] if not lease["is_writer"]] == []
