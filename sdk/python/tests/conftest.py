"""Real clusters, started with `tollgate up` as a user would."""

import os
import random
import re
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from tollgate import Client, Coin, Output, Payment, SecretKey

ROOT = Path(__file__).parents[3]
BINARY = ROOT / os.environ.get("TOLLGATE_BINARY", "target/release/tollgate")


@dataclass
class Cluster:
    folder: Path
    endpoints: list[str]
    pids: list[int]
    witness_pids: list[int]

    @property
    def admin(self) -> Path:
        return self.folder / "tollgate-data/admin"

    @property
    def index_url(self) -> str:
        host, _, port = self.endpoints[0].rpartition(":")
        return f"{host}:{int(port) + 4000}"

    @property
    def token(self) -> str:
        return (self.admin / "client.token").read_text().strip()

    @property
    def admin_token(self) -> str:
        return (self.admin / "admin.token").read_text().strip()

    @property
    def issuer(self) -> SecretKey:
        return SecretKey.load(self.admin / "issuer.key")

    def client(self, endpoints: list[str] | None = None, deadline_s: float = 60) -> Client:
        """It starts at the first endpoint, so that a test knows which node to harm."""
        endpoints, ca = endpoints or self.endpoints, self.admin / "ca.pem"
        return Client(endpoints, token=self.token, ca=ca, deadline_s=deadline_s, in_order=True)

    def mint(self, owner: SecretKey, *amounts: int) -> tuple[Coin, ...]:
        mint = Payment.mint(Output(owner.public, amount) for amount in amounts)
        with self.client() as client:
            client.submit(mint.sign(client.ledger, self.issuer))
        return mint.coins


def free_first_port() -> int:
    """Three nodes, three witnesses and the index use five runs of ports, which are 1,000 apart.

    Like the Rust tests' `some_port`, it reserves their last three digits until this process ends."""
    while True:
        digits = random.randrange(0, 800, 4)
        first = random.randrange(10_000, 28_000, 1000) + digits
        try:
            with ExitStack() as held:
                for offset in (1000 * run + port for run in range(5) for port in range(3)):
                    held.enter_context(socket.create_server(("127.0.0.1", first + offset)))
                reservation = held.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                reservation.bind(("127.0.0.1", 10_000 + digits))
                reservation.detach()
        except OSError:
            continue
        return first


@contextmanager
def up(*flags: str) -> Iterator[Cluster]:
    command = [str(BINARY), "up", "--nodes", "3", "--port", str(free_first_port()), *flags]
    with (
        TemporaryDirectory(prefix="tollgate-") as folder,
        subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True) as process,
    ):
        try:
            cluster = Cluster(Path(folder), [], [], [])
            for line in process.stdout or []:
                if node := re.search(r"(https?://\S+) +pid (\d+)", line):
                    cluster.endpoints.append(node[1])
                    cluster.pids.append(int(node[2]))
                if witness := re.search(r"witness-.* pid (\d+)", line):
                    cluster.witness_pids.append(int(witness[1]))
                if line.startswith("Ready"):
                    break
            assert len(cluster.endpoints) == 3, "the cluster did not start"
            yield cluster
        finally:
            process.terminate()
            process.communicate()


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    """With TLS and credentials."""
    with up("--secure") as cluster:
        yield cluster
