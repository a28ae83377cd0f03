//! Calls to other nodes and to witnesses, on connections that are kept for the next call.
//!
//! A connection carries one call at a time, and is kept only after a whole answer, so no answer can reach another call.
//! Nothing watches an idle connection. If a kept one fails or is silent, the request is sent again on a new one, so it
//! must be safe to repeat.

use std::collections::VecDeque;
use std::{io, net::IpAddr, pin::pin, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tollgate_pki::{Identity, Role};

use crate::gate::share_of_files;
use crate::handshake::{NEXT_CALL_WITHIN, TlsSession};

/// The other end waits longer, so that it rarely closes a connection under a request.
const IDLE_FOR: Duration = NEXT_CALL_WITHIN.saturating_sub(Duration::from_secs(5));
/// A host name may come to mean another machine.
const LIFETIME: Duration = Duration::from_secs(300);
const DOUBT_AFTER: Duration = Duration::from_secs(1);
const MAX_IDLE: usize = 1024;

/// Use one for the witnesses of only one cluster, since a channel is greeted once.
pub struct Caller {
    identity: Identity,
    from: IpAddr,
    /// The last to have been used comes last.
    idle: Mutex<VecDeque<Kept>>,
}

struct Kept {
    to: (String, Role),
    session: TlsSession,
    opened: Instant,
    used: Instant,
}

/// One request, and what must precede it on a new connection.
trait Question {
    type Answer;
    const ROLE: Role;

    async fn ask(&self, session: &mut TlsSession, is_new: bool) -> io::Result<Self::Answer>;
}

struct OfNode<'a>(&'a [u8]);

impl Question for OfNode<'_> {
    /// A refusal is a whole answer too.
    type Answer = io::Result<Bytes>;
    const ROLE: Role = Role::Node;

    async fn ask(&self, session: &mut TlsSession, _: bool) -> io::Result<Self::Answer> {
        session.call(self.0).await
    }
}

struct OfWitness<'a, Hello, Request>(&'a Hello, &'a Request);

impl<Hello: BorshSerialize + Sync, Request: BorshSerialize + Sync> Question
    for OfWitness<'_, Hello, Request>
{
    type Answer = Vec<u8>;
    const ROLE: Role = Role::Witness;

    async fn ask(&self, session: &mut TlsSession, is_new: bool) -> io::Result<Vec<u8>> {
        if is_new {
            session.greet(self.0).await?;
        }
        crate::channel::exchange(session, self.1).await
    }
}

/// Like [`Caller::call`], on a connection of its own. So it also shows that the address can be dialled.
pub async fn call(identity: &Identity, from: IpAddr, address: &str, request: &[u8]) -> io::Result<Bytes> {
    TlsSession::dial(identity, from, address, Role::Node).await?.call(request).await?
}

impl Caller {
    /// `from` is the IP address of the caller's own listener, which may be unspecified.
    pub fn new(identity: Identity, from: IpAddr) -> Self {
        Self { identity, from, idle: Mutex::default() }
    }

    /// Asks one request, of up to a mebibyte, of the node at `address`, with no more than a node certificate. It gives up
    /// after about 30 s.
    pub async fn call(&self, address: &str, request: &[u8]) -> io::Result<Bytes> {
        self.ask(address, OfNode(request)).await?
    }

    /// Sends one message on a [channel](crate::Channel) to a witness, which must answer with just one. It has no time limit.
    pub async fn ask_witness<Reply: BorshDeserialize>(
        &self,
        address: &str,
        hello: &(impl BorshSerialize + Sync),
        request: &(impl BorshSerialize + Sync),
    ) -> io::Result<Reply> {
        borsh::from_slice(&self.ask(address, OfWitness(hello, request)).await?)
    }

    async fn ask<Q: Question>(&self, address: &str, question: Q) -> io::Result<Q::Answer> {
        let to = (address.to_owned(), Q::ROLE);
        let anew = pin!(async {
            let session = TlsSession::dial(&self.identity, self.from, address, Q::ROLE).await?;
            let now = Instant::now();
            self.ask_on(Kept { to: to.clone(), session, opened: now, used: now }, &question, true).await
        });
        let Some(kept) = self.take(&to) else { return anew.await };
        let mut again = pin!(self.ask_on(kept, &question, false));
        let first = timeout(DOUBT_AFTER, &mut again).await;
        if let Ok(Ok(answer)) = first {
            return Ok(answer);
        }
        // The others that lead there have probably met the same fate.
        self.idle.lock().retain(|it| it.to != to);
        tokio::select! {
            Ok(answer) = again, if first.is_err() => Ok(answer),
            outcome = anew => outcome,
        }
    }

    async fn ask_on<Q: Question>(&self, mut kept: Kept, question: &Q, is_new: bool) -> io::Result<Q::Answer> {
        // A holder of a revoked certificate is neither told nor believed.
        kept.session.check_peer(&self.identity)?;
        let answer = question.ask(&mut kept.session, is_new).await?;
        kept.session.check_peer(&self.identity)?;
        let mut idle = self.idle.lock();
        idle.push_back(Kept { used: Instant::now(), ..kept });
        if idle.len() > MAX_IDLE.min(share_of_files(16)) {
            idle.pop_front();
        }
        Ok(answer)
    }

    fn take(&self, to: &(String, Role)) -> Option<Kept> {
        let mut idle = self.idle.lock();
        while idle.pop_front_if(|it| it.used.elapsed() > IDLE_FOR).is_some() {}
        let newest = idle.iter().rposition(|it| it.to == *to)?;
        idle.remove(newest).filter(|it| it.opened.elapsed() < LIFETIME)
    }
}
