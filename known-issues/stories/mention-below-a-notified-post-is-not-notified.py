"""A post that comes to mention Ann by a revision is never notified, if any later post of the channel has been, even one that is retracted since.

A58: "the app notifies of posts that call for attention, even while closed". L60: the same posts get a badge and are notified. Here the badge is right.
Cause: a browser has one mark for each channel, the highest index that it was told of (crates/hearth-home/src/web/push/lookout.rs, `notified.get(channel) <
Some(post)`). By reading, a post that is unhidden or whose text comes late fares alike. The story runs its own push service, and needs `openssl`.
CONTROL=1 leaves out the later mention.
"""
import base64, http.client, http.server, json, os, ssl, subprocess, threading
from rig import Rig, finding, until

taken = []


class Service(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        taken.append(self.path)
        self.send_response(201)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def text(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


with Rig(nodes=1, shards=1).init() as rig:
    ip = f"{rig.net}.200"

    def openssl(*words):
        return subprocess.run(["openssl", *words], cwd=rig.dir, check=True, capture_output=True).stdout

    openssl("req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "2", "-subj", "/CN=push", "-keyout", "push.key",
            "-out", "push.pem", "-addext", f"subjectAltName=IP:{ip}", "-addext", "basicConstraints=CA:FALSE")
    service, tls = http.server.ThreadingHTTPServer((ip, 7900), Service), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(rig.dir / "push.pem", rig.dir / "push.key")
    service.socket = tls.wrap_socket(service.socket, server_side=True)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    os.environ["SSL_CERT_FILE"] = str(rig.dir / "push.pem")

    ann, bob = rig.home("ann", flags=[f"--peer-network={ip}/32"]), rig.home("bob")
    group = ann.found()
    bob.join(group)
    point = text(openssl("ec", "-in", "push.key", "-pubout", "-outform", "DER")[-65:])
    for browser in ["phone"]:
        origin, key = ann.api("web-link")["link"].split("/#key=")
        call = http.client.HTTPConnection(origin.removeprefix("http://"))
        call.request("POST", "/sign-in", key, {"Origin": origin})
        subscription = {"endpoint": f"https://{ip}:7900/{browser}", "p256dh": point, "auth": text(os.urandom(16))}
        ann.api("set-push", token=json.loads(call.getresponse().read())["token"], subscription=subscription)
    until(lambda: False, 3)
    mention = f"Can you take this, @{ann.me()['did']} ?"
    post = bob.post(group, "Can somebody take this?")
    if not os.environ.get("CONTROL"):
        other = bob.post(group, mention)
        until(lambda: taken, 30, "the first notice")
        bob.saved(group, "retract", post=other["uri"])
        until(lambda: False, 3)
        taken.clear()
    bob.saved(group, "revise", post=post["uri"], text=mention)
    has_come = until(lambda: taken, 40)
    alerts = ann.api("list-unread", group=group)["channels"][0]["alerts"]
    finding(bool(has_come), f"{alerts} post calls for attention, and {len(taken)} notices came within 40 s")
