"""Times direct writes of several kinds, before and in a slow spell of the disk. Usage: CASE"""
import os,mmap,time,sys,threading as T
b=mmap.mmap(-1,4<<20);b.write(os.urandom(4<<20));m=memoryview(b);now=time.time
O=lambda n:os.open(n,os.O_WRONLY|os.O_CREAT|os.O_DIRECT)
f=O('d0');g=O('d1');h=O('d2');pos=old=0;T0=now();K=1024;case=sys.argv[1];files=[]
def new(B):
 global pos
 os.pwrite(f,m[:B],pos);pos+=B
def over(B):
 global old
 os.pwrite(f,m[:B],old%(8<<30));old+=B
def swap(B):
 if pos%(8<<20)<B:os.ftruncate(h,os.fstat(h).st_size-(8<<20))
 new(B)
def churn(B):
 global pos
 if pos%(32<<20)==0:
  files.append((O(f'dx{pos}'),f'dx{pos}'))
  if len(files)>128:d,n=files.pop(0);os.close(d);os.remove(n)
 os.pwrite(files[-1][0],m[:B],pos%(32<<20));pos+=B
def small(B):os.pwrite(g,m[:B],0);os.fdatasync(g)
def go(op,B,rate=9e9,secs=.25):
 t0=now();L=[]
 while (t:=now())-t0<secs:
  op(B);L.append(now()-t);d=len(L)*B/rate/1e6-(now()-t0)
  if d>0:time.sleep(d)
 r=len(L)*B/1e6/(now()-t0)
 return r,f'{op.__name__}{B>>10} {r:.0f} '+'/'.join('%.1f'%(sorted(L)[int((len(L)-1)*p)]*1e3) for p in(.5,.9,.99)),L
keep=[]
def touch():
 x=mmap.mmap(-1,128<<20,flags=mmap.MAP_PRIVATE);x.madvise(14);keep.append(x);t=now();x[::4096]=bytes(32768);return f'mem {134/(now()-t):.0f}'
if case=='kinds':
 for i in range(500):os.pwrite(h,m,i<<22)
 print(go(small,4*K,1)[1],go(new,256*K)[1],go(new,32*K)[1],touch(),sep='; ');slow=0
 while pos<29e9 and slow<2:r=go(new,4<<20,secs=.5)[0];slow=slow+1 if r<650 else 0;print(round(r/100),end=' ')
 print('GB',pos//10**9)
 print(*[round(x*1e4) for x in go(new,256*K)[2][:70]])
 for i in range(3):
  print(*[go(*k)[1] for k in((new,256*K),(small,4*K,1),(over,256*K),(new,32*K),(new,4<<20),(swap,256*K),(new,256*K),(new,256*K,250))],touch(),sep='; ',end='; ')
  t=T.Thread(target=go,args=(new,256*K));t.start();print('beside',go(small,4*K,1)[1]);t.join()
elif case=='paced':
 for i in range(35):L=go(new,256*K,420,2)[2];print('%.0f/%.0f'%(sum(L)*50,max(L)*1e3),end=' ')
else:
 while pos+old<(33e9 if case=='new' else 40e9):print(round(go(globals()[case],4<<20,secs=1)[0]/100),end=' ')
os.system('rm d[0-9x]*')
