"""After a granted ticket, a mere crash of the process must stop no write."""
from rig import *
from wire import *
def reboot(node):
    for link in pathlib.Path(f"/dev/shm/hearth-{os.geteuid()}").glob("*.of"):
        with contextlib.suppress(OSError):
            if link.readlink() == (node.dir / "credentials").resolve():
                link.with_suffix("").unlink(), link.unlink()
with Rig() as rig:
    rig.init(); h = rig.home("h"); g = h.found(); a, b, c = rig.nodes
    def show(what, n=b):
        t = now(); s = h.post(g, mark(), 20)["status"]; t1 = now() - t
        def ready():
            try: return request(n.admin, "GET", "/ready", timeout=3)
            except Refused as e: why.add(str(e))
        why = set(); r = until(ready, 20)
        print(what, s, round(t1, 1), "ready", bool(r), round(now() - t, 1), why, flush=True)
    a.kill(); time.sleep(5); show("one dead")
    b.kill(signal.SIGTERM); reboot(b); b.start(); show("ticket")
    b.kill(); b.start(); show("crash")
    b.kill(signal.SIGTERM); reboot(b); b.start(); show("second ticket")
    c.kill(); c.start(); show("holder crashes")
    a.start(); rig.ready(); print(rig.op("upgrade")); show("upgrade")
    t = now(); a.kill(); rig.op("suspend", g); print("suspend with a node just killed", now() - t)
    t = now(); print(rig.op("resume", g)); print("resume", now() - t)
    for n in rig.nodes: print(n.name, (rig.dir / f"{n.name}.log").read_text().count("gone back in time"))
