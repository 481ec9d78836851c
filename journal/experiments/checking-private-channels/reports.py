from common import *
with Rig() as rig:
    rig.init(); relay=rig.relay(); ann=rig.home("ann"); g=ann.found(); bob,eve,mod,out=[rig.home(n,relay.address) for n in ("bob","eve","mod","out")]
    [h.join(g) for h in (bob,eve,mod)]; hm=mate(mod,"hm"); hm.join(g); log=room(ann,g,bob)
    ann.saved(g,"create_role",spec=dict(name="mods",rank=5,permissions=["hide"])); ann.saved(g,"assign_role",role="mods",member=mod.me()["did"],on=True)
    p=ann.post(g,"advert")["uri"]; t,u=secret(ann,g); sees(bob,g,t); ef=follow(eve,group=g)
    w=mark(); r=bob.write(g,"report",30,post=p,reason=w); say(r["status"]=="saved","report",r); rl=r["group"]
    reps=lambda h:json.dumps(attempt(lambda:h.api("list-reports",group=g)))
    say(until(lambda:w in reps(mod) and w in reps(ann),15),"moderators see it")
    we=mark(); r2=eve.write(g,"report",30,post=p,reason=we); say(r2["status"]=="saved","second report",r2)
    def outside(what,h,word,disk=True):
        o=[attempt(lambda:h.api(m,timeout=12,group=x,**b)) for x in (g,rl) for m,b in [("list-reports",{}),("get-post",dict(post=r["uri"])),("search",dict(query=word)),("read",dict(channel="reports",limit=9)),("list-members",{"limit":9,"from":0}),("list-audit",dict(limit=99)),("fetch-records",{})] if not (x==g and m in("list-members","list-audit"))]
        say(word not in json.dumps(o) and bob.me()["did"] not in json.dumps(o).replace(r["uri"],"") and not (disk and rig.on_disk(word,h.dir)),what,o)
    outside("another reporter",eve,w); outside("moderator's housemate",hm,w,False); outside("stranger",out,w)
    say(bob.me()["did"] not in "".join(ef),"group's stream names no reporter",ef)
    say(bob.me()["did"] not in json.dumps([e for e in eve.api("list-audit",group=g,limit=2)["entries"] if "report" in e["summary"]]),"audit")
    e=attempt(lambda:out.write(g,"report",8,post=p,reason="x")); say(e.get("status")!="saved","stranger cannot report",e)
    time.sleep(5); wp=mark(); r3=bob.write(g,"report",30,post=u,reason=wp); say(until(lambda:wp in reps(mod),15),"report on a private post",r3); shut("moderator outside the channel",rig,mod,g,log,t,u)
    print("hide by outsider mod:",attempt(lambda:mod.write(g,"hide",10,post=u,on=True)))
    ann.saved(g,"change_role",role="mods",permissions=["pin"]); time.sleep(5); w4=mark(); bob.write(g,"report",30,post=p,reason=w4); until(lambda:w4 in reps(ann),15); outside("after the role loses hide",mod,w4)
    ann.saved(g,"change_role",role="mods",permissions=["hide"]); say(until(lambda:w4 in reps(mod),20),"and regains it",reps(mod))
    bob.saved(g,"retract",post=r["uri"]); say(until(lambda:not rig.on_disk(w),35),"retracted report is erased",rig.on_disk(w))
    ann.saved(g,"ban",member=eve.me()["did"],on=True,reason="spam"); e=attempt(lambda:eve.write(g,"report",8,post=p,reason="x")); say(e.get("status")!="saved","banned cannot report",e)
    e=attempt(lambda:eve.write(g,"retract",20,post=r2["uri"])); say(e.get("status")=="saved","banned retracts own report",e); say(until(lambda:"spam" in json.dumps(eve.api("get-reason",group=g)),10),"reason")
    ann.saved(g,"timeout",member=bob.me()["did"],lasts_ms=600000); e=attempt(lambda:bob.post(g,"x",channel="back",wait=8)); say(e.get("status")!="saved","timeout holds in the channel",e)
