"""Personal servers of those who lost a private channel, beside a holder's: as housemate, as peer and alone, through a drain, a suspension and a restore."""
import http.server, ssl
from common import *
from plain_home import plain_home
from wire import Tab
notices=[]
class Service(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"])); notices.append(self.path[1:])
        self.send_response(201), self.send_header("Content-Length","0"), self.end_headers()
    def log_message(self,*_): pass
b64=lambda d: base64.urlsafe_b64encode(d).decode().rstrip("=")
with Rig(shards=1) as rig:
    ip=f"{rig.net}.200"; openssl=lambda *w: subprocess.run(["openssl",*w],cwd=rig.dir,check=True,capture_output=True).stdout
    openssl("req","-x509","-newkey","ec","-pkeyopt","ec_paramgen_curve:P-256","-nodes","-days","30","-subj","/CN=push","-keyout","push.key","-out","push.pem","-addext",f"subjectAltName=IP:{ip}","-addext","basicConstraints=CA:FALSE")
    service,tls=http.server.ThreadingHTTPServer((ip,7900),Service),ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER); tls.load_cert_chain(rig.dir/"push.pem",rig.dir/"push.key")
    service.socket=tls.wrap_socket(service.socket,server_side=True); threading.Thread(target=service.serve_forever,daemon=True).start()
    os.environ["SSL_CERT_FILE"]=str(rig.dir/"push.pem")
    def subscribe(h,name):
        origin,key=h.api("web-link")["link"].split("/#key="); c=http.client.HTTPConnection(origin.removeprefix("http://")); c.request("POST","/sign-in",key,{"Origin":origin})
        h.api("set-push",token=json.loads(c.getresponse().read())["token"],subscription={"endpoint":f"https://{ip}:7900/{name}","p256dh":b64(openssl("ec","-in","push.key","-pubout","-outform","DER")[-65:]),"auth":b64(os.urandom(16))})
    rig.init(); new=rig.node(4); relay=rig.relay(*rig.servers(),new.address); flags=[f"--peer-network={rig.net}.0/24"]
    ann=rig.home("ann",relay.address,flags=flags); g=ann.found(public=os.environ.get("PRIVATE") is None)
    dan,peer,lone=[rig.home(n,relay.address,flags=flags) for n in ("dan","peer","lone")]
    dan.me(); dismissed,removed,never=[mate(dan,n) for n in ("dismissed","removed","never")]
    out=dict(peer=peer,lone=lone,dismissed=dismissed,removed=removed,never=never); did={n:h.me()["did"] for n,h in out.items()}
    [h.join(g) for h in (dan,*out.values())]; log=room(ann,g,dan,peer,lone,dismissed,removed)
    [attempt(lambda:peer.add_peer(h)) for h in (dan,ann)]; attempt(lambda:dan.add_peer(peer))
    for n,h in dict(out,dan=dan).items(): subscribe(h,n)
    time.sleep(5)
    def loud():
        t=mark(); e=ann.post(g,f"plans {t} @everyone "+" ".join("@"+d for d in did.values()),channel="back",file=("F"+t).encode()); assert e["status"]=="saved",e
        ann.api("pay-texts",wait_ms=10000); return t,e["uri"]
    t0,u0=loud(); say(all(sees(h,g,t0,40) for h in (dan,peer,lone,dismissed,removed)),"holders read")
    say(until(lambda:{"dan","peer","lone","dismissed","removed"}<=set(notices),60) and "never" not in notices,"holders are notified",notices)
    streams={n:follow(h,group=g,channel="back") for n,h in (("peer",peer),("lone",lone))}
    unread=lambda h: attempt(lambda:[c for c in h.api("list-unread",group=g)["channels"] if "back" in json.dumps(c)])
    print(unread(dismissed)); rig.backup()
    ann.saved(g,"ban",member=did["peer"],on=True); ann.saved(g,"remove",member=did["removed"])
    for n in ("lone","dismissed"): ann.saved(g,"assign_role",role="staff",member=did[n],on=False)
    time.sleep(2); notices.clear(); posts=[]
    def check(stage):
        attempt(lambda:peer.api("sync-peers"))
        for n,h in out.items():
            said=json.dumps(everything(h,g,log,posts[-1][1])+[attempt(lambda:h.api("get-post",post=u)) for _,u in posts]+[attempt(lambda:h.api("list-withdrawals",group=log,after=0))])
            pages=""
            with contextlib.suppress(Exception):
                tab=Tab(h.api("web-link")["link"])
                pages="".join(tab.look(f"group={x}{p}") for x in (g,log) for p in ("","&channel=back","&page=search&q=plans","&page=pins"))
            file=rig.dir/mark(); copy=subprocess.run([HEARTH,"--home",h.dir,*([] if n in ("peer","lone") else ["--as",n]),"export",log,file],capture_output=True,text=True)
            bad=[t for t,u in posts if t in said+pages+"".join(streams.get(n,[])) or blob(("F"+t).encode())["$bytes"] in said or n in streams and rig.on_disk(t,h.dir)]
            say(not bad and copy.returncode==1 and n not in notices,f"{stage}: {n} ({len(pages)} bytes of pages; {copy.stderr.strip()[:50]}; unread {str(unread(h))[:150]})",(bad,copy,notices))
    token=rig.op("token",f"--authority={rig.base}/authority").split()[-1]; rig.run("cluster","join",f"--token={token}",f"--dir={new.dir}",new.spec); rig.nodes.append(new); new.start(); rig.ready()
    drain=threading.Thread(target=rig.op,args=("drain",1)); drain.start(); posts.append(loud()); drain.join(); posts.append(loud())
    say(sees(dan,g,posts[-1][0],40),"the holder reads"); check("drained")
    rig.op("suspend",g); check("suspended"); rig.op("resume",g); posts.append(loud()); say(sees(dan,g,posts[-1][0],60),"resumed"); check("resumed")
    ann.kill(); rig.restore(); until(dan.heard_of_loss,60,"heard"); time.sleep(8); check("sealed")
    rig.op("unseal",g); time.sleep(8); check("unsealed, owner away")
    ann.start(); time.sleep(5); until(lambda:not ann.pending(),90); posts.append(loud()); say(all(sees(dan,g,t,60) for t,_ in posts),"all is back"); check("restored")
    print("notices:",notices)
