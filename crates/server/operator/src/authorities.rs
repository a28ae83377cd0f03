//! How far a process has come in a replacement of the certificate authority.

use axum::{Json, Router, routing::get};
use tollgate_admin_api::Authorities;
use tollgate_pki::Identity;

pub fn of(identity: &Identity) -> Json<Authorities> {
    Json(Authorities {
        name: identity.certificate().name,
        trusted: identity.trusted(),
        signers: identity.signers(),
    })
}

/// For a witness, which knows no tokens. A handshake shows these names to anybody too.
pub fn open_route(identity: Identity) -> Router {
    Router::new().route(Authorities::PATH, get(async move || of(&identity)))
}
