"""Runs `tollgate bench`, and prints the disk's counters beside its latency. Usage: NAME STEP_S COMMAND..."""
import sys,time,subprocess as S,json,re,os,glob,collections as C,urllib.request as U,shutil
name,step,cmd=sys.argv[1],int(sys.argv[2]),sys.argv[3:];T=os.environ.setdefault('TMPDIR',os.getcwd()+'/t');os.makedirs(T,exist_ok=True)
def used():s=os.statvfs(T);return (s.f_blocks-s.f_bfree)*s.f_bsize/1e6
def g(nodes=()):
 d=max((l.split() for l in open('/proc/diskstats')),key=lambda d:int(d[9]));c=open('/proc/stat').readline().split()
 r=C.Counter(w=int(d[7])/100,wMB=int(d[9])/1953,discMB=int(d[16])/1953,flush=int(d[18])/100,queue=int(d[10])/100,steal=int(c[8])/100,cores=sum(int(c[i]) for i in(1,2,3,6,7))/100,growMB=used(),memMB=-int(open('/proc/meminfo').read().split()[4])/1e3)
 for a in nodes:
  try:page=U.build_opener(U.ProxyHandler({})).open(f'http://{a}/metrics',timeout=2).read().decode()
  except OSError:continue
  for k,part,v in re.findall(r'^tollgate_(disk_bytes|disk_written|log_syncs|log_sync_sec)\w*(?:\{part="(\w+)"\})? (\S+)',page,re.M):r[k+part]+=float(v)
 return r
secs=int(cmd[cmd.index('--seconds')+1]);u0=used()
p=S.Popen(cmd+['--json'],stdout=open('o.json','w'),stderr=open('o.err','w'))
said=lambda word:p.poll() is not None or word in open('o.err').read()
if os.environ.get('SPELL'):
 # While payments are signed, this fills the disk until it is slow, so that the window begins in a spell.
 import mmap;b=mmap.mmap(-1,4<<20);b.write(os.urandom(4<<20));f=os.open(T+'/ballast',os.O_WRONLY|os.O_CREAT|os.O_DIRECT);at=0;rate=[]
 while not said('Signing'):time.sleep(.1)
 while not said('Sending') and at<40e9:
  t=time.time()
  for i in range(8):os.pwrite(f,b,at);at+=4<<20
  rate.append(round(33.5/(time.time()-t)))
  if max(rate[-3:])<700:time.sleep(.5)
 u0+=at/1e6;print('ballast GB',at//10**9,'last MB/s',*rate[-4:])
while not said('Sending'):time.sleep(.1)
N=[re.search('api_listen = "(.*)"',open(f).read())[1] for f in glob.glob(T+'/*/node-*/node.toml')]
time.sleep(3);t0=time.time();R=[g(N)];S_=step or secs
for i in range(S_,secs+1,S_):time.sleep(max(0,t0+i-time.time()));R.append(g(N))
p.wait();shutil.rmtree(T)
try:j=json.loads(open('o.json').read().splitlines()[-1])
except (ValueError,IndexError):sys.exit(print(name,open('o.err').read()[-500:]))
print(name,f'{(R[-1]["steal"]-R[0]["steal"])/secs:.2f}',*[round(v,1) if type(v)==float else v for v in map(j.get,"accepted_per_s p50_ms p99_ms worst_10s_p99_ms server_cpu_us_per_payment reference_verify_us memory_bytes_per_coin disk_bytes_per_payment generator_worst_lag_ms unanswered violations".split())],sep=',')
if step:
 P='log checkpoints history spool'.split()
 print('ifma',j['machine']['has_ifma'],'import',round(j['import_s']),j['retries'],'slowest',*[f'{k[:2]}{k.split("_")[-1][:3]}={v:.0f}' for k,v in (j['traces'] or {'slowest':{'ms':{}}})['slowest']['ms'].items() if v>2])
 print('GB %.1f-%.1f'%((R[0]['growMB']-u0)/1e3,(R[-1]['growMB']-u0)/1e3),*['%s %.1f-%.1f %dB'%(k[:3],R[0]['disk_bytes'+k]/1e9,R[-1]['disk_bytes'+k]/1e9,(R[-1]['disk_written'+k]-R[0]['disk_written'+k])/secs/j['accepted_per_s']) for k in P])
 print('p99',*[round(max(j['series']['p99_ms'][i:i+step])) for i in range(0,secs,step)])
 print('sync*10',*[round((b['log_sync_sec']-a['log_sync_sec'])*1e4/max(1,b['log_syncs']-a['log_syncs'])) for a,b in zip(R,R[1:])])
 for k in 'log_syncs w flush wMB growMB discMB memMB queue cores'.split():print(k,*[round((b[k]-a[k])/step) for a,b in zip(R,R[1:])])
