"""Ann's post is hidden and shown again. She offers its text at once, and the host confirms that it is stored. All three nodes are killed just then, and each is started alone.
Each must keep its copy. The window is one heartbeat, so the story tries five times. CONTROL=1: the kill comes 2 s later."""
from rig import *
from wire import Client, someone, post_uri, cid_of, text_body, content
with Rig(shards=1) as rig:
    rig.init()
    ann = someone()
    group, (channel,) = Client(rig.nodes[0].address).found(ann, "g")
    for _ in range(5):
        client, body = Client(rig.nodes[0].address), text_body(text := mark())
        copies = lambda: len(rig.on_disk(text, rig.base))
        client.send("hold", {"passes": [client.pass_of(ann)]})
        post, = client.saved(ann, group, [{"post": {"channel": channel, "content": content(body)}}], [body])
        client.saved(ann, group, [{"hide": {"post": post, "on": True}}]), time.sleep(2)
        client.saved(ann, group, [{"hide": {"post": post, "on": False}}])
        uri = post_uri(ann.author, post)
        client.send("call", {"token": 1000, "call": {"getBodies": {"group": group, "refs": [{"uri": uri, "cid": cid_of(body)}]}}, "pass": client.pass_of(ann)})
        client.send("supply", {"token": client.wait("want")["token"], "bodies": [{"uri": uri, "bytes": body}]})
        is_stored = not client.wait("reply")["reply"]["getBodies"]["stale"]
        time.sleep(2 if os.environ.get("CONTROL") else 0)
        [node.pause() for node in rig.nodes], [node.kill() for node in rig.nodes]
        before = copies()
        for node in rig.nodes:
            node.start(), time.sleep(3), node.kill()
        if is_stored and copies() < before:
            finding(False, f"{before} nodes had the confirmed text, and after each has run alone, {copies()} have it")
        rig.boot()
    finding(True, "every node kept its copy")
