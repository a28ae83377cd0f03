//! The web console's files, compiled into the binary. They need no credential, since all data comes from the
//! admin routes.

use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::{Json, Router, response::Redirect, routing::get};

const SCRIPT: &str = "text/javascript";
const FILES: [(&str, &str, &str); 11] = [
    ("", "text/html; charset=utf-8", include_str!("../console/index.html")),
    ("console.css", "text/css", include_str!("../console/console.css")),
    ("icon.svg", "image/svg+xml", include_str!("../console/icon.svg")),
    ("api.js", SCRIPT, include_str!("../console/api.js")),
    ("chart.js", SCRIPT, include_str!("../console/chart.js")),
    ("dom.js", SCRIPT, include_str!("../console/dom.js")),
    ("lookup.js", SCRIPT, include_str!("../console/lookup.js")),
    ("main.js", SCRIPT, include_str!("../console/main.js")),
    ("maps.js", SCRIPT, include_str!("../console/maps.js")),
    ("payment.js", SCRIPT, include_str!("../console/payment.js")),
    ("supply.js", SCRIPT, include_str!("../console/supply.js")),
];

/// The page holds an admin's token, so it may reach nothing but its node and the index, and nobody may frame it.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// Whether it is a scheme, a host and perhaps a port, and so can stand in the policy.
pub fn is_origin(url: &str) -> bool {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || ".-_:[]".contains(it);
    matches!(url.split_once("://"), Some(("http" | "https", host)) if !host.is_empty() && host.chars().all(is_plain))
}

pub fn router(index_url: Option<String>) -> Router {
    let policy = format!("{POLICY}; connect-src 'self' {}", index_url.as_deref().unwrap_or_default());
    let to_console = get(async || Redirect::temporary("/console/"));
    let mut router = Router::new().route("/", to_console.clone()).route("/console", to_console);
    router = router.route("/console/index-url", get(Json(index_url)));
    for (name, content_type, content) in FILES {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, policy.trim_end()),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ]
        .map(|(name, value)| (name, value.to_owned()));
        router = router.route(&format!("/console/{name}"), get((headers, content)));
    }
    router
}
