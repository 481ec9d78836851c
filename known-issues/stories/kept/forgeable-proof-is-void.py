"""A proof that a thief could have forged is void after a disaster, while a spared one counts.

Bob's post is saved after the backup, with a true proof, and its channel is then made read-only. With the signing key from one node's disk, he makes
a proof of a post that was never saved. The operator replaces the key, and later restores with `--replaced-keys safe`. The true post must return, and
the forged one must be checked as a new post, and so be rejected. After a second restore with `--replaced-keys stolen`, both must be rejected.

Promise: docs/keys.md, "Which proofs outlast a key".

CONTROL=1 replaces the key with `--exposed nothing`, and says `safe` both times. Both proofs must then count, which shows that the forgery is well made.
"""
import tomllib
from rig import *
from wire import *

IS_CONTROL = bool(os.environ.get("CONTROL"))


def forge(node, label, value):
    """`value`, under the signing key that is on this node's disk."""
    file, data = tomllib.loads((node.dir / "credentials/signing.key").read_text()), encode(value)
    by = {name: it if name == "serial" else unbase32(it) for name, it in file["warrant"].items()}
    return {"bytes": data, "sig": SigningKey(unbase32(file["seed"])).sign(labelled(label, data)).signature, "by": by}


def draft():
    post = edit({"post": {"channel": channel, "content": content(text_body(mark()))}})
    return edit_id(unbase32(group), bob.key, bob.author, post), bob.seal(unbase32(group), [post])


def decide(run, **more):
    """The answer to a run of one edit, once it is no retry."""
    def ask():
        client = Client(rig.nodes[0].address)
        with client.s:
            client.send("submit", present(runs=[{"token": 1, "run": run, **more}], epoch=client.hello.get("epoch")))
            answer = client.wait("answers")["runs"][0]
        kind, said = choice(answer["outcome"].get("answers", [answer["outcome"]])[0])
        return kind != "retry" and {"kind": kind, "said": said, "proof": answer.get("proof")}
    return until(ask, 30, "a verdict")


def after_a_restore(fate):
    os.environ["HEARTH_REPLACED_KEYS"] = fate
    rig.restore()
    ann.restart(*rig.servers())
    ann.saved(group, "post", channel="general", text="The seal has gone.")
    assert decide(draft()[1])["kind"] == "rejected", "set-up: the channel is read-only again"
    return [decide(run, grounds={"attested": [proof]})["kind"] for run, proof in [(true_run, true_proof), (forged_run, forged_proof)]]


with Rig() as rig:
    rig.init()
    ann, bob = rig.home("ann"), someone()
    group = ann.found()
    channel = unbase32(ann.saved(group, "create_channel", name="news")["id"])
    Client(rig.nodes[0].address).saved(bob, unbase32(group), [{"join": {}}])
    rig.backup()

    (_, true_run), (forged_id, forged_run) = draft(), draft()
    [true_proof] = decide(true_run)["proof"]["attestations"]
    attested = decode(true_proof["bytes"])
    [[_, verdict, saved_at]] = attested["edits"]
    forged_proof = forge(rig.nodes[2], "attestation", {**attested, "edits": [[forged_id, {"saved": verdict["saved"] + 2}, saved_at]]})
    ann.saved(group, "limit_channel", channel="news", read_only=True)
    rig.op("replace-key", f"--authority={rig.base}/authority", *(["--exposed=nothing"] if IS_CONTROL else []))

    ends = [after_a_restore("safe"), after_a_restore("safe" if IS_CONTROL else "stolen")]
    right = [["saved", "saved"]] * 2 if IS_CONTROL else [["saved", "rejected"], ["rejected", "rejected"]]
    finding(ends == right, f"the true and the forged post are {' and '.join(ends[0])} after one restore, and {' and '.join(ends[1])} after the next")
