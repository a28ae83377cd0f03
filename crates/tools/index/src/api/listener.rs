//! The index's sockets, which are served by the nodes' own server and so have their limits.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use tokio::net::TcpListener;
use tollgate_api::{ApiServer, Limits};
use tollgate_pki::RenewableCertificate;

use super::ANSWER_WITHIN;
use super::tokens::Tokens;
use crate::Settings;

/// Each request that waits for a payment holds a connection, so the index takes more than a node.
const CONNECTIONS: usize = 16_384;
/// A connection that is to be closed may be amid a valid token's wait or download, as when a proxy shares it.
const LAST_RESPONSE_WITHIN: Duration = Duration::from_secs(3600);

pub(crate) struct Listener {
    socket: std::net::TcpListener,
    metrics: Option<std::net::TcpListener>,
    certificate: Option<RenewableCertificate>,
    limits: Limits,
}

impl Listener {
    pub async fn bind(settings: &Settings) -> Result<Self> {
        let (address, files) =
            (settings.listen, settings.tls_certificate.clone().zip(settings.tls_key.clone()));
        let certificate = files.map(|(chain, key)| RenewableCertificate::load(chain, key));
        let certificate = certificate.transpose().context("cannot read the API's certificate")?;
        ensure!(
            certificate.is_some() || address.ip().is_loopback() || settings.behind_proxy,
            "tokens would reach {address} in the clear; give --tls-certificate and --tls-key, or --behind-proxy"
        );
        let mut limits = Limits {
            connections: CONNECTIONS,
            request_timeout: 2 * ANSWER_WITHIN,
            stop_timeout: LAST_RESPONSE_WITHIN,
            ..Limits::default()
        };
        if certificate.is_none() {
            // All clients have the address of the proxy, or of this machine.
            limits.connections_per_address = CONNECTIONS;
        }
        let metrics = match settings.metrics_listen {
            Some(address) => Some(listen_on(address).await?),
            None => None,
        };
        Ok(Self { socket: listen_on(address).await?, metrics, certificate, limits })
    }

    pub(super) async fn serve(self, tokens: Arc<Tokens>, routes: Router, metrics: Router) -> Result<()> {
        tracing::info!("serving on {}", self.socket.local_addr()?);
        let server = |routes| {
            let server = ApiServer::new(tokens.clone()).without_payments().routes(routes);
            match &self.certificate {
                Some(certificate) => server.tls(certificate.server_config()),
                None => server,
            }
        };
        if let Some(certificate) = self.certificate.clone() {
            tokio::spawn(certificate.follow());
        }
        if let Some(socket) = self.metrics {
            tokio::spawn(server(metrics).serve(TcpListener::from_std(socket)?, std::future::pending()));
        }
        server(routes)
            .limits(self.limits)
            .serve(TcpListener::from_std(self.socket)?, std::future::pending())
            .await;
        Ok(())
    }
}

async fn listen_on(address: SocketAddr) -> Result<std::net::TcpListener> {
    let socket = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    Ok(socket.into_std()?)
}
