//! The web console's files, compiled into the binary. They need no credential, since all data comes from the
//! admin routes.

use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::{Router, response::Redirect, routing::get};

const SCRIPT: &str = "text/javascript";
const FILES: [(&str, &str, &str); 9] = [
    ("", "text/html; charset=utf-8", include_str!("../console/index.html")),
    ("console.css", "text/css", include_str!("../console/console.css")),
    ("icon.svg", "image/svg+xml", include_str!("../console/icon.svg")),
    ("api.js", SCRIPT, include_str!("../console/api.js")),
    ("chart.js", SCRIPT, include_str!("../console/chart.js")),
    ("dom.js", SCRIPT, include_str!("../console/dom.js")),
    ("lookup.js", SCRIPT, include_str!("../console/lookup.js")),
    ("main.js", SCRIPT, include_str!("../console/main.js")),
    ("maps.js", SCRIPT, include_str!("../console/maps.js")),
];

/// The page holds an admin's token, so it may load nothing from elsewhere, and nobody may frame it.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub fn router() -> Router {
    let to_console = get(async || Redirect::temporary("/console/"));
    let mut router = Router::new().route("/", to_console.clone()).route("/console", to_console);
    for (name, content_type, content) in FILES {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router = router.route(&format!("/console/{name}"), get((headers, content)));
    }
    router
}
