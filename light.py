import glob,collections,statistics as st
C=collections.Counter();H={};K={}
for f in glob.glob('/tmp/ko/knobs-*'):
  for l in open(f):
    w=l.split();s=w[0];d=dict(x.split(':') for x in w if ':' in x)
    if 'hist' in d:H[s]=list(map(int,d['hist'].split(',')));K[s]=dict(x.split('=') for x in w if '=' in x)
    elif 'round' in d or 'wturn' in d:C[s]+=int(d['cpu'])/125
def q(h,p):
  t=p*sum(h)
  for i,x in enumerate(h):
    if t<=x:return 2*(i+t/x)
    t-=x
S=[s for s in H if sum(H[s])>5000];N=sorted({k for s in S for k in K[s].items()});O=[]
for y in({s:q(H[s],.5) for s in S},{s:q(H[s],.99) for s in S},C):
  m=st.median(y[s] for s in S);e={k:0 for k in N}
  for _ in range(15):
    for k in N:e[k]+=st.mean(min(y[s],1.5*m)-m-sum(e[j] for j in K[s].items()) for s in S if k in K[s].items())
  O.append((m,e))
print(len(S),[round(m,2) for m,e in O])
for k in N:
  b=min((j for j in N if j[0]==k[0]),key=lambda j:int(j[1]))
  if k!=b:print(*k,*[round(e[k]-e[b],2) for m,e in O])
