//! What the API and the SDK cost by themselves, with a service that accepts everything at once. For Linux.
//!
//! `cargo run --release -p tollgate-api --example api_cost`

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::{runtime::Builder, runtime::Runtime};
use tollgate_api::{ApiServer, Caller, Denied, Replier, Scope, Service, Tag};
use tollgate_client::{Client, Connection, Endpoint};
use tollgate_payment::*;
use tollgate_pki::{Authority, Identity};
use tollgate_topology::ClientId;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Two inputs, two outputs and one signature.
const PAYMENT_BYTES: usize = 308;
const RUN: Duration = Duration::from_secs(2);

struct AcceptAll;

impl Service for AcceptAll {
    fn ledger(&self) -> Ledger {
        Ledger { id: LedgerId([0; 16]), issuer: PublicKey([0; 32]) }
    }

    fn authenticate(&self, _: Option<&str>) -> Result<Caller, Denied> {
        Ok(Caller { client: ClientId(0), scopes: Scope::Pay.into() })
    }

    fn ask(&self, _: Caller, questions: Vec<(Tag, ClientRequest<Bytes>)>, replier: Replier) {
        replier.send(
            questions.into_iter().map(|(tag, _)| (tag, ClientResponse::Submit(Verdict::Accepted))).collect(),
        );
    }
}

fn main() -> Result<()> {
    let server = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let authority = Authority::generate()?;
    let identity =
        Identity::new(&authority.issue("node", &["127.0.0.1".into()], SystemTime::now() + 1000 * RUN)?)?;
    let door = || ApiServer::new(Arc::new(AcceptAll));
    let plain = server.block_on(serve("http", door()))?;
    let secure = server.block_on(serve("https", door().tls(identity.api_server_config())))?;
    let secure = secure.with_ca(authority.certificate_pem());

    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let cost = server_nanos_per_post(&server, &plain).await?;
        println!("single payments over HTTP/1.1: {cost:.0} ns of server CPU each");
        for endpoint in [&plain, &secure] {
            for batch in [1, 16, 128, 1024] {
                let cost = server_nanos_per_payment(&server, endpoint, batch).await?;
                println!("{endpoint:24} batches of {batch:4}: {cost:6.0} ns of server CPU a payment");
            }
        }
        println!("sweep: {:.0} links a second", links_per_second(&secure).await?);
        Ok(())
    })
}

async fn serve(scheme: &str, server: ApiServer) -> Result<Endpoint> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("{scheme}://{}", listener.local_addr()?);
    tokio::spawn(server.serve(listener, std::future::pending()));
    Ok(Endpoint::new(&url)?)
}

/// One batch at a time, so that each pays for its own wake-up and system calls.
async fn server_nanos_per_payment(server: &Runtime, endpoint: &Endpoint, batch: u64) -> Result<f64> {
    let (questions, mut answers) = Connection::open(endpoint).await?.stream().await?;
    let payment = ClientRequest::Submit(Bytes::from(vec![0; PAYMENT_BYTES]));
    let (start, nanos_before, mut answered) = (Instant::now(), cpu_nanos(server).await?, 0);
    while start.elapsed() < RUN {
        questions.send((0..batch).map(|tag| (tag, payment.clone()))).await?;
        answered += answers.next().await?.len();
    }
    Ok((cpu_nanos(server).await? - nanos_before) / answered as f64)
}

/// A hundred connections each post one payment at a time.
async fn server_nanos_per_post(server: &Runtime, endpoint: &Endpoint) -> Result<f64> {
    let output = Output::new(SecretKey::from_seed(&[1; 32]).public(), "1".parse()?);
    let inputs = Draft::mint(0, vec![output; 2]).seal()?.coins().collect();
    let payment = Draft::repeatable_transfer(inputs, vec![output; 2]).seal()?.with_signatures(&[[7; 64]])?;
    let (body, address) =
        (format!(r#"{{"encoded":"{}"}}"#, hex::encode(payment.bytes())), endpoint.to_string());
    let request =
        format!("POST /v1/payments HTTP/1.1\r\nHost: node\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    let mut sockets = Vec::new();
    for _ in 0..100 {
        sockets.push(BufReader::new(
            TcpStream::connect(address["http://".len()..].trim_end_matches('/')).await?,
        ));
    }
    let (start, nanos_before, mut answered) = (Instant::now(), cpu_nanos(server).await?, 0);
    while start.elapsed() < RUN {
        for socket in &mut sockets {
            socket.write_all(request.as_bytes()).await?;
        }
        for socket in &mut sockets {
            let mut response = Vec::new();
            socket.read_until(b'}', &mut response).await?;
            anyhow::ensure!(response.starts_with(b"HTTP/1.1 200"), "{}", String::from_utf8_lossy(&response));
            answered += 1;
        }
    }
    Ok((cpu_nanos(server).await? - nanos_before) / f64::from(answered))
}

async fn cpu_nanos(server: &Runtime) -> Result<f64> {
    let thread = server.spawn(async { rustix::thread::gettid() }).await?;
    let thread = procfs::process::Process::myself()?.task_from_tid(thread.as_raw_nonzero().get())?;
    Ok(thread.schedstat()?.sum_exec_runtime as f64)
}

async fn links_per_second(endpoint: &Endpoint) -> Result<f64> {
    let key = SecretKey::from_seed(&[1; 32]);
    let coin = |parent| Input::new(PaymentId(parent).coin(0), key.public(), "1".parse().unwrap());
    let receipts = stream::repeat(coin([2; 32])).take_until(tokio::time::sleep(RUN));
    let (client, start) = (Client::new([endpoint.clone()])?, Instant::now());
    let swept =
        client.sweep(coin([1; 32]), Expiry::MAX, receipts, std::slice::from_ref(&key), |_| {}).await?;
    Ok(swept.links as f64 / start.elapsed().as_secs_f64())
}
