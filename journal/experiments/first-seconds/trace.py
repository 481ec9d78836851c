"""Prints by second where live edits waited: trace.py FOLDER, which has the traces in t/ and the report as r.json."""
import sys,glob,collections as C,bisect,json
d=sys.argv[1]; ev=C.defaultdict(list)
for f in glob.glob(d+'/t/*'):
    for l in open(f):
        w=l.split()
        if l.endswith('\n'): ev[w[1]].append([int(w[0]),f.split('/')[-1]]+w[2:])
z=ev['Z'][0][0]+int(ev['Z'][0][2])
for v in ev.values():
    for e in v: e[0]=(e[0]-z)/1e6
    v.sort()
def q(v,*p):
    v=sorted(v); return '/'.join(f'{v[min(len(v)-1,int(len(v)*x))]:.0f}' for x in p) if v else '-'
E=[dict(t=e[0]-int(e[2])/1e6,ms=int(e[2])/1e3,conn=e[3]=='true',fl=int(e[4]),home=e[5],g=e[6],pend=e[7],how=e[8]) for e in ev['E']]
H=[e for e in E if e['g']=='0' and e['t']>=0]
c=C.Counter()
for b in ev['B']:
    if b[2]=='Live': c[b[3]]+=int(b[4])
hs=c.most_common(1)[0][0]
def by(v,k=lambda e:e[0]):
    o=C.defaultdict(list)
    for e in v:
        if k(e)>=0:o[int(k(e))].append(e)
    return o
def why(e): return 'conn' if not e['conn'] else 'retry' if ':' in e['how'] else 'hurr' if 'Hurr' in e['how'] else 'held' if e['ms']-e['fl']>e['fl']-40 else 'fl'
def main():
  h,B,Q,A,W=by(H,lambda e:e['t']),by(ev['B']),by(ev['Q']),by(ev['A']),by(ev['W'])
  try: R=json.load(open(d+'/r.json'))['work_by_second']
  except Exception: R=[]
  print('s saved50/99/max flight | gate repl queued | sock | applystall walmax | backlog(k) views cpu | over80')
  for s in sorted(h):
    b=[x for x in B[s] if x[2]=='Live' and x[3]==hs]; f=lambda i:q([int(x[i])/1e3 for x in b],.5,.99)
    r=R[s] if s<len(R) else dict(clients={},processes={})
    cpu=sum(t['ran_s'] for n,p in r['processes'].items() if n[:4]=='node' for t in p['threads'].values())
    print(f"{s:2} {q([e['ms'] for e in h[s]],.5,.99,1):12} {q([e['fl'] for e in h[s]],.5,.99):7}| {f(5):5} {f(6):6} {f(7):5}| {q([int(x[2])/1e3 for x in Q[s]],.5,.99):6}| {sum(int(x[4])-int(x[5]) for x in A[s])/1e3:4.0f} {q([int(x[2])/1e3 for x in W[s]],1):3}| {sum(int(x[4]) for x in B[s] if x[2]!='Live')//1000:3} {r['clients'].get('views_taken',0):4} {cpu:4.1f}|",*(f'{k}={v}' for k,v in C.Counter(why(e) for e in h[s] if e['ms']>80).items()))
  for k in 'KL': print(k,[(round(e[0],3),*e[2:]) for e in ev[k] if e[0]>0][:12])
  print('R',[(round(e[0],3),e[3]) for e in ev['R'] if e[0]>0 and e[2]==hs][:30])
  N=C.defaultdict(list)
  for e in ev['N']: N[e[2]].append(e)
  print('newcomers',q([(v[-1][0]-v[0][0])*1e3 for v in N.values()],.5,.9,1))
  for v in sorted(N.values(),key=lambda v:(v[-1][3]=='Joined',v[0][0]-v[-1][0]))[:5]:
    o=[];last=None
    for e in v:
        if e[3]!=last:o.append(f"{' '.join(e[3:]) if e[3] in('Ended','Disconnected') else e[3]}@{(e[0]-v[0][0])*1e3:.0f}")
        last=e[3]
    print(f'{v[0][0]:.2f}',*o[:9],'..',o[-1])
if len(sys.argv)>2: exec(sys.argv[2])
else: main()
