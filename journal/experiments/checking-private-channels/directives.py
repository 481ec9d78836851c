from common import *
with Rig() as rig:
    rig.init(); relay=rig.relay(); ann=rig.home("ann"); g=ann.found(); bob=rig.home("bob",relay.address); cat=rig.home("cat"); dan=rig.home("dan",relay.address)
    [h.join(g) for h in (bob,cat,dan)]; log=room(ann,g,bob,cat,dan)
    t,u=secret(ann,g); tp,up=secret(ann,g); say(sees(bob,g,t),"reads")
    rig.op("suspend",g); e=ann.post(g,"x",channel="back",wait=3); say(e["status"]=="pending","suspended: no post",e)
    r=attempt(lambda:cat.read(g,"back")); say(t not in json.dumps(r),"suspended: no text",r)
    rig.op("resume",g); say(ann.state(e,30)["status"]=="saved","resumed")
    r=attempt(lambda:rig.op("purge",g,up)); print("purge by group:",r)
    if not until(lambda:not rig.on_disk(tp,rig.base),8):
        say("refused" in r,"purge by group id succeeded and erased",rig.on_disk(tp,rig.base)); print("purge by log:",attempt(lambda:rig.op("purge",log,up))); say(until(lambda:not rig.on_disk(tp,rig.base),8),"purge by log")
    t3,u3=secret(bob,g); ann.saved(g,"ban_and_hide",member=bob.me()["did"]); r=cat.read(g,"back"); say(t3 not in json.dumps(r),"ban --hide-posts",r)
    t4,u4=secret(ann,g); ann.kill(); bob.kill()
    for n in rig.nodes:
        n.kill(); shutil.rmtree(n.dir/"data"); n.start(); rig.ready()
    say(sees(dan,g,t4),"text outlasts emptying each node"); r=attempt(lambda:dan.api("get-attachment",post=u4,file=0,group=g)); say("bytes" in r,"file too",r)
    print("blank",rig.op("blank"))
    second=cat.pair(rig.home("cat2",relay.address)); say(sees(second,g,t4),"paired device reads")
    r=cat.api("revoke-device",key=second.me()["device"]); [cat.state(e,30) for e in r["edits"]]; time.sleep(4)
    t5,u5=secret(dan,g); sees(cat,g,t5); time.sleep(1); shut("revoked device",rig,second,g,log,t5,u5)
