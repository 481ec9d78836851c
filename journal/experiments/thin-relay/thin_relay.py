"""A download through a relay whose links share 2,300 bytes a second."""
import json,os,socket,subprocess as sp,sys,threading,time,tempfile,signal
H,n=sys.argv[1],sys.argv[2]; D=tempfile.mkdtemp(prefix='thin-relay-')
env=dict(os.environ,HEARTH_ORDERS=D+'/orders'); dbg=dict(env,HEARTH_LOG='info,hearth_server=debug,hearth_home=debug,hearth_client=debug',RUST_LOG='info,hearth_server=debug,hearth_home=debug,hearth_client=debug')
dev=sp.Popen([H,'dev','--dir',D],stdout=sp.PIPE,stderr=sp.DEVNULL,text=True); kids=[dev]
try:
    while not dev.stdout.readline().startswith('ready'): pass
    P={p['name']:p for p in json.load(open(D+'/dev.json'))['processes']}
    def run(h,*a): return sp.run([H,'--home',P[h]['dir'],'--json',*a],capture_output=True,text=True,env=env)
    def ok(h,*a):
        r=run(h,*a); assert r.returncode==0,r; return json.loads(r.stdout)
    g=ok('home-a','group','create','G','--public')['group']; ok('home-b','join',g)
    open(D+'/sent','w').write(''.join(f'{i:09}\n' for i in range(6000)))
    uri=ok('home-a','post',g,'general','','--attach',D+'/sent')['uri']
    rate=[0]; cv=threading.Condition(); waiting={}; big=[0]; unfair=os.environ.get('UNFAIR'); ticket=[0,0]
    def pump(a,b,down):
        try:
            while d:=a.recv(1400):
                if down and rate[0]:
                    if unfair and len(d)<1400:
                        while time.time()<big[0]: time.sleep(.02)
                    if len(d)==1400: big[0]=time.time()+.7
                    with cv:
                        me=ticket[0]; ticket[0]+=1; cv.wait_for(lambda: ticket[1]==me)
                    time.sleep(len(d)/rate[0])
                    with cv: ticket[1]+=1; cv.notify_all()
                b.sendall(d)
        except OSError: pass
        try: b.shutdown(2)
        except OSError: pass
    L=socket.create_server(('127.0.0.1',0)); h,p=P['node-1']['address'].split(':')
    def acc():
        while True:
            a,_=L.accept(); b=socket.create_connection((h,int(p)))
            for s in a,b: s.setsockopt(6,socket.TCP_NODELAY,1)
            for x in (a,b,0),(b,a,1): threading.Thread(target=pump,args=x,daemon=True).start()
    threading.Thread(target=acc,daemon=True).start()
    sp.run([H,'relay','credentials','--authority','authority','--out','r.toml'],cwd=D,env=env,check=True,capture_output=True)
    r=sp.Popen([H,'relay','run','--credentials','r.toml','--upstream',f'ws://127.0.0.1:{L.getsockname()[1]}','--listen','127.0.0.1:0'],cwd=D,env=dbg,stdout=sp.PIPE,stderr=open(D+'/relay.log','w'),text=True); kids.append(r)
    ra=r.stdout.readline().strip().split('/')[-1].split()[-1]
    os.kill(P['home-b']['pid'],9); time.sleep(1)
    kids.append(sp.Popen([w for w in P['home-b']['command'] if not w.startswith('--server=')]+['--server='+ra],env=dbg,stdout=sp.DEVNULL,stderr=open(D+'/b.log','w')))
    while (x:=run('home-b','read',g)).returncode or json.loads(x.stdout).get('stale'): time.sleep(.2)
    rate[0]=2300; t=time.time(); print(n,'start',time.strftime('%X'))
    x=run('home-b','save',uri,D+'/got','--group',g); print(n,x.returncode,round(time.time()-t,1),x.stderr[:300])
finally:
    for k in kids[1:]: k.kill()
    dev.send_signal(signal.SIGINT); dev.wait()
