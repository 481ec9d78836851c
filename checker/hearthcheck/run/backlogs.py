"""Edits of one member that race one another, from several devices (docs/protocol/order.md)."""

from .community import Community, Draft


def ordered(community: Community) -> list[list[Draft]]:
    """Runs whose order is stated only by `behind`, or by chains with an abandoned link."""
    random, write = community.random, community.write
    member = random.choice(community.members)
    runs: list[list[Draft]] = []
    earlier: list[bytes] = []
    for _ in range(random.randint(2, 4)):
        device = random.choice([member.root, community.device(member)])
        runs.append([])
        for _ in range(random.randint(1, 2)):
            is_chained = earlier and random.random() < 0.4
            after = earlier[-1] if is_chained else None
            draft = write(device, "post", after, channel=community.channel())
            if not is_chained:
                draft.edit.behind = random.sample(earlier, min(2, len(earlier)))
            runs[-1].append(draft)
            earlier.append(draft.edit.id)
    if random.random() < 0.5:
        runs.append([write(member.root, "abandon", edit=random.choice(earlier))])
    return runs


def resent(community: Community) -> list[list[Draft]]:
    """A post, often abandoned, and copies of it. At times someone else passes theirs off as one."""
    random, write = community.random, community.write
    member, channel = random.choice(community.members), community.channel()
    first = write(community.device(member), "post", channel=channel)
    devices = [member.root, community.device(member)]
    if random.random() < 0.2:
        devices.append(random.choice(community.members).root)
    drafts = [write(device, "post", first=first.edit.id, channel=channel) for device in devices]
    if random.random() < 0.5:
        drafts.append(write(member.root, "abandon", edit=first.edit.id))
    return [[draft] for draft in (first, *drafts)]


def guarded(community: Community) -> list[list[Draft]]:
    """An edit that would shut a reader out, and mostly fails, races the posts that it guards."""
    random, write = community.random, community.write
    member = community.owner if random.random() < 0.1 else community.powerless()
    device, target = community.device(member), community.unsteady().root.author
    action = "remove"
    if member is not community.owner:
        action = random.choice(["remove", "ban", "banAndHide", "setProfile"])
    if action == "setProfile":
        guard = community.set_access(public=False, device=device)
    else:
        guard = write(device, action, member=target, on=action == "ban" or None)
    posts = [write(device, "post", channel=community.channel()) for _ in range(2)]
    if random.random() < 0.25:
        posts[0].false_guard = guard.edit.id
    else:
        for post in posts:
            post.edit.guards = [guard.edit.id]
    runs = [posts, [guard]]
    if random.random() < 0.2:
        runs.append([write(member.root, "abandon", edit=guard.edit.id)])
    return runs


def unchained(community: Community) -> list[list[Draft]]:
    """A post is freed from an edit that is never sent, and another is chained to it."""
    random, write = community.random, community.write
    device = community.device(random.choice(community.members))
    freed = write(device, "post", random.randbytes(28), channel=community.channel())
    freed.edit.after, freed.grounds = None, {"unchained": device.sign("unchain", freed.edit.id)}
    return [[write(device, "post", freed.edit.id, channel=community.channel())], [freed]]
