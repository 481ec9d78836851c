"""Every node of a host is drained in turn onto new ones, and the group is then suspended and resumed. During each step one more holder loses the
private channel, while they follow it and keep asking for it on every node and a relay. So do a member with no role and a stranger.

Promise: docs/moderation.md, "Private channels". None of them may be given a later post's text, file or id. A holder who stays asks in the same ways, and must be."""
from back_room import *

with Rig(shards=1) as rig:
    rig.init()
    old, new = list(rig.nodes), [rig.node(4 + n) for n in range(3)]
    for node in new:
        token = lambda: rig.op("token", f"--authority={rig.base}/authority").split()[-1]
        until(lambda: rig.run("cluster", "join", f"--token={token()}", f"--dir={node.dir}", node.spec), 60, "the catalog takes the node")
        rig.nodes.append(node), node.start(), rig.ready()
    relay = rig.relay(*(it.address for it in old + new))
    servers = [relay.address, *(it.address for it in old + new)]
    ann = rig.home("ann", *(it.address for it in old + new))
    group, news = ann.found(), {}
    log = open_back_room(ann, group)
    stranger, member, stays, *holders = (Spy(it, group, log, news) for it in ("stranger", "member", "stays", "dismissed", "banned", "removed", "suspended"))
    for spy in (member, stays, *holders):
        spy.act(old[0].address, join={})
    for spy in (stays, *holders):
        give_role(ann, group, spy.did)
    posts, shut_out = [Secret(ann, group)], {stranger: 0, member: 0}
    for spy in (stranger, member, stays, *holders):
        spy.watch(*servers)
    until(lambda: all(spy.has_read(posts[0], *servers) for spy in (stays, *holders)), 90, "the holders read it everywhere")

    closings = [lambda did: give_role(ann, group, did, False), lambda did: ann.saved(group, "ban", member=did, on=True),
                lambda did: ann.saved(group, "remove", member=did)]
    for node, spy, close in zip(old, holders, closings):
        drain = subprocess.Popen([HEARTH, "cluster", "drain", str(node.number), f"--config={new[0].dir}/config.toml"], stdout=subprocess.DEVNULL)
        posts.append(Secret(ann, group))
        close(spy.did)
        shut_out[spy] = len(posts)
        posts.append(Secret(ann, group))
        while drain.poll() is None:
            posts.append(Secret(ann, group))
            time.sleep(0.5)
        assert drain.returncode == 0, "set-up: the drain ends"

    rig.op("suspend", group)
    ann.saved(group, "ban", member=holders[3].did, on=True)
    shut_out[holders[3]] = len(posts)
    rig.op("resume", group)
    posts.append(Secret(ann, group))

    asked = [relay.address, *(it.address for it in new)]
    ways = {"frame", "getLog", "getPosts", "getView", "getPages", "findPosts", "getVerdicts", "getBodies", "getParts"}
    until(lambda: stays.has_read(posts[-1], *asked) and ways <= {way for _, way in stays.sources(posts[-1])}, 90, "the holder who stays reads it in every way")
    for spy in shut_out:
        spy.until_asked_again(*asked)
    leaks = {spy.name: found for spy, first in shut_out.items() if (found := spy.sources(*posts[first:]))}
    finding(not leaks, f"of {len(posts)} posts, those who had no access were given later ones by {leaks or 'no server'}")
