"""Ann's phone makes a channel read-only. The host saves that, but the answer never reaches the phone, which is switched off. Her laptop, which is paired but out of the phone's
reach, shows the limit, and she lifts it there. The host is restored. The phone is back first, and then the laptop. The channel must take posts, as it did. CONTROL=1: the phone hears its verdict."""
from rig import *
deaf = threading.Event()


def line(server, target):
    def pipe(source, sink, is_down):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if not (is_down and deaf.is_set()):
                    sink.sendall(data)
    while True:
        near, far = server.accept()[0], socket.create_connection((target.split(":")[0], 7700))
        for way in (near, far, False), (far, near, True):
            threading.Thread(target=pipe, args=way, daemon=True).start()


with Rig(nodes=1) as rig:
    rig.init()
    threading.Thread(target=line, args=(socket.create_server((f"{rig.net}.200", 7700)), rig.servers()[0]), daemon=True).start()
    ann = rig.home("ann")
    group = ann.found()
    phone = ann.pair(rig.home("phone"))
    until(lambda: not phone.read(group)["stale"], 20, "a first read"), time.sleep(1), rig.backup()
    for home in ann, phone:
        home.kill(signal.SIGTERM)
        home.command = [str(word).replace(":7801", ":7811") for word in home.command]  # They have left the shared network.
    ann.restart(*rig.servers()), phone.restart(f"{rig.net}.200:7700")
    until(lambda: not phone.read(group)["stale"], 20, "a read")
    is_limited = lambda: ann.cli("group", "show", group)["channels"][0]["read_only"]
    os.environ.get("CONTROL") or deaf.set()
    limit = phone.write(group, "limit_channel", channel="general", read_only=True)
    until(is_limited, 20, "the laptop shows the limit"), time.sleep(1), phone.kill(signal.SIGTERM)
    lifting = ann.saved(group, "limit_channel", channel="general", read_only=False)
    time.sleep(2), ann.kill(signal.SIGTERM), rig.restore()
    for home in phone, ann:
        home.restart(*rig.servers()), time.sleep(6)
    until(lambda: "Nothing is sealed" in rig.op("seals"), 30, "the seal is gone")
    finding(not is_limited(), f"the limit is number {phone.state(limit)['seq']}, the lifting is {ann.state(lifting)['status']} as {ann.state(lifting)['seq']}, and read_only is {is_limited()}")
