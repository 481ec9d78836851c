"""`remove` replaces the signing key, so that the removed node's key is no longer believed.

A node's key is copied, and the node is removed. Each other node must then greet with a newer key. Each is shown a checkpoint under the old key of
entries that the log never had, which would halt the host if it were believed, and must go on saving. At last the same checkpoint is signed with the
new key. That must halt the host, which shows that the forgery is well made.

Promises: docs/keys.md ("Removing a node replaces the key too", "Nodes stop believing the old key at once"); docs/protocol.md (`#seen`).

CONTROL=1 removes the node with --keep-secrets. The key must then stay, and its checkpoint must halt the host.
"""
import tomllib
from rig import *
from wire import *


def key_of(node):
    return tomllib.loads((node.dir / "credentials/signing.key").read_text())


def show_checkpoint(node, key):
    """A connection on which the node has been shown a checkpoint far past the log's end."""
    data = encode({"v": 1, "group": group, "epoch": 1, "seq": 1000, "logRoot": bytes(32), "stateRoot": bytes(32), "rules": 1})
    by = {name: it if name == "serial" else unbase32(it) for name, it in key["warrant"].items()}
    client = Client(node.address)
    client.send("seen", {"bytes": data, "sig": SigningKey(unbase32(key["seed"])).sign(labelled("checkpoint", data)).signature, "by": by})
    return client


def ignores(node, key):
    """A node that believes the checkpoint saves no run that follows it on its connection."""
    try:
        outcome = show_checkpoint(node, key).submit(ann, group, [{"createChannel": {"name": mark()}}])[1]
    except ConnectionError as error:  # Nodes end their connections when the key changes.
        raise Down from error
    return "saved" in outcome.get("answers", [{}])[0] and not is_halted()


def halts(key):
    def probe():
        shown.append(show_checkpoint(rig.nodes[0], key))
        return is_halted()
    shown = []
    return bool(until(probe, 20))


def is_halted():
    return any(request(node.admin, "GET", "/status").get("halted") for node in rig.nodes)


with Rig(nodes=4) as rig:
    rig.init()
    ann = someone()
    group, _ = Client(rig.nodes[0].address).found(ann, "Saltmarsh")
    old = key_of(rig.nodes.pop())
    rig.op("remove", 4, f"--authority={rig.base}/authority", *(["--keep-secrets"] if os.environ.get("CONTROL") else []))
    warrants = [Client(node.address).hello["warrant"] for node in rig.nodes]
    renewed = sum(it["serial"] > old["warrant"]["serial"] and base32(it["key"]) != old["warrant"]["key"] for it in warrants)

    if os.environ.get("CONTROL"):
        is_believed = halts(old)
        finding(not renewed and is_believed, f"{renewed} of 3 nodes have a new key; the kept key is believed: {is_believed}")
    deaf = sum(bool(until(lambda: ignores(node, old), 5)) for node in rig.nodes)
    is_believed = halts(key_of(rig.nodes[0]))
    finding(renewed == deaf == 3 and is_believed, f"{renewed} of 3 nodes have a new key, and {deaf} ignore the old one; the new one is believed: {is_believed}")
