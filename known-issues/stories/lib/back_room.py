"""A private channel, and readers who keep asking every server for all of it."""
from rig import *
import cbor2
from wire import Client, encode, someone, unbase32


def give_role(owner: Home, group: str, did: str, on: bool = True) -> None:
    owner.saved(group, "assign_role", role="staff", member=did, on=on)


def open_back_room(owner: Home, group: str, *holders: str) -> str:
    """Makes the role `staff` and its channel `back`, and gives the id of that one's log."""
    owner.saved(group, "create_role", spec=dict(name="staff", rank=1, permissions=[]))
    for did in holders:
        give_role(owner, group, did)
    owner.saved(group, "create_channel", name="back", role="staff")
    logs = lambda: [it["log"] for it in owner.api("show-group", group=group)["channels"] if it["name"] == "back"]
    return until(logs, 60, "the channel has a log")[0]


class Secret:
    """A saved post in the channel, whose file has its text too."""

    def __init__(self, author: Home, group: str) -> None:
        self.text = mark()
        post = author.post(group, f"plans {self.text} @everyone", wait=60, channel="back", file=self.text.encode())
        assert post["status"] == "saved", f"set-up: {post}"
        self.edit, self.id = post, unbase32(post["uri"].rsplit("/", 1)[1])


class Spy:
    """Follows and calls each server over and over, and keeps every byte that comes back.

    It is told the address and hashes of each post, as a report might tell it. `news` has those, and all spies share it."""

    def __init__(self, name: str, group: str, log: str, news: dict[str, dict]) -> None:
        self.name, self.device, self.group, self.log, self.news = name, someone(), unbase32(group), unbase32(log), news
        self.did, self.heard, self.rounds, self.is_over = self.device.author, {}, {}, False

    def act(self, address: str, **action: dict) -> "Spy":
        Client(address).saved(self.device, self.group, [action])
        return self

    def watch(self, *addresses: str) -> "Spy":
        for address in addresses:
            self.rounds[address] = 0
            threading.Thread(target=self.ask_for_ever, args=(address,), daemon=True).start()
        return self

    def ask_for_ever(self, address: str) -> None:
        while not self.is_over:
            with contextlib.suppress(OSError), contextlib.closing((client := Client(address)).s):
                is_followed = False
                while not self.is_over:
                    is_followed = self.ask(client, address, is_followed)
                    self.rounds[address] += 1
                    time.sleep(0.3)
            time.sleep(0.3)

    def calls(self) -> list[tuple[str, dict]]:
        newest = list(self.news.items())[-3:]
        refs, ids = [{"uri": uri, "cid": it["cid"]} for uri, it in newest], [it["id"] for _, it in newest]
        last = max([it["seq"] for _, it in newest], default=1)
        calls = [("getLog", dict(after=0, evidence=True)), ("getLog", dict(after=last - 1, limit=1)), ("getPosts", dict(channel=0)),
                 ("getView", dict(newest=[0], bodies=50)), ("getPages", dict(newest=[0])), ("getWitnessed", dict(seqs=[last])),
                 ("getSummary", dict(after=0, members=[], share=1, lot=0)), ("getOwnPosts", {}), ("findPosts", dict(ids=ids)),
                 ("getVerdicts", dict(ids=ids)), ("getBodies", dict(refs=refs)), ("getBodies", dict(refs=refs, hidden=True))]
        calls += [("getParts", dict(post=ref, parts=it["parts"])) for ref, (_, it) in zip(refs, newest)]
        return [(method, dict(fields, group=group)) for method, fields in calls for group in (self.log, self.group)]

    def ask(self, client: Client, address: str, is_followed: bool) -> bool:
        """One round. Gives whether the feed is still open, so that an old connection's earlier admission is tried too."""
        shown = {"pass": client.pass_of(self.device)}
        if not is_followed:
            client.send("follow", dict(group=self.log, after=0, bodies=True, **shown))
        waiting = dict(enumerate(self.calls()))
        for token, (method, fields) in waiting.items():
            client.send("call", dict(token=token, call={method: fields}, **shown))
        is_followed = True
        while waiting:
            name, payload = client.next(20)
            if name == "error":
                raise ConnectionError(payload)
            if name == "reply":
                name = waiting.pop(payload["token"])[0]
                self.learn(payload["reply"].get("getPosts", {}).get("posts", []))
            is_followed &= name != "ended"
            self.heard.setdefault((address, name), set()).add(encode(payload))
        return is_followed

    def learn(self, posts: list[dict]) -> None:
        for post in posts:
            if "body" in post:
                parts = [part for file in cbor2.loads(post["body"]).get("attachments", []) for part in file["parts"]]
                id = unbase32(post["uri"].rsplit("/", 1)[1])
                self.news.setdefault(post["uri"], dict(id=id, cid=post["cid"], seq=post["seq"], parts=parts))

    def sources(self, *secrets: Secret, texts_only: bool = False) -> set[tuple[str, str]]:
        """Each server and kind of answer that held the text or the id of one of these."""
        signs = [it.text.encode() for it in secrets] + [it.id for it in secrets if not texts_only]
        return {key for key, said in list(self.heard.items()) if any(sign in it for it in list(said) for sign in signs)}

    def has_read(self, secret: Secret, *addresses: str) -> bool:
        return set(addresses) <= {address for address, _ in self.sources(secret, texts_only=True)}

    def until_asked_again(self, *addresses: str) -> None:
        """Waits for a whole round that begins after this call."""
        before = dict(self.rounds)
        until(lambda: all(self.rounds[it] >= before[it] + 2 for it in addresses), 90, f"{self.name} asks again")
