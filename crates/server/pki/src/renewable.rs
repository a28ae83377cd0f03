//! The certificate of a server that is no node, such as the index.

use std::{path::PathBuf, sync::Arc};

use rustls::{
    ServerConfig,
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use tokio::sync::watch;

use crate::identity::{READ_CREDENTIALS_EVERY, api_server_config};
use crate::{Error, credentials::Pair};

/// A certificate and its key, in files that may be replaced while they are served. Clones share them.
#[derive(Debug, Clone)]
pub struct RenewableCertificate {
    files: [PathBuf; 2],
    current: watch::Sender<Arc<CertifiedKey>>,
}

impl RenewableCertificate {
    pub fn load(chain: PathBuf, key: PathBuf) -> Result<Self, Error> {
        let files = [chain, key];
        Ok(Self { current: watch::Sender::new(read(&files)?), files })
    }

    pub fn server_config(&self) -> Arc<ServerConfig> {
        api_server_config(Arc::new(self.clone()))
    }

    /// Takes up the files whenever they change, unless they are unreadable or only half replaced. It never returns.
    pub async fn follow(self) {
        let mut was_readable = true;
        loop {
            tokio::time::sleep(READ_CREDENTIALS_EVERY).await;
            let files = self.files.clone();
            let Ok(found) = tokio::task::spawn_blocking(move || read(&files)).await else { continue };
            match &found {
                Ok(new) if new.cert != self.current.borrow().cert => {
                    self.current.send_replace(new.clone());
                    tracing::info!("using a new certificate");
                }
                Err(error) if was_readable => tracing::warn!(%error, "keeping the old certificate"),
                _ => {}
            }
            was_readable = found.is_ok();
        }
    }
}

impl ResolvesServerCert for RenewableCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current.borrow().clone())
    }
}

fn read([chain, key]: &[PathBuf; 2]) -> Result<Arc<CertifiedKey>, Error> {
    Pair::load(chain, key)?.certified_key("API's key and certificate").map(Arc::new)
}
