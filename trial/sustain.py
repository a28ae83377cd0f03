"""Writes fresh blocks at a steady rate beside a small log that is overwritten, and prints each second. Usage: MB_PER_S SECONDS"""
import os,mmap,time,threading as T,sys
rate,secs=int(sys.argv[1]),int(sys.argv[2]);B=512<<10
b=mmap.mmap(-1,B);b.write(os.urandom(B));t0=time.time();n=[0]*(secs+99);L=[[] for _ in n]
def w(i):
 f=os.open(f'd{i}',os.O_WRONLY|os.O_CREAT|os.O_DIRECT);o=0
 while (t:=time.time()-t0)<secs:
  time.sleep(max(0,o*4/rate/1e6-t));os.pwrite(f,b,o);o+=B;n[int(t)]+=B
def log():
 f=os.open('d9',os.O_WRONLY|os.O_CREAT|os.O_DIRECT);o=0
 while (t:=time.time()-t0)<secs:
  os.pwrite(f,memoryview(b)[:65536],o%(32<<20));os.fdatasync(f);o+=65536;L[int(t)].append(time.time()-t0-t);time.sleep(.004)
ts=[T.Thread(target=w,args=(i,)) for i in range(4)]+[T.Thread(target=log)];[t.start() for t in ts];[t.join() for t in ts]
print('MB',*[x//10**6 for x in n[:secs]]);print('mean',*[round(sum(l)/max(1,len(l))*1e3) for l in L[:secs]]);print('max',*[round(max(l+[0])*1e3) for l in L[:secs]])
t=time.time();os.system('rm d[0-9]');print('rm',round(time.time()-t,1))
