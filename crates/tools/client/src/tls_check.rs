//! Telling settings that can never work from an outage.

use std::error::Error;
use std::io;

use crate::Endpoint;
use crate::connection::{connect_to, tls_of};

/// Why no connection to this endpoint can succeed, if a TLS handshake with it shows that.
pub(crate) async fn lasting_fault(endpoint: &Endpoint) -> Option<String> {
    let (scheme, address) = endpoint.url().split_once("://")?;
    let tls = tls_of(endpoint).unwrap_or_default();
    let error = connect_to(format!("https://{address}"), Some(tls)).await.err()?;
    let mut causes = std::iter::successors(Some(&error as &(dyn Error + 'static)), |&error| error.source());
    let cause = causes.find_map(|cause| cause.downcast_ref::<io::Error>()?.get_ref()?.downcast_ref())?;
    match (scheme, cause) {
        ("http", rustls::Error::InvalidCertificate(_)) => Some("it has TLS, so write https://".into()),
        ("https", rustls::Error::InvalidMessage(_)) => Some("it has no TLS, so write http://".into()),
        ("https", rustls::Error::InvalidCertificate(_)) => {
            Some(format!("{cause}; check the host's name, and the authority in --ca or TOLLGATE_CA"))
        }
        _ => None,
    }
}
