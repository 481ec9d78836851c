"""A holder has seen a ban and the taking of a role. A restore loses both, the owner stays away, and the operator gives a plain `unseal`. Who reads that holder's next post?
PRIVATE=1 makes the group private."""
from common import *
with Rig(shards=1) as rig:
    rig.init(); ann=rig.home("ann"); g=ann.found(public=not os.environ.get("PRIVATE")); dan,banned,dismissed=hs=[rig.home(n) for n in ("dan","banned","dismissed")]
    [h.join(g) for h in hs]; log=room(ann,g,*hs); t,u=secret(ann,g); say(all(sees(h,g,t,40) for h in hs),"holders read"); rig.backup()
    ids=[h.me()["did"] for h in hs]; banned.kill(); dismissed.kill()
    if not os.environ.get("ROLE_ONLY"): ann.saved(g,"ban",member=ids[1],on=True)
    ann.saved(g,"assign_role",role="staff",member=ids[2],on=False)
    lost,_=secret(dan,g); dan.read(g); time.sleep(5); ann.kill(); rig.restore(); until(dan.heard_of_loss,60,"heard"); time.sleep(8)
    print(rig.op("seals")); print(rig.op("unseal",g)); time.sleep(5); banned.start(); dismissed.start()
    t=mark(); print("new post:",attempt(lambda:dan.post(g,t,channel="back",wait=20)))
    for h in (dismissed,) if os.environ.get("ROLE_ONLY") else (banned,dismissed): say(not sees(h,g,t,15),h.name+" gets no new post"); say(not sees(h,g,lost,1),h.name+" gets no lost post")
