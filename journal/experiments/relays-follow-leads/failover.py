"""The longest waits of writers and readers behind a relay, across one fault in calm: `failover.py CASE`."""
from core_rig import start_on_a_disk_that_can_hang
from net import Net
from relay_readers import *

fault, who = sys.argv[1].split("-", 1)
size, shards = (6, 6) if who == "zone" else (3, 1 if who == "idle" else 6)
with Rig(nodes=size, shards=shards) as rig:
    if fault == "hang":
        rig.init(start=False)
        hung = {it.number: start_on_a_disk_that_can_hang(it) for it in rig.nodes}
        rig.ready()
    elif fault == "cut" or who == "zone":
        net = Net(rig, zones="abcabc" if who == "zone" else None)
    else:
        rig.init()
    until(lambda: request(rig.nodes[0].admin, "GET", "/cluster")["atRest"], 90, "rest")
    relay, link, ann, groups = rig.relay(), Client(rig.nodes[0].address), someone(), {}
    place = lambda group: request(rig.nodes[0].admin, "GET", "/groups/" + base32(group))
    while len(groups) < shards:
        group, (channel,) = link.found(ann, "g")
        groups.setdefault(place(group)["shard"], (group, channel))
    is_up(relay)
    time.sleep(2.5)
    samples = []

    def write(group, channel):
        writer, reader = Client(relay.address), Following(relay.address, group, bodies=False)
        while True:
            began = now()
            try:
                writer.post(ann, group, channel, ["hello"])
            except OSError:
                writer = Client(relay.address)
                continue
            saved = now()
            while reader.seq < writer.seq:
                time.sleep(0.005)
            samples.append((group, now(), saved - began, now() - began))
            time.sleep(0.03)
    for it in groups.values():
        threading.Thread(target=write, args=it, daemon=True).start()
    time.sleep(3)
    leaders = {group: place(group)["leader"] for group, _ in groups.values()}
    first = next(iter(leaders.values()))
    # Relays read from the node after the leader.
    numbers = {"leader": [first], "idle": [first % 3 + 1], "majority": [first, first % 3 + 1], "zone": [(first - 1) % 3 + 1, (first - 1) % 3 + 4]}[who]
    victims, struck = [rig.nodes[n - 1] for n in numbers], now()
    if fault == "cut":
        net.between(numbers, [it.number for it in rig.nodes if it not in victims], None)
    for it in victims:
        {"kill": it.kill, "freeze": it.pause, "hang": lambda: hung[it.number].touch(), "cut": lambda: None}[fault]()
    if who == "majority":
        time.sleep(5)
        [it.resume() for it in victims]
    time.sleep(14 if fault == "hang" else 6)
    end = now()
    def worst(is_led, column):
        own = [g for g in leaders if (leaders[g] in numbers) == is_led]
        if any(max(it[1] for it in samples if it[0] == g) < end - 1 for g in own):
            return "stuck"
        return round(1000 * max((it[column] for it in samples if it[0] in own and it[1] > struck), default=0))
    print(sys.argv[1], "led: saved", worst(True, 2), "seen", worst(True, 3), "others: saved", worst(False, 2), "seen", worst(False, 3), flush=True)
    threading.excepthook = lambda _: None
