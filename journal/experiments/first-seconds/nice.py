"""nice.py 'send=19,flush=idle' COMMAND...: runs a trial, and keeps its nodes' threads at these priorities."""
import os,sys,subprocess,time,glob
want=dict(x.split('=') for x in sys.argv[1].split(',') if x); p=subprocess.Popen(sys.argv[2:])
def kids(pid):
    for f in glob.glob(f'/proc/{pid}/task/*/children'):
        for k in open(f).read().split(): yield k; yield from kids(k)
while p.poll() is None:
    time.sleep(.3)
    try:
        for k in list(kids(p.pid)):
            T={int(t):open(f'/proc/{k}/task/{t}/comm').read().strip() for t in os.listdir(f'/proc/{k}/task')}
            if 'consensus' in T.values():
                for t,n in T.items():
                    if want.get(n)=='idle': os.sched_setscheduler(t,os.SCHED_IDLE,os.sched_param(0))
                    elif n in want: os.setpriority(os.PRIO_PROCESS,t,int(want[n]))
    except OSError: pass
