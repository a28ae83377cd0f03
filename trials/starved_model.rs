// A fluid model of 500 small clients and 36 teams, in steps of 1 ms. Nodes here measure their own starvation, and late.
// Run with MODE=2 GAIN=200 CAP=.25 CONC=.04 DEAD=0 KWAIT=.25 REPL=256 R2=40 POOR=25 SLACK=40 LEAD=15 RATE=380.
use std::collections::VecDeque;
struct R(u64);
impl R { fn f(&mut self)->f64{self.0^=self.0<<13;self.0^=self.0>>7;self.0^=self.0<<17;(self.0>>11) as f64/(1u64<<53) as f64} fn n(&mut self,n:usize)->usize{(self.f()*n as f64) as usize} fn e(&mut self)->f64{-(1.0-self.f()).ln()}}
fn p(n:&str,d:f64)->f64{std::env::var(n).map_or(d,|s|s.parse().unwrap())}
#[derive(Default,Clone)] struct Node{leader:bool,duty:f64,stall:f64,until:f64,stalled:bool,debt:f64,q:VecDeque<(usize,f64,f64,f64)>,out:VecDeque<(f64,usize,f64,f64)>,idle:f64,wait:f64,late:f64,n:f64,stolen:f64,before:f64,drawn:f64}
#[derive(Default,Clone)] struct Link{node:usize,open:f64,lat:f64,at:f64,stated:f64,heard:f64,w:f64,born:f64,sent:VecDeque<f64>}
#[derive(Default,Clone)] struct Client{rate:f64,l:Vec<Link>,cur:usize,next:f64,review:f64,typ:f64,margin:f64,sent:f64,since:f64,stint:f64,poor:f64,usual:f64}
fn main(){
 let (mode,down,rate)=(p("MODE",0.) as u32,p("DOWN",1.)>0.,p("RATE",500.));
 let (off,lo,hi,ping,pingn,repl,lead,kidle,kwait,gain,stint,gather,tau,dead,opt)=(p("OFF",256.),p("LO",2.),p("HI",60.),p("PING",250.),p("PINGN",64.),p("REPL",0.),p("LEAD",500.),p("KIDLE",0.),p("KWAIT",0.),p("GAIN",100.),p("STINT",128.),p("GATHER",8.),p("TAU",250.),p("DEAD",2.),p("OPT",1.));
 let (known,poorby,pp,measured)=(p("KNOWN",0.)>0.,p("POOR",15.),p("PP",32.),p("MEAS",1.));
 let (bad,steal,mem,from,over,change)=(p("BAD",0.15),p("STEAL",0.),p("MEM",300.),p("FROM",1e9),p("OVER",60.),p("CHANGE",20000.));
 let (small,most)=(p("SMALL",1.),p("MOST",1.));let cap=p("CAP",1e9);let slack=p("SLACK",1e9);let mut res=vec![0.0;8]; let seeds=12;
 for seed in 1..=seeds {
 let mut r=R(seed*0x9e3779b97f4a7c1u64|1); let nn=if down{72}else{108};
 let mut ns=vec![Node::default();nn];
 let draw=|n:&mut Node,r:&mut R| if !n.leader&&r.f()<bad{n.duty=0.3+0.35*r.f();n.stall=12.}else{n.duty=0.05+0.1*r.f();n.stall=3.};
 for(i,n)in ns.iter_mut().enumerate(){n.leader=i<36;n.idle=0.8;draw(n,&mut r);}
 let tot:f64=(0..500).map(|i|100f64.powf(i as f64/499.)).sum();
 let mut cs:Vec<Client>=(0..500).map(|i|{let mut l:Vec<Link>=vec![];while l.len()<3{let n=r.n(nn);if l.iter().all(|x|x.node!=n){l.push(Link{node:n,at:-1e9,heard:-1e9,w:(l.len()==0) as u8 as f64,..Default::default()})}}
   Client{rate:rate*100f64.powf(i as f64/499.)/tot,l,next:r.f()*8.,review:if mode==0{1e4*(1.+r.f())}else{r.f()*ping},typ:60.,usual:55.,..Default::default()}}).collect();
 let mut hist=vec![0.0;5001]; let (mut pk,mut hs,mut pings,mut onl,mut ons,mut all)=(0.,0.,0.,0.,0.,0.); let (t0,t1)=(p("T0",3000.),p("T1",23000.));
 let price=|n:&Node|{let s=n.stolen.min(0.75);let slow=2.+8.*n.late+steal*(s/(1.-s)).powi(2); let x=slow+kwait*n.wait+kidle/(n.idle.max(0.2)*n.idle.max(0.2)); if n.leader{x+lead}else if mode==0&&n.duty>0.45{500.}else{x}};
 for t in 0..t1 as usize {let t=t as f64; let on=(t>=t0) as u8 as f64;
  let burst=if (t+((t/1000.).floor()*377.)%900.)%1000.<25.{1.95}else{0.975};
  for(ci,c)in cs.iter_mut().enumerate(){
   let m=(small/(c.rate*1.5*9.)).ceil().clamp(1.,most);
   if (t as usize+ci)%(9*m as usize)==0{for l in&c.l{if l.open>0.01&&r.f()<1.-(-l.open*1.5*9.*m/c.typ).exp(){ns[l.node].debt+=0.13;pk+=on;}}}
   if t<c.next{continue}
   let g=gather+0.5+9.*(m-1.); let gap=g.max(r.e()/(c.rate*1.5)); c.next=t+gap-0.5; let n=(c.rate*gap*burst*(1.+(r.f()-0.5)*3.4/(c.rate*gap).max(3.).sqrt())).max(0.01);
   c.sent+=n*1.5;c.since+=n*1.5;
   let typ=c.typ;
   let lat=|l:&Link|{let k=(-(t-l.at)/2000.).exp(); if mode==0{k*(l.lat+4.*l.stated)+(1.-k)*0.8*typ}else{measured*k*(l.lat-typ)+(1.-k)*(opt-1.)*typ+typ+4.*l.stated}};
   if mode==0{
    if t>=c.review{c.review=t+1e4;let m=|l:&Link|if l.stated>=500.{1e9}else{l.lat.max(lat(l))};let q=c.l.iter().map(m).fold(1e18,f64::min);let w=(0..3).max_by(|&a,&b|m(&c.l[a]).total_cmp(&m(&c.l[b]))).unwrap();
      if m(&c.l[w])/2.>q||r.f()<1./6.{let n=r.n(nn);if c.l.iter().all(|x|x.node!=n){c.l[w]=Link{node:n,at:-1e9,..Default::default()};hs+=on;}}}
    let cost=|i:usize|{let l=&c.l[i];(lat(l)+2.)*(l.open*1.5+off)*if i==c.cur{0.8}else{1.}*if l.stated>=500.&&t<l.at+500.{1e6}else{1.}};
    c.cur=(0..3).min_by(|&a,&b|cost(a).total_cmp(&cost(b))).unwrap();
   }else{
    if t>=c.review&&c.since>=pingn{let dt=(t-c.review+ping).min(1000.);c.review=t+ping;let since=c.since;c.since=0.;let u=r.f()*250./dt;c.margin=if u>=cap{1e4}else{lo+hi*u/(1.-u/cap)};
      for l in&mut c.l{if t>l.heard+ping/2.&&!ns[l.node].stalled{l.stated=price(&ns[l.node]);l.heard=t;ns[l.node].debt+=0.23;pings+=on;}}
      if mode==2{let b=(0..3).min_by(|&a,&b|lat(&c.l[a]).total_cmp(&lat(&c.l[b]))).unwrap();let lb=lat(&c.l[b]);
        for i in 0..3{if i!=b{let d=(lat(&c.l[i])-lb-dead).max(0.);let m=(d/(gain+d/cap)*dt/250.).min(c.l[i].w);c.l[i].w-=m;c.l[b].w+=m;}}
        let conc=p("CONC",0.);let big=(0..3).max_by(|&a,&b|c.l[a].w.total_cmp(&c.l[b].w)).unwrap();for i in 0..3{if i!=big{let m=conc.min(c.l[i].w);c.l[i].w-=m;c.l[big].w+=m;}}
      }
      if repl>0.{c.poor+=since; let b=c.l.iter().map(|l|l.stated).fold(1e9,f64::min);
        let w=(0..3).max_by(|&a,&b|c.l[a].stated.total_cmp(&c.l[b].stated)).unwrap();
        let need=if b*4.>poorby{repl}else if c.l[w].stated*4.>poorby{repl*p("R2",4.)}else{1e18};
        if c.poor>need&&c.l[w].open<0.01&&t>c.l[w].born+p("MINAGE",200.){c.poor=0.;let n=if known{36+r.n(nn-36)}else{r.n(nn)};if c.l.iter().all(|x|x.node!=n){let wt=c.l[w].w;c.l[w]=Link{node:n,at:-1e9,stated:price(&ns[n]),heard:t,w:wt,born:t,..Default::default()};ns[n].debt+=2.;hs+=on;}}}
    }
    if mode==1{let cost=|i:usize|{let l=&c.l[i];lat(l)+l.open*1.5/off*typ-if i==c.cur{c.margin}else{0.}};
      let b=(0..3).min_by(|&a,&b|cost(a).total_cmp(&cost(b))).unwrap();c.cur=b;}
    else{c.stint-=n*1.5;if c.stint<=0.||c.l[c.cur].w<=0.{c.stint=stint;let mut x=r.f();for i in 0..3{x-=c.l[i].w;if x<=0.{c.cur=i;break}}}}
   }
   let mut to=c.cur;
   {let b=(0..3).min_by(|&a,&b|c.l[a].stated.total_cmp(&c.l[b].stated)).unwrap();if r.f()*over<4.*(c.l[to].stated-c.l[b].stated)-from{to=b}}
   if mode==2{let late=|l:&Link|l.sent.front().is_some_and(|&s|t>s+c.usual+slack);if late(&c.l[to]){if let Some(b)=(0..3).filter(|&i|!late(&c.l[i])&&lat(&c.l[i])<lat(&c.l[to])+slack).min_by(|&a,&b|lat(&c.l[a]).total_cmp(&lat(&c.l[b]))){to=b}}}
   let l=&mut c.l[to];l.sent.push_back(t);l.open+=n;let nd=&mut ns[l.node];nd.q.push_back((ci,n,t,0.1+n*pp/1000.));all+=on*n;if nd.leader{onl+=on*n}else if nd.duty>0.45{ons+=on*n}
  }
  for ni in 0..nn{let n=&mut ns[ni];
   if r.f()<1./change{n.before=n.duty;n.drawn=t;draw(n,&mut r)}
   n.late=(n.late*0.99988).max(if t<n.drawn+750.{n.before}else{n.duty});n.stolen+=(n.stalled as u8 as f64-n.stolen)/mem;
   if t>=n.until{n.stalled=!n.stalled;n.until=t+r.e()*n.stall*if n.stalled{1.}else{(1.-n.duty)/n.duty};}
   n.debt+=if n.leader{1.25}else{0.55}; let mut cpu=if n.stalled{0.}else{1.6};let d=n.debt.min(cpu);n.debt-=d;cpu-=d;
   while cpu>0.{let Some(f)=n.q.front_mut()else{break};let d=f.3.min(cpu);f.3-=d;cpu-=d;if f.3<=0.{let f=n.q.pop_front().unwrap();n.out.push_back((t+50.,f.0,f.1,f.2));}}
   n.idle+=(if n.stalled{0.}else{cpu+0.4}-n.idle)/tau;n.wait+=(n.q.front().map_or(0.,|f|t-f.2)-n.wait)/p2(tau);
   let st=price(n);
   while !n.stalled&&n.out.front().is_some_and(|o|o.0<=t){let(_,ci,k,at)=n.out.pop_front().unwrap();if at>=t0{hist[((t-at-50.+9.*((small/(cs[ci].rate*13.5)).ceil().clamp(1.,most)-1.)*(r.f()+r.f()))as usize).min(5000)]+=k;}
     let c=&mut cs[ci];let x=t-at+20.*r.f();let kp=0.99f64.powf(k*1.5).min(0.92);c.typ=c.typ*kp+(1.-kp)*x;
     if let Some(l)=c.l.iter_mut().find(|l|l.node==ni){l.sent.pop_front();l.open=(l.open-k).max(0.);let kp=(-(t-l.at)/100.).exp().min(0.99f64.powf(k*1.5));l.lat=l.lat*kp+(1.-kp)*x;l.at=t;l.stated=st;l.heard=t;}}
  }}
 for n in&ns{for f in&n.q{hist[5000]+=if t1-f.2>200.{f.1}else{0.}}}
 let s:f64=hist.iter().sum();let q=|x:f64|{let mut a=0.;hist.iter().position(|h|{a+=h;a>=x*s}).unwrap() as f64};let secs=(t1-t0)/1000.;let f=(nn-36) as f64*secs;
 for(a,b)in res.iter_mut().zip([q(0.9),100.*hist[50..].iter().sum::<f64>()/s,100.*hist[200..].iter().sum::<f64>()/s,pk/f,pings/f,hs/f,100.*onl/all,100.*ons/all]){*a+=b/seeds as f64}}
 println!("p90 {:.0} over50% {:.2} over200% {:.2} writes {:.0} pings {:.0} handshakes {:.1} leaders% {:.1} starved% {:.2}",res[0],res[1],res[2],res[3],res[4],res[5],res[6],res[7]);
}
fn p2(t:f64)->f64{t/2.5}
