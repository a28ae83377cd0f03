import os,mmap,time,threading as T,sys
N=6;G=1200<<20;B=256<<10
b=mmap.mmap(-1,B);b.write(os.urandom(B))
def w(i,D,pause):
 f=os.open(f'd{i}',os.O_WRONLY|os.O_CREAT|D)
 for o in range(0,G,B):
  t=time.time()
  if t>end:break
  os.pwrite(f,b,o);os.fdatasync(f);L.append(time.time()-t);time.sleep(pause)
def free(step,rate):
 global fr
 while time.time()<end:
  t=time.time();os.truncate('big',os.path.getsize('big')-(step<<10));fr.append(time.time()-t);time.sleep(max(0,step/1024/rate-(time.time()-t)))
def run(k,D=0,pause=0,f=None,s=3):
 global L,end,fr
 L=[];fr=[0];t=time.time();c=time.process_time();end=t+s;ts=[T.Thread(target=w,args=(i,D,pause)) for i in range(N)]+([T.Thread(target=free,args=f)] if f else []);[t.start() for t in ts];[t.join() for t in ts];L.sort()
 print(k,f,'MB/s %d p50 %.1f p99 %.1f max %.1f cpu_us %d trunc %.1f'%(len(L)*B/1e6/(time.time()-t),L[len(L)//2]*1e3,L[len(L)*99//100]*1e3,L[-1]*1e3,(time.process_time()-c)*1e6/len(L),sum(fr)/len(fr)*1e3),flush=True)
os.system('dd if=/dev/zero of=big bs=1M count=3000 oflag=direct conv=fsync 2>&1|tail -1')
run('fresh',s=5);run('over');run('direct',os.O_DIRECT);run('paced',0,.004)
for f in (8192,128),(512,128),(8192,512):run('paced',0,.004,f)
t=time.time();os.system('rm big d[0-5]');print('rm',time.time()-t)
