from common import *
with Rig() as rig:
    rig.init(); relay=rig.relay(); ann=rig.home("ann"); g=ann.found()
    hs={n:rig.home(n,relay.address) for n in "eve role ban remove leave".split()}
    [h.join(g) for h in hs.values()]; eve=hs.pop("eve"); hm=mate(ann,"hm"); hm.join(g)
    log=room(ann,g,*hs.values()); ef=follow(eve,group=g,after=0); ef2=follow(eve,group=log)
    t,u=secret(ann,g); ann.saved(g,"pin",list="l",post=u)
    for n,h in hs.items(): say(sees(h,g,t),n+" reads through a relay")
    ann.api("search",group=g,query="plans in:back"); time.sleep(1)
    shut("member",rig,eve,g,log,t,u); shut("housemate",rig,hm,g,log,t,u,False)
    for s in (rig.nodes[0].address,relay.address):
        for p in (f"getPosts?group={log}&channel=0&limit=9",f"getPosts?group={g}&channel=1&limit=9",f"getLog?group={log}&after=0",f"getLog?group={g}&after=0",f"getMembers?group={log}",f"getHead?group={log}","listGroups"):
            r=attempt(lambda:request(s,"GET","/xrpc/example.hearth."+p)); say(t not in str(r) and (log not in p or "refused" in r),"anonymous "+p[:12]+str(r)[:70],r)
    fs={n:follow(h,group=g,channel="back") for n,h in hs.items()}; time.sleep(1)
    t0,_=secret(ann,g); say(until(lambda:all(t0 in "".join(f) for f in fs.values()),10),"follows work")
    for n,h in hs.items():
        d=h.me()["did"]
        {"role":lambda:give(ann,g,h,False),"ban":lambda:ann.saved(g,"ban",member=d,on=True),"remove":lambda:ann.saved(g,"remove",member=d),"leave":lambda:h.saved(g,"leave")}[n]()
        t1,u1=secret(ann,g); time.sleep(1); shut("after "+n,rig,h,g,log,t1,u1); say(t1 not in "".join(fs[n]),"stream after "+n)
        e=attempt(lambda:h.post(g,"x",channel="back",wait=5)); say(e.get("status")!="saved","post after "+n,e)
    ann.saved(g,"ban",member=hs["ban"].me()["did"],on=False)
    for n in ("ban","remove","leave"):
        h=hs[n]; h.saved(g,"join"); t1,u1=secret(ann,g); d=h.me()["did"]
        roles=[m["roles"] for m in ann.api("list-members",group=g,limit=99,**{"from":0})["members"] if m["did"]==d][0]
        say(bool(sees(h,g,t1,4))==bool(roles),f"rejoin after {n} agrees with roles {roles}")
    say(t not in "".join(ef+ef2),"member's streams")
    give(ann,g,hs["role"],True); say(sees(hs["role"],g,t1),"role given back")
    new=hs["role"]; ann.saved(g,"hand_over",member=new.me()["did"]); until(lambda:new.api("show-group",group=g),5); t2,u2=secret(new,g); time.sleep(1); shut("earlier owner",rig,ann,g,log,t2,u2)
    e=ann.write(g,"retract",20,post=u); say(e["status"]=="saved","earlier owner retracts",e)
    say(until(lambda:not rig.on_disk(t),35),"retracted text is on no disk",rig.on_disk(t))
    r=ann.api("retract-all"); time.sleep(3); say(until(lambda:not rig.on_disk(t0),35),"retract-all covers it",(r,rig.on_disk(t0)))
