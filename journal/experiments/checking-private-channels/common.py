from rig import *
def say(ok,what,more=""): print("ok   " if ok else "FAULT",what,"" if ok else str(more)[:500],flush=True)
def attempt(f):
    try: return f()
    except (Refused,Down) as e: return {"refused":str(e)}
def mate(home,name):
    home.cli("account","add",name); m=Home.__new__(Home); m.__dict__.update(home.__dict__)
    def api(method,timeout=70,**b):
        at=home.contact(); return request(at["address"],"POST",f"/api/{method}",b,{"authorization":"Bearer "+at["token"],"hearth-member":name},timeout)
    m.api=api; return m
def room(ann,g,*holders):
    ann.saved(g,"create_role",spec=dict(name="staff",rank=1,permissions=["pin"]))
    for h in holders: give(ann,g,h,True)
    ann.saved(g,"create_channel",name="back",role="staff")
    return until(lambda:[c.get("log") for c in ann.api("show-group",group=g)["channels"] if c["name"]=="back"],20,"log")[0]
def give(ann,g,h,on): return ann.saved(g,"assign_role",role="staff",member=h.me()["did"],on=on)
def secret(ann,g,**k):
    t=mark(); e=ann.post(g,"plans "+t,channel="back",file=("F"+t).encode(),**k); assert e["status"]=="saved",e
    ann.api("pay-texts",wait_ms=10000); return t,e["uri"]
def sees(h,g,t,s=20): return until(lambda:t in json.dumps(h.read(g,"back")),s)
def everything(h,g,log,uri):
    out=[]
    def one(m,**b): out.append((m,attempt(lambda:h.api(m,timeout=12,**b))))
    th=[]
    for x in (g,log):
        for m,b in [("read",dict(channel="back",limit=99)),("search",dict(query="plans")),("search",dict(query="plans in:back")),("get-post",dict(post=uri)),("get-thread",dict(post=uri)),("get-attachment",dict(post=uri,file=0)),("list-pins",{}),("list-unread",{}),("list-reports",{}),("list-audit",dict(limit=99)),("fetch-records",{}),("list-records",{})]:
            th.append(threading.Thread(target=one,args=(m,),kwargs=dict(group=x,**b)))
    for m,b in [("get-post",dict(post=uri)),("get-attachment",dict(post=uri,file=0)),("export",{}),("list-outbox",{})]: th.append(threading.Thread(target=one,args=(m,),kwargs=b))
    [t.start() for t in th]; [t.join() for t in th]; return out
def shut(what,rig,h,g,log,t,uri,disk=True):
    b=blob(("F"+t).encode())["$bytes"]
    bad=[(m,r) for m,r in everything(h,g,log,uri) if t in json.dumps(r) or b in json.dumps(r)]
    d=rig.on_disk(t,h.dir) if disk else []
    say(not bad and not d,what,(bad,d))
def follow(h,**b):
    lines=[]
    def run():
        at=h.contact(); c=http.client.HTTPConnection(at["address"]); 
        with contextlib.suppress(Exception):
            c.request("POST","/api/follow",json.dumps(dict(late_texts=True,**b)),{"authorization":"Bearer "+at["token"]})
            for l in c.getresponse(): lines.append(l.decode())
    threading.Thread(target=run,daemon=True).start(); return lines
