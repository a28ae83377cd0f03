"""Runs `tollgate bench`, and prints the disk's counters beside its latency. Usage: NAME STEP_S COMMAND..."""
import sys,time,subprocess as S,json,re,os,glob,collections as C
def g():
 d=max((l.split() for l in open('/proc/diskstats')),key=lambda d:int(d[9]));c=open('/proc/stat').readline().split()
 return [int(d[9])/2048,int(d[16])/2048,int(d[10])/100,int(c[8])/10,sum(int(c[i]) for i in(1,2,3,6,7))/100]
def threads():
 r=C.Counter()
 for k in [p.pid]+S.getoutput(f'pgrep -P {p.pid}').split():
  for t in glob.glob(f'/proc/{k}/task/*'):
   try:r['gen' if k==p.pid else open(t+'/comm').read()[:3]]+=int(open(t+'/schedstat').read().split()[0])
   except OSError:pass
 return r
name,step,cmd=sys.argv[1],int(sys.argv[2]),sys.argv[3:];T=os.environ.setdefault('TMPDIR',os.getcwd()+'/t');os.makedirs(T,exist_ok=True)
secs=int(cmd[cmd.index('--seconds')+1])
p=S.Popen(cmd+['--json'],stdout=open('o.json','w'),stderr=open('o.err','w'))
while p.poll() is None and 'Sending' not in open('o.err').read():time.sleep(.1)
time.sleep(3);A=threads();t0=time.time();R=[g()]
for i in range(secs):time.sleep(max(0,t0+i+1-time.time()));R.append(g())
B=threads();free=S.getoutput(f'df -h --output=avail {T}').split()[-1];p.wait()
try:j=json.load(open('o.json'))
except ValueError:sys.exit(print(name,open('o.err').read()[-500:]))
print('#',name,*[f'{k[:9]}={j[k]:.1f}'.removesuffix('.0') for k in 'accepted_per_s p50_ms p99_ms max_ms server_cpu_us_per_payment reference_verify_us memory_bytes_per_coin disk_bytes_per_payment import_s violations'.split()],f'steal={(R[-1][3]-R[0][3])/secs/10:.2f}')
print(*[f'{k}={v/1e3/secs/j["accepted_per_s"]:.1f}' for k,v in (B-A).most_common(8)])
if step:
 print(j['retries'],'free',free,'slowest',*[round(v) for v in j['traces']['slowest']['ms'].values()])
 print('p99',*[round(max(j['series']['p99_ms'][i:i+step])) for i in range(0,secs,step)])
 for n,k in enumerate(['wMB','discMB','queue*10','steal*10','cores']):print(k,*[round((b[n]-a[n])/step) for a,b in zip(R[::step],R[step::step])])
