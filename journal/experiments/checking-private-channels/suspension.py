from common import *
with Rig() as rig:
    rig.init(); relay=rig.relay(); ann=rig.home("ann"); g=ann.found(); bob,dan=rig.home("bob",relay.address),rig.home("dan",relay.address); cat=rig.home("cat"); mod=rig.home("mod")
    [h.join(g) for h in (bob,cat,dan,mod)]; log=room(ann,g,bob,cat,dan); bob.kill(); cat.kill()
    ann.saved(g,"create_role",spec=dict(name="mods",rank=5,permissions=["hide","ban"])); ann.saved(g,"assign_role",role="mods",member=mod.me()["did"],on=True)
    t,u=secret(ann,g); say(sees(dan,g,t),"reads")
    print(attempt(lambda:rig.op("suspend",g[:12]))); bob.start(); cat.start(); time.sleep(2)
    for h in (bob,cat): shut("suspended "+h.name,rig,h,g,log,t,u)
    rig.op("resume",g); say(sees(bob,g,t,40),"resumed")
    p=dan.post(g,"spam")["uri"]
    print(mod.cli("hide",u)); print(attempt(lambda:mod.write(g,"hide",3,post=u,on=True))["status"])
    for c,f in (("hide",dict(post=p,on=True)),("ban",dict(member=dan.me()["did"],on=True)),("post",dict(channel="general",text="hi"))):
        e=mod.write(g,c,5,**f); say(e["status"]=="saved",c+" after a stuck hide",e)
