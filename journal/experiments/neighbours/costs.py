"""What each kind of request costs a cluster, in packets between nodes: costs.py 12 100. It is run as growth.py is.

SHARDS replaces the number of shards, which is four for each node and at least 64. ONLY=idle skips the requests.
"""
from growth import *
from wire import post_uri, cid_of


def measure(size):
    with Rig(nodes=size, shards=int(os.environ.get("SHARDS", min(max(64, 4 * size), 1024)))) as rig:
        row = {"nodes": size, "formed s": form(rig)}
        clients = [Client(address) for address in rig.servers()]
        groups = [found(client) for client in clients * int(os.environ.get("GROUPS", 4))]
        time.sleep(7)
        idle = rates(rig)
        row |= {"idle packets/s": idle["packets"] / size, "idle kB/s": idle["bytes"] / size / 1e3, "idle % core": 100 * idle["cpu"] / size,
                "sockets": idle["sockets"] / size, "heap MiB": mean(rig, "RssAnon") / 1024}
        print(row, file=sys.stderr, flush=True)
        if os.environ.get("ONLY") == "idle":
            return row
        script = [(client, post(token, random.choice(groups))) for token, client in enumerate(POSTS_PER_S * SPAN_S * clients)]
        spent = cost(rig, idle, clients, script)
        row |= {"edit": spent["packets"], "edit us": spent["cpu"] * 1e6}
        time.sleep(7)
        print(row, file=sys.stderr, flush=True)

        def each(work, items):
            busy = rates(rig, lambda: ([work(it) for it in items], time.sleep(1)))
            return (busy["packets"] - idle["packets"]) * busy["s"] / len(items)

        clients = [Client(address) for address in rig.servers()]
        row["founding"] = each(lambda _: found(random.choice(clients)), range(100))
        time.sleep(5)
        first = groups[0]
        row["revocation"] = each(lambda _: clients[0].saved(first.owner, first.id, [{"revokeKey": {"key": os.urandom(32)}}]), range(100))

        print(row, file=sys.stderr, flush=True)

        def lacking(group):
            body = text_body("never sent")
            (id,) = clients[0].saved(group.owner, group.id, [{"post": {"channel": group.channel, "content": content(body)}}])
            return group.id, {"uri": post_uri(group.owner.author, id), "cid": cid_of(body)}

        refs = [lacking(random.choice(groups)) for _ in range(100)]
        time.sleep(7)
        idle = rates(rig)
        replies, clients = [], [Client(address) for address in rig.servers()]  # A node drops a client that answers no ping.
        row["missing body"] = each(lambda it: replies.append(random.choice(clients).call("getBodies", group=it[0], refs=[it[1]])), refs)
        assert all(it[1].get("bodies") == [] for it in replies), replies[0]
        return row


for size in map(int, sys.argv[1:]):
    print(", ".join(f"{name} {round(figure, 1):g}" for name, figure in measure(size).items()), flush=True)
