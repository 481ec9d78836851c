"""Tries plain HTTP, founding and the admin port without a right, each beside one who has it."""

import base64
import secrets
from random import Random

from ..check import Promise
from ..model.formats import Device, Map, base32, encode
from .cluster import Cluster, Stuck
from .community import Community
from .connection import Caller, World
from .writers import seal

QUERIES: dict[str, Map] = {
    "getGroup": {},
    "getMembers": {},
    "getLog": {},
    "getPosts": {"channel": 0},
}
PROCEDURES: dict[str, Map] = {
    "getView": {},
    "getPages": {},
    "getBodies": {"refs": []},
    "getVerdicts": {"ids": []},
}


def observe(world: World, held: bool, what: str) -> None:
    world.history.observe(Promise.PRIVACY, held, what)


def xrpc(world: World, server: str, method: str) -> str:
    return f"http{world.urls[server].removeprefix('ws')}/xrpc/example.hearth.{method}"


async def try_http(world: World, server: str, private: Community) -> None:
    async with world.connect(server) as line:
        host, challenge = line.hello["host"], line.hello["challenge"]
    member, stranger = private.owner.root, Device.root(secrets.token_bytes(32))
    callers = {
        "the owner": (member, {200}),
        "no pass": (None, {401}),
        "a stranger": (stranger, {403}),
        "a forged pass": (Device(member.author, stranger.secret), {400, 401, 403}),
    }
    for who, (device, wanted) in callers.items():
        headers = {}
        if device:
            shown = base64.urlsafe_b64encode(encode(device.pass_for(host, challenge)))
            headers["Authorization"] = f"Bearer {shown.decode().rstrip('=')}"
        for method, fields in (QUERIES | PROCEDURES).items():
            url = xrpc(world, server, method)
            given = {"group": base32(private.group), **fields}
            if method in QUERIES:
                request = world.session.get(url, params=given, headers=headers)
            else:
                request = world.session.post(url, json=given, headers=headers)
            async with request as response:
                what = f"{server} answered {method} with {response.status} to {who}"
                observe(world, response.status in wanted, what)


async def try_listing(world: World, server: str, public: Community, private: Community) -> None:
    listed: set[str] = set()
    query: Map = {"query": public.profile["name"]}
    while True:
        async with world.session.get(xrpc(world, server, "listGroups"), params=query) as response:
            page = await response.json()
        listed.update(row["group"] for row in page["groups"])
        if "cursor" not in page:
            break
        query["cursor"] = page["cursor"]
    right = base32(public.group) in listed and base32(private.group) not in listed
    observe(world, right, f"{server} lists {listed}, and {base32(public.group)} is public")


async def try_verdicts(world: World, server: str, private: Community) -> None:
    """Showing one run gives no right to the verdicts on others."""
    apart = world.apart()
    stranger = Community(apart, Random(), Device.root(secrets.token_bytes(32)), size=0)
    stranger.group = private.group
    run = seal([stranger.write(stranger.owner.root, "leave")])
    async with apart.connect(server) as line:
        ids = [private.made["found"][0].id]
        call = await line.call(Caller(), "getVerdicts", private.group, ids=ids, runs=[run])
    told = call.output and call.output["verdicts"]
    observe(world, not told, f"{server} told a stranger {told}")


async def try_founding(world: World, server: str) -> None:
    apart = world.apart()
    stranger = Community(apart, Random(), Device.root(secrets.token_bytes(32)), size=0)
    async with apart.connect(server) as line:
        draft = stranger.found(line.hello["host"], public=True, open=True, changes_access=False)
        [answer] = await line.submit([draft.edit.id], {"run": seal([draft])})
    observe(world, "refused" in answer, f"{server} answered a stranger's founding with {answer}")


async def try_admin(cluster: Cluster, group: bytes) -> None:
    node, wrong = cluster.nodes[0], cluster.folder / "wrong.token"
    wrong.write_text(secrets.token_hex(32))
    commands = (
        ["resume", base32(group)],
        ["undrain", str(node.number)],
        ["token", f"--authority={cluster.folder}/authority"],
        ["backup", f"{cluster.folder}/backup"],
    )
    for command in commands:
        for token in (node.token_file, wrong):
            try:
                await cluster.run(
                    "cluster", *command, f"--admin={node.admin}", f"--token-file={token}"
                )
                outcome = "worked"
            except Stuck as failure:
                outcome = str(failure)
            what = f"{command[0]} with {token.name}: {outcome}"
            observe(cluster.world, (outcome == "worked") != (token == wrong), what)
    cluster.note_unused_token()
