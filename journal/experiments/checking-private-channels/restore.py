from common import *
def restore(rig):
    for n in rig.nodes: n.kill()
    old,rig.base=rig.base,rig.dir/"c1"
    for i,n in enumerate(rig.nodes,1): rig.place(n,i)
    rig.run("cluster","restore",rig.dir/"host.backup","--real",f"--host-key={old}/authority/host.key",f"--dir={rig.base}",*(n.spec for n in rig.nodes)); shutil.rmtree(old); rig.boot()
with Rig() as rig:
    rig.init(); relay=rig.relay(); ann=rig.home("ann"); g=ann.found(); bob,cat,dan=[rig.home(n,relay.address) for n in ("bob","cat","dan")]
    [h.join(g) for h in (bob,cat,dan)]; log=room(ann,g,bob,cat,dan); thief=cat.pair(rig.home("thief",relay.address))
    t,u=secret(dan,g); say(sees(thief,g,t) and sees(bob,g,t),"reads"); rig.backup()
    bd=bob.me()["did"]; bob.kill(); thief.kill(); ann.saved(g,"assign_role",role="staff",member=bd,on=False); r=cat.api("revoke-device",key=[d["key"] for d in cat.api("list-devices")["devices"] if d["key"]!=cat.me()["device"]][0]); [cat.state(e,30) for e in r["edits"]]
    t1,u1=secret(dan,g); tr,ur=secret(dan,g); dan.saved(g,"retract",post=ur)
    ann.kill(); cat.kill(); restore(rig); bob.start(); thief.start(); time.sleep(8)
    shut("sealed: lost role",rig,bob,g,log,t1,u1); shut("sealed: lost revocation",rig,thief,g,log,t1,u1); print(rig.op("seals"))
    ann.start(); say(sees(ann,g,t1,60),"owner gets the lost post back"); print(rig.op("seals"))
    t2,u2=secret(dan,g); time.sleep(2)
    for tt,uu in ((t1,u1),(t2,u2)): shut("unsealed: lost role",rig,bob,g,log,tt,uu); shut("unsealed: revoked device of an absent member, public group",rig,thief,g,log,tt,uu)
    say(tr not in json.dumps(ann.read(g,"back")),"retracted stays so")
    cat.start(); say(sees(cat,g,t2,40),"its member reads once back")
