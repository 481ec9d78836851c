"""With no network, Ann makes a group private on her laptop, and then posts to it on her phone. The two sync, and the phone reaches the host.
The phone holds both edits, so they must be decided in the order in which they were written."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    laptop, bob = rig.home("laptop"), rig.home("bob")
    group, roles, secret, did = laptop.found(), laptop.found(), mark(), bob.me()["did"]
    bob.join(roles)
    laptop.saved(roles, "create_role", spec={"name": "mod", "rank": 1, "permissions": ["ban"]})
    phone = laptop.pair(rig.home("phone"))
    for home in phone, bob:
        for it in group, roles:
            until(lambda: not home.read(it)["stale"], 20, "a first read")
    laptop.restart(), phone.restart()
    if not os.environ.get("CONTROL"):  # They are apart.
        phone.kill()
    private = laptop.write(group, "set_profile", public=False, open=False)
    give = laptop.write(roles, "assign_role", role="mod", member=did, on=True)
    if os.environ.get("CONTROL"):
        until(lambda: phone.state(give) and phone.state(private), 20, "the phone has the laptop's edits")
    laptop.kill(), time.sleep(2), phone.restart()
    post = phone.post(group, secret, wait=0)
    take = phone.write(roles, "assign_role", role="mod", member=did, on=False)
    laptop.restart(), phone.cli("peer", "sync")
    until(lambda: phone.state(give) and phone.state(private), 20, "the phone has the laptop's edits")
    laptop.kill(), phone.restart(*rig.servers())
    post, private, give, take = (phone.state(it, 30) for it in (post, private, give, take))
    time.sleep(2)
    has = next(it["roles"] for it in bob.api("list-members", group=roles, limit=10, **{"from": 0})["members"] if it["did"] == did)
    finding(private["seq"] < post["seq"] and not has, f"going private has number {private['seq']}, and the later post {post['seq']}; "
            f"Bob, whose role she gave and then took ({take['reason']}), has {has}")
