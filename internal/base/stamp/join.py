import sys,glob,collections as C
L=C.defaultdict(list)
for f in glob.glob(sys.argv[1]+'/*'):
    for l in open(f):
        w=[int(x) if x.lstrip('-').isdigit() else x for x in l.split()]
        L[w[0]].append(w[1:])
t0=L['restarted'][0][0]
D=C.defaultdict(list)
for d in L['door']: D[d[1],d[2]].append(d)
R=[]
for t,who,tag,took in L['load']:
    m=[d for d in D[who,tag] if t-took<=d[0]<=t+1]
    if m:
        w,_,_,un,held,out,what,gw,srv=m[0]
        R.append((took,t-took-t0,w-out-held-(t-took),un,held,out,t-w,what[:6],gw[0],srv))
    else: R.append((took,t-took-t0))
R.sort(reverse=True)
print('over 1/1.5/1.7/1.8/2s',[sum(r[0]>x for r in R) for x in(1000,1500,1700,1800,2000)],'took at toread believed held outbox back')
n=max(sum(r[0]>2000 for r in R),60)
for r in R[:3]+R[3:n:n//5]: print(*r)
M=[r for r in R[:n] if len(r)>2]
if M: print('mean',[sum(r[i] for r in M)//len(M) for i in range(7)],len(M),dict(C.Counter(r[7]+r[8] for r in M)))
P=[p for p in L['pass'] if p[0]>t0]
print('pass(at trusted write untrusted send tasks hands)',len(P),*[[p[0]-t0]+p[1:] for p in sorted(P,key=lambda p:-sum(p[1:5]))[:4]])
print('pause',*[(p[0]-t0,p[1][0],p[-1]) for p in sorted([p for p in L['pause'] if p[0]>t0],key=lambda p:-p[-1])[:4]])
S=sorted(s[0]-t0 for s in L['serving'] if s[0]>t0-3000);print('serving',S[0],S[-1])
for sb in(0,1):
    O=C.Counter((o[0]-t0)//500 for o in L['open'] if (o[1]>0)==sb);print('opens',*[O[i] for i in range(18)])
print('waits',*['%d/%d'%(w[1],min(w[2],99999)) for w in L['wait']])
F=sorted(f[1] for f in L['failed']);print('failed',len(F),F[::len(F)//6+1])
