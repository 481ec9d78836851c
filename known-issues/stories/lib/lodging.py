"""A personal server that several members share, and the requests that a browser makes to sign up on one."""
import hashlib, http.client, json, os, secrets, socket
import nacl.signing
from rig import *

CONTROL = bool(os.environ.get("CONTROL"))
ORIGIN = "https://house.test"


class Resident(Home):
    """One member of a shared server, who acts as `hearth --as NAME` does."""
    def __init__(self, house, name):
        self.house, self.rig, self.dir, self.name, self.who = house, house.rig, house.dir, house.name, name
        self.did = self.me()["did"]

    def api(self, method, timeout=70, **body):
        at = self.contact()
        return request(at["address"], "POST", f"/api/{method}", body, {"authorization": "Bearer " + at["token"], "hearth-member": self.who}, timeout)

    def cli(self, *words, stdin=None):
        return super().cli("--as", self.who, *words, stdin=stdin)


def house(rig, name, *servers, folder=None, peers=False):
    """A personal server as docs/joining.md sets it up, with a proxy's socket."""
    ip, folder = f"{rig.net}.{next(rig.hosts)}", folder or rig.dir / name
    command = ["--home", folder, "home", f"--listen={ip}:7800", f"--web-origin={ORIGIN}", f"--proxy-socket={rig.dir}/{name}.sock"]
    home = Home(rig, name, folder, command + [f"--peer-listen={ip}:7801"] * peers)
    home.restart(*(servers or rig.servers()))
    return home


def proxied(home):
    line = socket.socket(socket.AF_UNIX)
    line.settimeout(70)
    line.connect(f"{home.rig.dir}/{home.name}.sock")
    return line


def browse(home, path, body={}, token=None):
    """A request as the proxy forwards it."""
    link = http.client.HTTPConnection("house.test")
    try:
        link.sock = proxied(home)
        link.request("POST", path, body if isinstance(body, str) else json.dumps(body),
                     {"content-type": "application/json", **({"authorization": "Bearer " + token} if token else {})})
        reply = link.getresponse()
        data = reply.read()
    except (OSError, http.client.HTTPException) as error:
        raise Down(repr(error)) from None
    finally:
        link.close()
    if reply.status >= 300:
        raise Refused(f"{reply.status} {data.decode(errors='replace')[:300]}")
    return json.loads(data) if data[:1] in (b"{", b"[") else data


class Newcomer:
    """What the page at /join and the sign-in page do (web/app/join.js, phrase.js)."""
    def __init__(self, home, name):
        self.home, self.name, self.seed, self.token = home, name, secrets.token_bytes(32), None
        self.key = nacl.signing.SigningKey(self.seed)

    def sign(self, data):
        return list(self.key.sign(hashlib.sha256(data).digest()).signature)

    def prove(self):
        given = browse(self.home, "/challenge", "")
        text = f"hearth.sign-in.1\0{ORIGIN}\0{given['challenge']}".encode()
        return dict(challenge=given["challenge"], root=list(bytes(self.key.verify_key)), signature=self.sign(text)), bytes(given["device"])

    def sign_up(self, code, look=True):
        if look:
            browse(self.home, "/sign-up/group", dict(invite=code))
        proof, device = self.prove()
        self.token = browse(self.home, "/sign-up", dict(invite=code, name=self.name, proof=proof, grant=self.sign(b"hearth.grant.1\0" + device)))["token"]
        return self

    @property
    def did(self):
        import base58
        return "did:key:z" + base58.b58encode(b"\xed\x01" + bytes(self.key.verify_key)).decode()

    @property
    def phrase(self):
        link = http.client.HTTPConnection("house.test")
        link.sock = proxied(self.home)
        link.request("GET", "/words.txt")
        words = link.getresponse().read().decode().split("\n")
        bits = "".join(f"{b:08b}" for b in self.seed + hashlib.sha256(self.seed).digest()[:1])
        return " ".join(words[int(bits[at:at + 11], 2)] for at in range(0, 264, 11))

    def api(self, method, **body):
        return browse(self.home, f"/api/{method}", body, self.token)

    write, state, saved, post = Home.write, Home.state, Home.saved, Home.post

    def resident(self):
        return Resident(self.home, self.did)

    def export(self, path):
        """As the Export button does."""
        lines, place = [], None
        while True:
            page = self.api("export", **({"from": place} if place else {}))
            lines += [json.dumps(item) + "\n" for item in page["items"]]
            if not (place := page.get("next")):
                break
        path.write_text("".join(lines))
        return path


def invite(owner, group, uses=100):
    return owner.saved(group, "create_invite", uses=uses, lasts_ms=3_600_000)["code"]


def move_out(rig, newcomer, name):
    """docs/joining.md, "Moving to your own server", step by step. Returns the new server."""
    export, old_key, phrase = newcomer.export(rig.dir / f"{name}.jsonl"), newcomer.resident().me()["device"], newcomer.phrase
    own = rig.home(name)
    assert own.cli("account", "recover", stdin=phrase)["did"] == newcomer.did
    assert "edits" in own.cli("import-records", export)
    assert all(edit["status"] == "saved" for edit in own.cli("device", "revoke", old_key, stdin=phrase)["edits"])
    return own
