import sys,os,json,glob,subprocess,collections,re,shutil,threading,time
x=sys.argv[1]; d='/tmp/store-exp-%d'%os.getpid(); os.mkdir(d)
st=[]
def steal():
    last=None
    while 1:
        v=int(open('/proc/stat').readline().split()[8])
        if last is not None: st.append((time.time()*1000,v-last))
        last=v; time.sleep(.25)
threading.Thread(target=steal,daemon=True).start()
p=subprocess.run(['./tg','bench']+sys.argv[2:]+['--window','10s','--server-env','X='+x,'--server-env','GODEBUG=gctrace=1','--keep',d+'/k','--results',d+'/r.json','--profiles',d+'/p'],capture_output=True,text=True)
try:
    r=json.load(open(d+'/r.json'))
    o=float(subprocess.check_output(['date','-d',r['origin'],'+%s.%N']))*1000; S=r['seconds']; n=len(S)
    print(x,'rc',p.returncode,[round(r[k]) for k in 'p50_ms worst_10s_p99_ms median_second_p99_ms server_cpu_us_per_commit server_rss_max_mb clean_failed'.split()])
    E=collections.defaultdict(lambda:[0]*n); G=[]; H=[]
    for f in glob.glob(d+'/k/cluster/servers/*/server.log'):
        h=bool(glob.glob(f[:-10]+'data/shard*')); T=open(f).read()
        if h: H.append(d+'/p/server-%s.pprof'%f.split('/')[-2])
        for t,k,v in re.findall(r'^EV (\d+) (\w+) (\d+)$',T,re.M):
            s=(int(t)-o-40)/1000
            if not 0<=s<n: continue
            if k=='gc':
                m=re.search(r'^gc %s .*?: ([\d.]+)\+([\d.]+)\+([\d.]+) ms clock'%v,T,re.M)
                if h and m: E['gcms'][int(s)]=max(E['gcms'][int(s)],round(sum(map(float,m.groups())))); G.append(float(m[1])+float(m[3]))
                E['gc' if h else 'dgc'][int(s)]+=1
            elif h: E[k][int(s)]+=int(v)/(1000 if k in('flt','cmp') else 1)
    for t,v in st:
        if 0<=t-o<n*1000: E['steal'][int((t-o)/1000)]+=v
    c=sum(s['committed'] for s in S); print('holders: switches %.2f cpu %.1f'%(sum(E.pop('csw'))/c,sum(E.pop('cpu'))/c),'syncs',r['syncs_per_commit'])
    print('p99',*[round(s['p99_ms']) for s in S])
    for k in sorted(E): print(k,*map(round,E[k]))
    print('stw mean/max %.1f %.1f'%(sum(G)/max(len(G),1),max(G+[0])))
    c=sum(s['committed'] for s in S)
    T=subprocess.run(['go','tool','pprof','-top','-unit','ms','-nodefraction=0','-nodecount=9000']+H,capture_output=True,text=True).stdout
    print('holders %.1f'%(float(re.search(r'of ([\d.]+)ms total',T)[1])*1000/c),end=' ')
    for l in T.splitlines():
        m=re.search(r'(DB\).compact1|DB\).flush1|Fdatasync|History\).seal|Save.func1|mallocgc|gcBgMarkWorker|gcAssistAlloc|setMarked|Shard\).Apply|bgscavenge)( \(inline\))?$',l)
        if m: print(m[1].split(').')[-1],'%.1f'%(float(l.split()[3][:-2])*1000/c),end=' ')
    print()
except Exception as e: print(repr(e),p.stderr[-600:])
shutil.rmtree(d)
