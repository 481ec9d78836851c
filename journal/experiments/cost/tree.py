import sys,re,collections,subprocess
f,cut=sys.argv[1],float(sys.argv[2])
import os
if not os.path.exists(f+'.txt'): subprocess.run(f'perf script -i {f} --no-inline -F comm,ip,sym > {f}.txt 2>/dev/null',shell=True)
S=[]
for b in open(f+'.txt').read().split('\n\n'):
    l=b.strip().split('\n')
    if len(l)<2: continue
    S.append((l[0].strip(),[(x.split(None,1)+['?'])[1] for x in l[1:]][::-1]))
def short(s):
    s=re.sub(r'hearth_(server|core|store|replica)::|::\{\{closure\}\}|<impl [^>]*>+::','',s); return s[-75:]
if len(sys.argv)>3:
    c=collections.Counter()
    for t,st in S:
        i=next((i for i,s in enumerate(st) if re.search(sys.argv[3],s)),None)
        if i is not None: c[t+' '+' > '.join([short(s) for s in st[:i] if 'hearth' in s][-2:])]+=1
    print(100*sum(c.values())/len(S))
    for k,v in c.most_common():
        if 100*v/len(S)>=cut: print(f'{100*v/len(S):.1f}',k)
    sys.exit()
T=lambda:[0,collections.defaultdict(T)]
r=T()
for t,st in S:
    p=[t]
    for s in st:
        if re.search(r'hearth|__x64_sys|asm_exc_page_fault|rustls::conn|tokio_websockets.*poll|park_internal|park_timeout',s):
            s=short(s)
            if s!=p[-1]: p.append(s)
    n=r
    for s in p: n=n[1][s]; n[0]+=1
def show(n,d):
    for k,v in sorted(n[1].items(),key=lambda x:-x[1][0]):
        if 100*v[0]/len(S)>=cut: print(' '*d+f'{100*v[0]/len(S):.1f}',k); show(v,d+1)
print(len(S)); show(r,0)
