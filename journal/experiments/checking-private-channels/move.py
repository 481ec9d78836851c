from common import *
with Rig() as rig:
    rig.init(); ann=rig.home("ann"); g=ann.found(public=False); bob=rig.home("bob"); bob.join(g); log=room(ann,g,bob); bob.kill()
    t,u=secret(ann,g); tp,up=secret(ann,g); ann.kill(); new=[]
    for i in range(3):
        n=rig.node(4+i); tok=[w for w in rig.op("token",f"--authority={rig.base}/authority").split() if w.startswith("hearth1-")][0]
        rig.run("cluster","join","--token",tok,"--dir",n.dir,n.spec); n.start(); new.append(n); until(lambda:request(n.admin,"GET","/ready"),40)
    for n in rig.nodes: rig.op("drain",n.number)
    print("purge at a node with no replica:",attempt(lambda:rig.op("purge",g,up))); time.sleep(3); print(rig.on_disk(tp,rig.base))
    say(not [f for f in rig.on_disk(t,rig.base) if f.split("/")[1] in("node-1","node-2","node-3")],"old nodes erase it",rig.on_disk(t,rig.base))
    for n in rig.nodes: n.kill()
    bob.restart(*[n.address for n in new]); say(sees(bob,g,t,30),"text outlasts a move"); say("bytes" in attempt(lambda:bob.api("get-attachment",post=u,file=0,group=g)),"file too")
