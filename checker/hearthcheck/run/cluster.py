"""Real `hearth` processes on loopback, set up as the operator's manual says."""

import asyncio
import logging
import os
import secrets
import signal
import socket
import subprocess
import tomllib
from collections.abc import Awaitable, Callable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from itertools import count, cycle, product
from pathlib import Path
from time import monotonic

from nacl.signing import SigningKey

from ..model.formats import Device, Map, base32, did_of, unbase32
from .connection import LOST, Caller, World
from .links import Links
from .tls import Certificate

RECOVERY_S = 90.0
ZONES = "abc"
"""A cluster has zones if that gives each at least two nodes."""

log = logging.getLogger(__name__)


class Stuck(Exception):
    """The cluster did not do what its manual says that it will."""


async def until(condition: Callable[[], Awaitable[bool]], what: str) -> None:
    try:
        async with asyncio.timeout(RECOVERY_S):
            while not await condition():
                await asyncio.sleep(0.1)
    except TimeoutError:
        raise Stuck(f"waited {RECOVERY_S:.0f} s for {what}") from None


def claim_network() -> tuple[str, socket.socket]:
    """A loopback /24 that no other run takes while the socket is open."""
    claim = socket.socket(type=socket.SOCK_DGRAM)
    for _ in range(1000):
        network = f"127.{201 + secrets.randbelow(50)}.{secrets.randbelow(256)}"
        with suppress(OSError):
            claim.bind((f"{network}.1", 7699))
            return network, claim
    raise OSError("no loopback network is free")


def free_ports(ip: str, wanted: int) -> list[int]:
    with ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server((ip, 0))) for _ in range(wanted)]
        return [bound.getsockname()[1] for bound in sockets]


@dataclass(eq=False)
class Process:
    name: str
    command: list[str]
    log_file: Path
    running: subprocess.Popen[bytes] | None = None
    terminated_at: float = 0
    """When it last stopped cleanly."""

    def start(self) -> None:
        log.info("  start %s", self.name)
        with self.log_file.open("ab") as out:
            self.running = subprocess.Popen(self.command, stdout=out, stderr=out)

    def check_alive(self) -> None:
        if self.running and (code := self.running.poll()) is not None:
            self.running = None
            raise Stuck(f"{self.name} exited by itself with {code}; see {self.log_file}")

    async def stop(self, how: signal.Signals = signal.SIGKILL) -> None:
        self.check_alive()
        if running := self.running:
            log.info("  %s %s", how.name, self.name)
            running.send_signal(how)
            await asyncio.to_thread(running.wait)
            self.running = None
            if how == signal.SIGTERM:
                self.terminated_at = monotonic()

    def close(self) -> None:
        if self.running:
            self.running.kill()
            self.running.wait()

    def pause(self) -> None:
        """Returns once the process has stopped."""
        assert self.running
        log.info("  pause %s", self.name)
        self.running.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.running.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self) -> None:
        assert self.running
        if os.waitid(os.P_PID, self.running.pid, os.WCONTINUED | os.WNOHANG):
            raise Stuck(f"something else woke {self.name}, so this run shows nothing")
        self.running.send_signal(signal.SIGCONT)


@dataclass(eq=False)
class Node:
    number: int
    ip: str
    folder: Path
    addresses: str
    """As `--node` takes them."""
    url: str
    admin: str
    process: Process
    zone: str | None

    @property
    def name(self) -> str:
        return self.process.name

    @property
    def config(self) -> Path:
        return self.folder / "config.toml"

    @property
    def token_file(self) -> Path:
        return self.folder / "credentials/admin.token"

    @property
    def data(self) -> Path:
        return self.folder / "data"


class Cluster:
    """Its addresses are in a 127.x.y.0/24 that it has claimed, so runs cannot meet."""

    def __init__(self, world: World, hearth: Path, folder: Path, flags: list[str]) -> None:
        self.world, self.hearth, self.folder, self.flags = world, str(hearth), folder, flags
        self.links = Links()
        self.nodes: list[Node] = []
        self.relays: list[Process] = []
        self.replicas = 0
        self.certificate: Certificate | None = None
        self._policy: list[str] = []
        self._relay_credentials = folder / "relay.toml"
        self._network, self._claim = claim_network()
        self._numbers = count(1)
        self._unused_numbers: list[int] = []
        self._has_made_token = False
        self._relay_ports = free_ports(f"{self._network}.254", 2)
        folder.mkdir()

    def use_tls(self) -> Path:
        """Call it before `found`. Gives the certificate that clients must trust."""
        self.certificate = Certificate(self.folder, self._network)
        self.flags = [*self.flags, *self.certificate.flags]
        return self.certificate.file

    def operator(self) -> Caller:
        """A relay's credentials read every group, whomever a seal keeps out."""
        pass_ = tomllib.loads(self._relay_credentials.read_text())
        host, seed, grant = (unbase32(pass_[field]) for field in ("host", "seed", "grant"))
        return Caller.of(Device(did_of(host), SigningKey(seed), grant))

    def url(self, address: str) -> str:
        return f"{'wss' if self.certificate else 'ws'}://{address}"

    def members_addresses(self, wanted: int) -> list[str]:
        ip = f"{self._network}.253"
        return [f"{ip}:{port}" for port in free_ports(ip, wanted)]

    async def found(self, size: int, replicas: int, shards: int, founders: Sequence[str]) -> None:
        self.replicas = replicas
        self._policy = [f"--replicas={replicas}", *(f"--founder={did}" for did in founders)]
        zones = cycle(ZONES if size >= 2 * len(ZONES) else [None])
        self.nodes = [self._plan_node(next(zones)) for _ in range(size)]
        await self._write_and_start("init", f"--shards={shards}")
        authority = f"--authority={self.folder}/authority"
        await self.run("relay", "credentials", authority, f"--out={self._relay_credentials}")
        await self.restart_relays()

    async def restore(self, backup: Path) -> None:
        """Starts a new cluster at the addresses of this one, whose nodes have stopped."""
        host_key = f"--host-key={self.folder}/authority/host.key"
        self.folder /= "restored"
        for number, node in enumerate(self.nodes, 1):
            node.number, node.folder = number, self.folder / f"node-{number}"
            node.process.command = self._command(node.folder)
        # A token may be for a node that the backup lacks, and the command cannot see that one.
        answers = ["--old-nodes-stopped"] if self._has_made_token else []
        await self._write_and_start("restore", str(backup), host_key, *answers)

    async def recover(self) -> str:
        """Begins a new epoch from the disks that are left, whatever they lack."""
        answers = ["--without-groups", "--without-backup"]
        answers += [f"--without={number}" for number in self._unused_numbers]
        return await self.operate("recover", "--accept-loss", *answers)

    async def _write_and_start(self, *how: str) -> None:
        nodes = [f"--node={node.addresses}" for node in self.nodes]
        await self.run("cluster", *how, f"--dir={self.folder}", *self._policy, *nodes)
        for node in self.nodes:
            self._start_node(node)
        await self.settle()

    async def restart_relays(self) -> None:
        """Starts a relay on the nodes that there are now, and a second one behind it."""
        for relay in self.relays:
            await relay.stop()
        self.relays = []
        upstreams = [node.url for node in self.nodes]
        for number, port in enumerate(self._relay_ports, 1):
            name, address = f"relay-{number}", f"{self._network}.254:{port}"
            command = self.relay_command(address, upstreams)
            self.relays.append(Process(name, command, self.folder / f"{name}.log"))
            self.relays[-1].start()
            self.world.urls[name] = self.url(address)
            upstreams = [self.url(address)]

    def relay_command(self, address: str, upstreams: Sequence[str]) -> list[str]:
        command = [self.hearth, "relay", "run", f"--credentials={self._relay_credentials}"]
        if self.certificate:
            command += [*self.certificate.flags, f"--upstream-ca={self.certificate.file}"]
        return [*command, f"--listen={address}", *(f"--upstream={url}" for url in upstreams)]

    async def add_node(self, zone: str | None) -> Node:
        node = self._plan_node(zone)
        self._has_made_token = True
        token = await self.operate("token", f"--authority={self.folder}/authority")
        await self.run(
            "cluster",
            "join",
            f"--token={token}",
            f"--dir={node.folder}",
            f"--node={node.addresses}",
        )
        self.nodes.append(node)
        self._start_node(node)
        return node

    def note_unused_token(self) -> None:
        """It has taken a node's number, which `recover` will ask about."""
        self._has_made_token = True
        self._unused_numbers.append(next(self._numbers))

    async def remove_node(self, node: Node) -> None:
        """Drains and removes a node, which then stops by itself."""
        self.nodes.remove(node)
        running, node.process.running = node.process.running, None
        assert running
        try:
            await self.operate("drain", str(node.number))
            await self.operate("remove", str(node.number))

            async def stopped() -> bool:
                return running.poll() is not None

            await until(stopped, f"the removed {node.name} to stop")
        finally:
            running.kill()
            running.wait()
        del self.world.urls[node.name]

    async def settle(self) -> None:
        """Waits until every node is ready and nothing moves."""
        try:
            await until(self._at_rest, "every node to be ready, and the cluster at rest")
        except Stuck:
            for node, page in product(self.nodes, ("status", "cluster")):
                with suppress(*LOST):
                    log.info("  %s of %s: %s", page, node.name, await self.look(node, page))
            raise

    async def look(self, node: Node, page: str) -> Map:
        headers = {"Authorization": f"Bearer {node.token_file.read_text().strip()}"}
        url = f"{node.admin}/{page}"
        async with self.world.session.get(url, headers=headers, raise_for_status=True) as answer:
            shown: Map = await answer.json()
        return shown

    async def replicas_of(self, group: bytes) -> list[Node]:
        numbers: list[int] = []

        async def are_named() -> bool:
            with suppress(*LOST):
                numbers[:] = (await self.look(self.nodes[0], f"groups/{base32(group)}"))["replicas"]
            return len(numbers) == self.replicas

        await until(are_named, "a node to name a group's replicas")
        return [node for node in self.nodes if node.number in numbers]

    async def operate(self, *arguments: str) -> str:
        return await self.run("cluster", *arguments, f"--config={self.nodes[0].config}")

    async def run(self, *arguments: str) -> str:
        command = [self.hearth, *arguments]
        what = " ".join(["hearth", *arguments[:2]])
        try:
            done = await asyncio.to_thread(
                subprocess.run, command, capture_output=True, text=True, timeout=RECOVERY_S
            )
        except subprocess.TimeoutExpired:
            raise Stuck(f"`{what}` did not end in {RECOVERY_S:.0f} s") from None
        if done.returncode:
            raise Stuck(f"`{what}` failed: {done.stderr.strip()}")
        return done.stdout.strip()

    def processes(self) -> list[Process]:
        return [node.process for node in self.nodes] + self.relays

    def close(self) -> None:
        self.links.close()
        for process in self.processes():
            process.close()
        self._claim.close()

    def _plan_node(self, zone: str | None) -> Node:
        number = next(self._numbers)
        name, ip = f"node-{number}", f"{self._network}.{number}"
        client, peer, admin = ports = free_ports(ip, 3)
        while (proxy := self.links.listen(ip, peer)) in ports:
            client, peer, admin = ports = free_ports(ip, 3)
        addresses = ",".join(f"{ip}:{port}" for port in (*ports, proxy))
        addresses += f",zone={zone}" if zone else ""
        folder = self.folder / name
        process = Process(name, self._command(folder), self.folder / f"{name}.log")
        urls = self.url(f"{ip}:{client}"), f"http://{ip}:{admin}"
        return Node(number, ip, folder, addresses, *urls, process, zone)

    def _command(self, folder: Path) -> list[str]:
        return [self.hearth, "server", f"--config={folder}/config.toml", *self.flags]

    def _start_node(self, node: Node) -> None:
        node.process.start()
        self.world.urls[node.name] = node.url

    async def _at_rest(self) -> bool:
        for process in self.processes():
            process.check_alive()
        with suppress(*LOST):
            for node in self.nodes:
                async with self.world.session.get(f"{node.admin}/ready") as ready:
                    if not ready.ok:
                        return False
                if not (await self.look(node, "cluster"))["atRest"]:
                    return False
            return True
        return False
