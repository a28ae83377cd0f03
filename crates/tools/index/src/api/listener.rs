//! The API's socket.

use std::net::TcpListener;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum_server::accept::NoDelayAcceptor;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use hyper_util::rt::TokioTimer;

use crate::Settings;

/// A connection that has sent no whole request for this long is closed.
const HEADERS_WITHIN: Duration = Duration::from_secs(30);

pub(crate) struct Listener {
    socket: TcpListener,
    tls: Option<RustlsConfig>,
}

impl Listener {
    pub async fn bind(settings: &Settings) -> Result<Self> {
        let (address, mut tls) = (settings.listen, None);
        if let Some((chain, key)) = settings.tls_certificate.as_ref().zip(settings.tls_key.as_ref()) {
            let config =
                RustlsConfig::from_pem_file(chain, key).await.context("cannot read the API's certificate")?;
            let mut inner = (*config.get_inner()).clone();
            inner.alpn_protocols = vec![b"http/1.1".into()];
            tls = Some(RustlsConfig::from_config(inner.into()));
        }
        ensure!(
            tls.is_some() || address.ip().is_loopback() || settings.behind_proxy,
            "tokens would reach {address} in the clear; give --tls-certificate and --tls-key, or --behind-proxy"
        );
        let socket = tokio::net::TcpListener::bind(address).await;
        Ok(Self { socket: socket.with_context(|| format!("cannot listen on {address}"))?.into_std()?, tls })
    }

    pub async fn serve(self, routes: Router) -> Result<()> {
        tracing::info!("serving on {}", self.socket.local_addr()?);
        let mut server = axum_server::from_tcp(self.socket)?.acceptor(NoDelayAcceptor).http1_only();
        server.http_builder().http1().timer(TokioTimer::new()).header_read_timeout(HEADERS_WITHIN);
        let routes = routes.into_make_service();
        Ok(match self.tls {
            Some(tls) => {
                server.acceptor(RustlsAcceptor::new(tls).acceptor(NoDelayAcceptor)).serve(routes).await
            }
            None => server.serve(routes).await,
        }?)
    }
}
