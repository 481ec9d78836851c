"""A bot makes an invite with `once`, loses the reply, and repeats the request. It must get a code that works, or a refusal."""
from rig import *
with Rig() as rig:
    rig.init()
    ann = rig.home("ann")
    group = ann.found(public=False, open=False)
    ask = dict(group=group, change={"create_invite": dict(uses=1, lasts_ms=3600_000)}, once=mark())
    if not os.environ.get("CONTROL"):
        ann.state(ann.api("write", **ask)["edits"][0], 10)  # The reply that is lost.
    try:
        again = ann.api("write", **ask)
    except Refused as refusal:
        finding(True, f"refused: {refusal}")
    finding(bool(again["code"]), f"the reply is 200, status {again['edits'][0]['status']}, with code {again['code']} and link {again['link']}")
