"""Greets a three-node cluster over TLS with `hearth-direct` while its nodes are killed.

Written from docs/protocol.md and "Who answers". Run it with the checker's Python and path:
    PYTHONPATH=checker checker/.venv/bin/python greeting.py HEARTH SECONDS
"""
import io, random, socket, ssl, subprocess, sys, tempfile, threading, time
from collections import Counter
from pathlib import Path

import cbor2
from hearthcheck.model.formats import encode, labelled, verifies
from hearthcheck.run.cluster import claim_network

hearth, seconds = sys.argv[1], float(sys.argv[2])
network, claim = claim_network()
ips = [f"{network}.{number}" for number in (1, 2, 3)]
seen: list[str] = []


def greet(context, ip, session):
    inward, outward = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(inward, outward, server_hostname=ip, session=session)
    with socket.create_connection((ip, 7700), 5) as line:
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        flights = []

        def drive(step, sends=True):
            while True:
                try:
                    return step()
                except ssl.SSLWantReadError:
                    if sends and (flight := outward.read()):
                        flights.append(flight)
                        cut = random.choice([0, random.randrange(len(flight))])
                        line.sendall(flight[:cut])
                        time.sleep(0.002)
                        line.sendall(flight[cut:])
                    if not (got := line.recv(65536)):
                        raise ConnectionError from None
                    inward.write(got)

        def read(length, sends):
            got = b""
            while len(got) < length:
                if not (more := drive(lambda: tls.read(length - len(got)), sends)):
                    raise ConnectionError
                got += more
            return got

        def message(sends):
            kind, length = read(2, sends)
            body = read(int.from_bytes(read(2, sends)) if length == 126 else length, sends)
            if kind != 0x82:
                return message(sends)
            decoder = cbor2.CBORDecoder(io.BytesIO(body))
            return decoder.decode().get("t"), decoder.decode()

        drive(tls.do_handshake)
        assert tls.selected_alpn_protocol() == "hearth-direct", "another protocol"
        is_early = inward.pending > 0
        name, hello = message(sends=not is_early)
        if name is None:
            raise ConnectionError
        assert name == "#hello", name
        identity, warrant, host = hello["identity"], hello["warrant"], hello["host"]
        granted = labelled("warrant", warrant["serial"].to_bytes(4), warrant["key"])
        assert verifies(host, granted, warrant["sig"]), "warrant"
        said = labelled("server", encode(identity["approach"]), hello["challenge"])
        assert verifies(warrant["key"], said, identity["sig"]), "signature"
        assert hello["challenge"][8:40] == host, "challenge"
        is_bound = identity["approach"]["session"] == labelled("early", flights[0])
        assert is_bound or not is_early, "an early greeting is not bound to the first flight"
        ping = encode({"op": 1, "t": "#ping"}) + encode({"token": 7})
        tls.write(bytes([0x82, 0x80 | len(ping), 0, 0, 0, 0]) + ping)
        while message(True) != ("#pong", {"token": 7}):
            pass
        seen.append(f"sound: early={is_early} bound={is_bound} resumed={tls.session_reused} serial={warrant['serial']}")
        return tls.session


def keep_greeting(end):
    context = ssl.create_default_context(cafile=folder / "cert.pem")
    context.set_alpn_protocols(["hearth-direct", "http/1.1"])
    sessions = {}
    while time.monotonic() < end:
        ip = random.choice(ips)
        try:
            sessions[ip] = greet(context, ip, random.choice([None, sessions.get(ip)]))
        except OSError as error:
            seen.append(f"lost: {type(error).__name__}")
        except Exception as error:
            seen.append(f"BROKEN: {error!r}")
        time.sleep(0.02)


def run(*command):
    subprocess.run(command, check=True, cwd=folder, stdout=subprocess.DEVNULL, timeout=90)


def start(index):
    command = [hearth, "server", f"--config={folder}/c/node-{index + 1}/config.toml"]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


with tempfile.TemporaryDirectory() as name:
    folder = Path(name)
    run(*"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2".split(),
        *"-keyout key.pem -out cert.pem -subj /CN=test -addext basicConstraints=CA:FALSE".split(),
        "-addext", "subjectAltName=" + ",".join(f"IP:{ip}" for ip in ips))
    run(hearth, "cluster", "init", "--dir=c", "--shards=4", f"--tls-certificate={folder}/cert.pem",
        f"--tls-key={folder}/key.pem", *(f"--node={ip}:7700,{ip}:7701,{ip}:7702" for ip in ips))
    nodes = [start(index) for index in range(3)]
    try:
        end = time.monotonic() + seconds
        threads = [threading.Thread(target=keep_greeting, args=[end]) for _ in range(3)]
        for thread in threads:
            thread.start()
        time.sleep(8)
        while time.monotonic() < end:
            index = random.randrange(3)
            nodes[index].kill()
            seen.append("kills" if nodes[index].wait() == -9 else "BROKEN: a node exited")
            nodes[index] = start(index)
            time.sleep(3)
        for thread in threads:
            thread.join()
    finally:
        for node in nodes:
            node.kill()
            node.wait()
print(*sorted(Counter(seen).items()), sep="\n")
sys.exit(any("BROKEN" in it for it in seen) or not any("early=True" in it for it in seen))
