"""Takes turns between kinds of writes, 16 MiB each, and prints for each kind how many writes in 100 take over 2 ms."""
import os,mmap,time,collections as C
B=256<<10;b=mmap.mmap(-1,4<<20);b.write(os.urandom(4<<20));m=memoryview(b);now=time.time
O=lambda n:os.open(n,os.O_WRONLY|os.O_CREAT|os.O_DIRECT);T0=now()
rings={'new':1<<50,'ring64M':64<<20,'ring512M':512<<20,'ring2G':2<<30,'ring5G':5<<30}
F={k:O('d'+k) for k in rings};P=C.Counter()
try:
 for k,n in rings.items():
  for o in range(0,min(n,5<<30),4<<20):os.pwrite(F[k],m,o)
 P['new']=5<<30;print(*rings)
 while now()-T0<50:
  t0=now();slow=C.Counter();n=0
  while now()-t0<2:
   n+=64
   for k in rings:
    for i in range(64):t=now();os.pwrite(F[k],m[:B],P[k]%rings[k]);P[k]+=B;slow[k]+=now()-t>.002
  print(f'{now()-T0:.0f}s {P["new"]/1e9:.1f}GB',*[round(slow[k]*100/n) for k in rings])
finally:[os.remove('d'+k) for k in rings]
