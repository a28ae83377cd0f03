use tollgate_payment::*;
fn cpu()->f64{let mut t=libc::timespec{tv_sec:0,tv_nsec:0};unsafe{libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID,&mut t)};t.tv_sec as f64*1e6+t.tv_nsec as f64/1e3}
fn main(){
 let ledger = Ledger { id: LedgerId([1; 16]), issuer: SecretKey::from_seed(&[1; 32]).public() };
 let mk=|i:u32,forged:bool|{let mut s=[7;32];s[..4].copy_from_slice(&i.to_le_bytes());let key=SecretKey::from_seed(&s);let (owner, amount) = (key.public(), Amount::new(1).unwrap());
  let p=Draft::repeatable_transfer(vec![Input::new(PaymentId(s).coin(0), owner, amount)], vec![Output::new(owner, amount)]).seal().unwrap();let d=if forged{[0;32]}else{p.digest()};p.with_signatures(&[key.sign(&ledger.id,&d)]).unwrap()};
 let mut junk=vec![0u64;1<<18];
 for f in [true]{
 let ps:Vec<_>=(0..4000).map(|i|mk(i,f&&i%1000==517)).collect();
 let mut v=Verifier::new(ledger,Backend::fastest(),[3;32]);
 let sizes=match std::env::args().nth(1){Some(n)=>[n.parse().unwrap();17],None=>[7,8,15,16,23,24,31,32,39,40,47,48,55,63,64,125,250]};let mut best=[1e9f64;17];
 for _ in 0..3{for (k,n) in sizes.into_iter().enumerate(){let mut t=0.;for c in ps.chunks(n){for j in junk.iter_mut().step_by(8){*j+=1};std::hint::black_box(&junk);let a=cpu();v.verify(c);t+=cpu()-a}best[k]=best[k].min(t/4000.)}}
 println!("{}",sizes.iter().zip(best).map(|(n,b)|format!("{n}:{b:.1} ")).collect::<String>());}
}
