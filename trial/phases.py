"""Cycles through kinds of writes, 0.4 s each, and prints MB/s and a small log's mean ms for a sync."""
import os,mmap,time,threading as T
b=mmap.mmap(-1,1<<20);b.write(os.urandom(1<<20));m=memoryview(b)
O=lambda n:os.open(n,os.O_WRONLY|os.O_CREAT|os.O_DIRECT)
F=[O(f'd{i}') for i in range(4)];R=[O(f'd{i+4}') for i in range(4)];lg=O('d9');P=[0]*4
def w(i,fresh,B,rate):
 o=0
 while (t:=time.time()-t0)<.4:
  time.sleep(max(0,o*4/rate/1e6-t))
  if fresh:os.pwrite(F[i],m[:B],P[i]);P[i]+=B
  else:os.pwrite(R[i],m[:B],o%(100<<20))
  o+=B;n[i]+=B
slow=0
while sum(P)<38e9 and slow<9:
 print(round(sum(P)/1e9),end='GB ')
 for k in (1,1<<20,9e9),(0,1<<20,9e9),(1,128<<10,9e9),(1,128<<10,250),(1,1<<20,9e9):
  n=[0]*4;t0=time.time();c=0;ts=[T.Thread(target=w,args=(i,*k)) for i in range(4)];[t.start() for t in ts]
  while time.time()-t0<.4:os.pwrite(lg,m[:4096],0);os.fdatasync(lg);c+=1;time.sleep(.004)
  [t.join() for t in ts];d=time.time()-t0;print(f'{sum(n)/d/1e6:.0f}/{d/c*1e3-4:.1f}',end=' ')
 print()
os.system('rm d[0-9]')
