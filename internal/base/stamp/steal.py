# Takes a share of each allowed core, in bursts, as a starved host does. It begins when the servers are restarted.
import os,sys,time,random,subprocess
share=float(sys.argv[1])
if not share: sys.exit()
for i in range(1200):
    if subprocess.call(['grep','-rqs','^killed',sys.argv[2]])==0: break
    time.sleep(.3)
for c in os.sched_getaffinity(0):
    if os.fork()==0:
        os.sched_setaffinity(0,{c}); random.seed(c)
        os.nice(-20)
        end=time.time()+18
        while time.time()<end:
            d=random.expovariate(1/.03); t=time.time()+d
            while time.time()<t: pass
            time.sleep(random.expovariate(1/.03)*(1-share)/share)
        os._exit(0)
os.wait()
