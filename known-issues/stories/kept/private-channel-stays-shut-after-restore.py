"""A restore loses the edits by which a moderator, who may only give and take roles and ban, put two holders out of a private channel. It also loses the
owner's giving of the role to a third, which that moderator had undone. The moderator is the last to come back. The three keep asking the nodes, a relay
that ran all along and one that starts after the restore.

Promise: docs/protocol/private-channels.md, "After a loss". None may be given a post from after they lost access, during the seal or once it has ended."""
from back_room import *

with Rig(shards=1) as rig:
    rig.init()
    relay = rig.relay()
    servers = [relay.address, *rig.servers()]
    ann, mod, dan = rig.home("ann"), rig.home("mod"), rig.home("dan", relay.address)
    group, news = ann.found(), {}
    mod.join(group), dan.join(group)
    log = open_back_room(ann, group, dan.me()["did"])
    ann.saved(group, "create_role", spec=dict(name="mods", rank=5, permissions=["roles", "ban"]))
    ann.saved(group, "assign_role", role="mods", member=mod.me()["did"], on=True)
    stays, dismissed, banned, brief, member = spies = [Spy(it, group, log, news).act(servers[1], join={}) for it in ("stays", "dismissed", "banned", "brief", "member")]
    for spy in (stays, dismissed, banned):
        give_role(ann, group, spy.did)
    rig.backup()

    give_role(ann, group, brief.did)
    until(lambda: not dan.read(group, "back")["stale"], 60, "the holder's server has the channel")
    first = Secret(dan, group)
    for spy in spies:
        spy.watch(*servers)
    until(lambda: all(spy.has_read(first, *servers) for spy in spies[:4]), 90, "the holders read it everywhere")
    give_role(mod, group, dismissed.did, False), give_role(mod, group, brief.did, False)
    mod.saved(group, "ban", member=banned.did, on=True)
    lost = Secret(dan, group)
    until(lambda: stays.has_read(lost, *servers), 60, "the holder who stays reads on")
    mod.kill()

    rig.restore()
    servers.append(rig.relay().address)
    for spy in spies:
        spy.watch(servers[-1])
    stays.heard.clear()
    until(ann.heard_of_loss, 90, "the owner hears of the loss")
    until(lambda: dan.state(lost.edit)["why"] in ("withheld", "sealed"), 90, "the lost post is back, or waits for the seal if its proof was lost too")
    for spy in spies[1:]:
        spy.until_asked_again(*servers)
    mod.start()
    until(lambda: stays.has_read(lost, *servers), 120, "the seal ends, and the holder who stays reads the lost post")
    later = Secret(dan, group)
    until(lambda: stays.has_read(later, *servers), 60, "and a new one")
    for spy in spies[1:]:
        spy.until_asked_again(*servers)
    leaks = {spy.name: found for spy in spies[1:] if (found := spy.sources(lost, later))}
    finding(not leaks, f"those who had no access were given later posts by {leaks or 'no server'}")
