"""Bob uses the web app through a 192 kbit/s link. He opens a channel with three photos in sight, and retracts a post of his.
The link never breaks, so the page must keep its connection and the retraction must be made."""
import asyncio, contextlib, logging, os, socket, ssl, struct, subprocess, threading, time, zlib
from rig import Rig, blob, finding, mark, now, until
from browser import Browser

def png(size):
    chunk = lambda kind, data: struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))
    rows = b"".join(b"\0" + os.urandom(3000) for _ in range(size // 3000))
    return b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR", struct.pack(">IIBBBBB", 1000, size // 3000, 8, 2, 0, 0, 0)) + chunk(b"IDAT", zlib.compress(rows, 0)) + chunk(b"IEND", b"")

def tunnel(rig, home, up, down):
    """A link to the web app behind a TLS proxy (docs/web-app.md, "On a phone"). Its connections share these bytes a second evenly."""
    near, pem = socket.create_server(("127.0.0.1", 0)), rig.dir / "proxy.pem"
    near.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32_768)
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost", "-keyout", pem, "-out", f"{pem}.crt"], check=True, capture_output=True)
    tls, free = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), {"up": 0, "down": 0}
    tls.load_cert_chain(f"{pem}.crt", pem)
    home.command.append(f"--web-origin=https://localhost:{near.getsockname()[1]}")
    home.restart(*rig.servers())
    ip, port = home.contact()["address"].split(":")

    async def pipe(source, sink, way, rate):
        with contextlib.suppress(OSError):
            while data := await source.read(2800):
                free[way] = max(free[way], now() - 0.02) + len(data) / rate
                await asyncio.sleep(free[way] - now())
                sink.write(data)
        sink.close()

    async def carry(read, write):
        far = socket.socket()
        far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32_768)
        far.connect((ip, int(port)))
        far_read, far_write = await asyncio.open_connection(sock=far)
        await asyncio.gather(pipe(read, far_write, "up", up), pipe(far_read, write, "down", down))

    async def serve():
        await (await asyncio.start_server(carry, sock=near, ssl=tls)).serve_forever()

    logging.disable()
    threading.Thread(target=asyncio.run, args=(serve(),), daemon=True).start()
    return home.cli("web")["link"]

def retract(page, text):
    page.hover("article.post", text)
    page.click("article.post:hover [aria-label=More]")
    page.click("button", "Retract")
    page.click("#confirm-yes")

with Rig(nodes=1) as rig:
    rig.init()
    ann, bob = rig.home("ann"), rig.home("bob")
    group, secret = ann.found(), mark()
    bob.join(group)
    for n in range(3):
        size = 6000 if os.environ.get("CONTROL") else 5_100_000
        ann.saved(group, "post", channel="general", text=f"photo {n}", files=[{"name": "p.png", "type": "image/png", "bytes": blob(png(size))}])
    post = bob.post(group, secret)["uri"]
    page = Browser(rig).open(tunnel(rig, bob, 24_000, 24_000))
    page.call("Emulation.setDeviceMetricsOverride", width=1400, height=1400, deviceScaleFactor=1, mobile=False)
    page.wait("article.post", secret, 40)
    time.sleep(5)
    retract(page, secret)
    start, failed = now(), None
    while now() - start < 125 and not (gone := ann.shown(group, post)["status"] == "retracted"):
        time.sleep(0.5)
        if not failed and "did not answer" in page.text():
            failed = round(now() - start)
    finding(gone and now() - start < 30, f"{now() - start:.0f} s after Bob confirmed the retraction, Ann sees the post as {ann.shown(group, post)['status']}; "
            f"the page said that the server did not answer after {failed} s; Bob's outbox has {len(bob.pending())} pending")
