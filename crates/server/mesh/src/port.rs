//! A node's peer port: the links and calls of those who have passed its [gate].

use std::{io, sync::Arc};

use bytes::Bytes;
use tokio::{net::TcpListener, sync::Semaphore, time::timeout};

use crate::{
    gate,
    handshake::{CALL_WITHIN, HandshakeReply, HandshakeRequest, Hello, TlsSession},
    handshake_thread::take_over,
    hub::Hub,
};

const MAX_CALLS: usize = 256;
/// The most connections that wait for another call. A voter of the directory has one or two from each node.
const MAX_IDLE: usize = 4096;

struct Port {
    hub: Arc<Hub>,
    calls: Semaphore,
    idle: Semaphore,
}

/// Serves the port until the hub stops.
pub fn open(hub: &Arc<Hub>, listener: TcpListener) -> io::Result<()> {
    let idle = Semaphore::new(MAX_IDLE.min(gate::share_of_files(8)));
    let port = Arc::new(Port { hub: hub.clone(), calls: Semaphore::new(MAX_CALLS), idle });
    gate::open(hub.identity.clone(), listener, hub.stopped.clone(), move |session, opening| {
        Box::pin(port.clone().serve(session, opening))
    })
}

impl Port {
    async fn serve(self: Arc<Self>, session: TlsSession, opening: HandshakeRequest) -> io::Result<()> {
        match opening {
            HandshakeRequest::Link(hello) => self.welcome(session, hello).await,
            HandshakeRequest::Call(request) => self.answer_calls(session, request).await,
        }
    }

    async fn welcome(&self, mut session: TlsSession, hello: Hello) -> io::Result<()> {
        let (ledger, node) = (self.hub.config.ledger, self.hub.config.node);
        let refusal = if (hello.ledger, hello.to) != (ledger, node) {
            Some(format!("this is {node} of ledger {ledger}, not {} of {}", hello.to, hello.ledger))
        } else {
            self.hub.identity.check_id(&session.peer, hello.from).err().map(|refusal| refusal.to_string())
        };
        session.welcome_unless(refusal).await?;
        let (hub, peer) = (self.hub.clone(), self.hub.meet(hello.from, hello.address));
        self.hub.spawn(async move {
            match take_over(session.stream.get_mut().0) {
                Ok(()) => hub.run_link(&peer, session, hello.from).await,
                Err(error) => tracing::warn!(peer = %peer.node, %error, "cannot take a link"),
            }
        });
        Ok(())
    }

    async fn answer_calls(&self, mut session: TlsSession, first: Bytes) -> io::Result<()> {
        self.answer(&mut session, first).await?;
        while let Ok(place) = self.idle.try_acquire()
            && let Some(request) = session.next_call().await
        {
            drop(place);
            session.check_peer(&self.hub.identity)?;
            self.answer(&mut session, request).await?;
        }
        Ok(())
    }

    async fn answer(&self, session: &mut TlsSession, request: Bytes) -> io::Result<()> {
        let Ok(_permit) = self.calls.try_acquire() else {
            return session.reply(HandshakeReply::Refused("too many calls at once".into())).await;
        };
        let answer =
            timeout(CALL_WITHIN, self.hub.handler.answer(session.peer.name.clone(), request)).await?;
        session.reply(HandshakeReply::Answer(answer.into())).await
    }
}
