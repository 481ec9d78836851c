#!/usr/bin/env python3
"""Upgrades a three-node host of an earlier release, and compares all that it held.

    packaging/try/upgrade.py OLD_PROGRAM NEW_PROGRAM

It follows the changelog's steps, and uses only the command line. If it fails, it leaves its folder.
"""

import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, build_opener

FILE = random.Random(1).randbytes(150_000).hex().encode()
NODES = ("node-1", "node-2", "node-3")
# Each process has a loopback address of its own, so that several runs can go side by side.
NETWORK = f"127.{random.randrange(200, 250)}.{random.randrange(250)}"
NAMES = (*NODES, "relay", "ann", "bob", "phone", "reader", "nowhere")
ADDRESS = {name: f"{NETWORK}.{at}" for at, name in enumerate(NAMES, 1)}
LAYOUT = [f"--node={it}:7700,{it}:7701,{it}:7702" for it in map(ADDRESS.get, NODES)]
CONFIG = "--config=cluster/node-1/config.toml"
QUEUED = 20
# The exit code of a command that the host has yet to answer.
PENDING = 4


def until(what: str, probe: Callable[[], Any]) -> Any:
    """What `probe` gives, once that is true."""
    deadline, last = time.monotonic() + 120, None
    while time.monotonic() < deadline:
        try:
            if last := probe():
                return last
        except (OSError, RuntimeError) as error:
            last = error
        time.sleep(0.2)
    raise TimeoutError(f"{what}: {last}")


def run(program: Path, *words: str, typed: str = "", code: int = 0) -> str:
    done = subprocess.run([program, *words], input=typed, capture_output=True, text=True)
    if done.returncode != code:
        raise RuntimeError(f"{words} exits with {done.returncode}: {done.stdout}{done.stderr}")
    return done.stdout


def admin(node: str, path: str) -> bytes:
    with build_opener(ProxyHandler({})).open(f"http://{ADDRESS[node]}:7702{path}", None, 5) as it:
        return bytes(it.read())


class Machine:
    """Runs processes in the working folder, with the program that is installed."""

    def __init__(self, program: Path) -> None:
        self.program = program
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def run(self, *words: str) -> str:
        return run(self.program, *words)

    def start(self, name: str, *words: str) -> None:
        self.stop(name)
        with Path(f"{name}.{self.program.name}.log").open("ab") as log:
            self.running[name] = subprocess.Popen([self.program, *words], stdout=log, stderr=log)

    def stop(self, *names: str) -> None:
        stopping = [self.running.pop(it) for it in names if it in self.running]
        for process in stopping:
            process.terminate()
        for process in stopping:
            process.wait()

    def start_nodes(self) -> None:
        for node in NODES:
            self.start(node, "server", f"--config=cluster/{node}/config.toml", "--log-mib=1")
        until("the nodes are ready", lambda: [admin(it, "/ready") for it in NODES])

    def start_services(self) -> None:
        upstreams = [f"--upstream=ws://{ADDRESS[it]}:7700" for it in NODES]
        listen = f"--listen={ADDRESS['relay']}:7700"
        self.start("relay", "relay", "run", "--credentials=relay.toml", listen, *upstreams)
        if "follow" in self.run("cluster", "--help"):
            self.start("follow", "cluster", "follow", "following", CONFIG)

    def until_followed(self) -> None:
        began = time.monotonic()

        def has_caught_up() -> bool:
            lag = re.search(rb"^hearth_backup_lag_seconds (.*)", admin("node-1", "/metrics"), re.M)
            return lag is not None and float(lag[1]) < time.monotonic() - began

        if "follow" in self.running:
            until("the backup catches up", has_caught_up)


class Member:
    """A personal server, and the command line of the program that it was started with."""

    def __init__(self, machine: Machine, name: str, *servers: str) -> None:
        self.machine, self.name = machine, name
        self.start(*servers)

    def start(self, *servers: str) -> None:
        listen = [f"--listen={ADDRESS[self.name]}:7800", f"--peer-listen={ADDRESS[self.name]}:7801"]
        dialled = [f"--server=ws://{ADDRESS[it]}:7700" for it in servers or NODES]
        self.machine.start(self.name, "--home", self.name, "home", *listen, *dialled)
        self.program = self.machine.program
        until(f"{self.name} starts", lambda: self("account", "list"))

    def __call__(self, *words: str, typed: str = "", code: int = 0) -> Any:
        output = run(self.program, "--home", self.name, "--json", *words, typed=typed, code=code)
        return json.loads(output.splitlines()[-1])

    def save(self, *words: str) -> Any:
        return self(*words, "--wait=60")

    def fresh(self, *words: str) -> Any:
        return until(f"{self.name}: {words}", lambda: not (it := self(*words)).get("stale") and it)

    def posts(self, group: str, channel: str = "general") -> list[dict[str, Any]]:
        posts = self.fresh("read", group, channel, "--limit=10000")["posts"]
        fields = ("seq", "uri", "status", "text", "attachments", "parent", "reactions")
        return [{field: post[field] for field in fields} for post in posts]

    def texts(self, group: str, channel: str = "general") -> list[str | None]:
        return [it["text"] for it in self.posts(group, channel)]

    def roots(self, source: str) -> list[Any]:
        audit = self.fresh("audit", source)
        assert audit["sound"], audit
        return [audit[it] for it in ("seq", "logRoot", "stateRoot")]

    def file(self, group: str, uri: str) -> bytes:
        saved = Path("saved")
        saved.unlink(missing_ok=True)
        until("the file is there", lambda: self("save", uri, saved.name, "--group", group))
        return saved.read_bytes()


def main_job(writer: Member, reader: Member, group: str, channel: str = "general") -> None:
    text = random.randbytes(8).hex()
    uri = writer.save("post", group, channel, text)["uri"]
    until("the post is shown", lambda: text in reader.texts(group, channel))
    writer.save("retract", uri)
    until("the post is hidden", lambda: text not in reader.texts(group, channel))


class Group:
    """A group with some of everything, and what the old program said of it."""

    def __init__(self, ann: Member, bob: Member, *flags: str) -> None:
        self.id = ann.save("group", "create", f"Choir {len(flags)}", *flags)["group"]
        bob.save("join", ann.save("invite", "create", self.id)["code"])
        bob.fresh("read", self.id, "general")
        self.revised = ann.save("post", self.id, "general", "a draft")["uri"]
        ann.save("revise", self.revised, "revised ⛵")
        bob.save("retract", bob.save("post", self.id, "general", "a regret")["uri"])
        ann.save("hide", bob.save("post", self.id, "general", "an advert")["uri"])
        bob.save("post", self.id, "general", "a reply", "--reply-to", self.revised)
        bob.save("react", self.revised, "👍")
        ann.save("pin", self.revised)
        self.attached = ann.save("post", self.id, "general", "a file", "--attach=file")["uri"]
        ann.save("revise", self.attached, "a file, revised")

    def note(self, member: Member) -> None:
        until("every text has come", lambda: member.texts(self.id).count(None) == 2)
        self.roots, self.posts = member.roots(self.id), member.posts(self.id)

    def check_texts(self, member: Member) -> None:
        count = len(self.posts)
        until(f"{member.name} shows all", lambda: member.posts(self.id)[:count] == self.posts)
        assert member.file(self.id, self.attached) == FILE

    def check_queued(self, member: Member, author: str) -> None:
        sent = [f"{author} {number}" for number in range(QUEUED)]
        until(
            f"{member.name} shows {author}'s queue, once and in order",
            lambda: [it for it in member.texts(self.id) if it in sent] == sent,
        )


class Trial:
    """The steps, in their order. Ann has a second device, and Bob dials the relay."""

    def __init__(self, machine: Machine, old: Path, new: Path) -> None:
        self.machine, self.old, self.new = machine, old, new

    def the_release_fills_a_host(self) -> None:
        machine = self.machine
        Path("file").write_bytes(FILE)
        machine.run("cluster", "init", "--dir=cluster", "--shards=2", "--anyone-may-found", *LAYOUT)
        machine.start_nodes()
        machine.run("relay", "credentials", "--authority=cluster/authority", "--out=relay.toml")
        machine.start_services()
        self.ann, self.bob = Member(machine, "ann"), Member(machine, "bob", "relay")
        self.groups = [Group(self.ann, self.bob, "--public"), Group(self.ann, self.bob)]
        self.phone = Member(machine, "phone")
        self.phone("pair", self.ann("pair")["code"])

        def post(number: int) -> None:
            group = self.groups[number // 2 % 2]
            (self.ann, self.bob)[number % 2].save("post", group.id, "general", f"post {number}")

        def is_compacted(node: str) -> bool:
            shards = json.loads(admin(node, "/status"))["shards"]
            return any(
                it["replica"]["firstIndex"] > 10 for it in shards if it["shard"] != "catalog"
            )

        while not all(map(is_compacted, NODES)):
            with ThreadPoolExecutor(8) as pool:
                list(pool.map(post, range(500)))
        self.doomed = self.ann.save("post", self.groups[1].id, "general", "retracted offline")
        for group in self.groups:
            group.note(self.ann)
            self.phone.posts(group.id)
            self.ann("export", group.id, f"{group.id}.export")
        self.phrase = self.ann("key", "phrase")["phrase"]
        self.ann("export-records", "records.jsonl")
        self.records = {(it["uri"], it["text"]) for it in self.ann("records")["records"]}

    def members_write_offline(self) -> None:
        for member in (self.ann, self.phone):
            member.start("nowhere")
        for member in (self.ann, self.phone):
            for number in range(QUEUED):
                for group in self.groups:
                    member(
                        "post",
                        group.id,
                        "general",
                        f"{member.name} {number}",
                        "--wait=0",
                        code=PENDING,
                    )
        self.phone("retract", self.doomed["uri"], "--wait=0", code=PENDING)
        self.machine.stop("ann", "bob", "phone")

    def the_host_is_upgraded(self) -> None:
        machine = self.machine
        machine.run("cluster", "backup", "old.backup", CONFIG)
        machine.until_followed()
        self.had_follower = "follow" in machine.running
        machine.stop(*machine.running)
        shutil.copytree("cluster/authority", "old-authority")
        # The steps from 981eb36 or earlier.
        lacks_proof_key = machine.run("--version").split()[1] == "0.1.0"
        for config in Path("cluster").glob("*/config.toml"):
            config.write_text(re.sub(r"\w+_cache_mib = 4096\n", "", config.read_text()))
        machine.program = self.new
        machine.start_nodes()
        machine.start_services()
        if lacks_proof_key:
            authority = "--authority=cluster/authority"
            machine.run("cluster", "replace-key", authority, "--exposed=nothing", CONFIG)
        machine.run("cluster", "backup", "new.backup", CONFIG)
        machine.until_followed()
        until("the cluster is well", lambda: machine.run("cluster", "status", CONFIG))

    def reader(self, *servers: str) -> Member:
        self.machine.stop("reader")
        shutil.rmtree("reader", ignore_errors=True)
        reader = Member(self.machine, "reader", *servers)
        reader("account", "recover", typed=self.phrase, code=PENDING if "nowhere" in servers else 0)
        return reader

    def each_server_gives_the_same_with_no_author_online(self) -> None:
        for server in (*NODES, "relay"):
            reader = self.reader(server)
            for group in self.groups:
                assert reader.roots(group.id) == group.roots
                group.check_texts(reader)

    def old_exports_are_read(self) -> None:
        reader = self.reader("nowhere")
        for group in self.groups:
            assert reader.roots(f"{group.id}.export") == group.roots
        reader("import-records", "records.jsonl")
        assert {(it["uri"], it["text"]) for it in reader("records")["records"]} == self.records

    def an_old_personal_server_still_works(self) -> None:
        reader = self.reader()
        self.machine.program = self.old
        self.bob.start("relay")
        self.machine.program = self.new
        for group in self.groups:
            main_job(self.bob, reader, group.id)
            main_job(reader, self.bob, group.id)
        self.machine.stop("reader")

    def upgraded_personal_servers_are_whole_and_send_their_queues_in_order(self) -> None:
        members = (self.ann, self.bob, self.phone)
        for member in members:
            member.start("relay" if member is self.bob else "node-2")
        for member in members:
            member.save("flush")
        assert self.groups[1].posts.pop()["uri"] == self.doomed["uri"]
        for member in members:
            assert "retracted offline" not in member.texts(self.groups[1].id)
            for group in self.groups:
                group.check_texts(member)
                group.check_queued(member, "ann")
                group.check_queued(member, "phone")

    def old_groups_take_what_is_new(self) -> None:
        for group in self.groups:
            self.ann.save("role", "create", group.id, "tenor", "--rank=1")
            self.ann.save("role", "give", group.id, "tenor", self.bob("whoami")["did"])
            self.ann.save("channel", "create", group.id, "tenors", "--role=tenor")
            main_job(self.ann, self.bob, group.id, "tenors")
            self.bob.save("report", group.revised, "out of tune")
            assert "out of tune" in json.dumps(self.ann.fresh("reports", group.id))
            assert group.revised in json.dumps(self.bob.fresh("search", group.id, "revised"))
            self.bob.roots(group.id)

    def nothing_has_logged_an_error(self) -> None:
        lines = (line for log in Path().glob("*.new.log") for line in log.read_text().splitlines())
        errors = [it for it in lines if "ERROR" in it or "panicked" in it]
        assert not errors, errors

    def old_backups_restore(self) -> None:
        followed = [str(it) for it in Path("following").glob("format-*")]
        assert len(followed) == self.had_follower
        for backup in ("old.backup", *followed):
            self.machine.stop(*self.machine.running)
            shutil.rmtree("cluster")
            flags = ["--real", "--host-key=old-authority/host.key", "--anyone-may-found"]
            self.machine.run("cluster", "restore", backup, "--dir=cluster", *flags, *LAYOUT)
            self.machine.start_nodes()
            # A private group is read only once its seal has added entries.
            public = self.groups[0]
            assert self.reader().roots(public.id) == public.roots

    def members_bring_back_what_the_backup_lacks(self) -> None:
        for member in (self.ann, self.bob, self.phone):
            member.start()
        for group in self.groups:
            main_job(self.ann, self.bob, group.id)
            group.check_texts(self.bob)
            group.check_queued(self.bob, "ann")
            group.check_queued(self.bob, "phone")
        assert "retracted offline" not in self.bob.texts(self.groups[1].id)


def main(old: str, new: str) -> None:
    work = Path(tempfile.mkdtemp(prefix="hearth-upgrade-"))
    print(f"working in {work}")
    for name, program in (("old", old), ("new", new)):
        (work / name).symlink_to(Path(program).resolve())
    os.chdir(work)
    os.environ["HEARTH_ORDERS"] = str(work / "orders")
    machine = Machine(work / "old")
    trial = Trial(machine, work / "old", work / "new")
    try:
        for step in (
            trial.the_release_fills_a_host,
            trial.members_write_offline,
            trial.the_host_is_upgraded,
            trial.each_server_gives_the_same_with_no_author_online,
            trial.old_exports_are_read,
            trial.an_old_personal_server_still_works,
            trial.upgraded_personal_servers_are_whole_and_send_their_queues_in_order,
            trial.old_groups_take_what_is_new,
            trial.nothing_has_logged_an_error,
            trial.old_backups_restore,
            trial.members_bring_back_what_the_backup_lacks,
        ):
            step()
            print(step.__name__.replace("_", " "), flush=True)
    finally:
        machine.stop(*machine.running)
    shutil.rmtree(work)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
