//! Lets requests for the same page share one response.
//!
//! A node's figures come from its lanes and its disk. However often they are asked for, they are gathered by one
//! request at a time and at a bounded rate, so that asking cannot take the lanes' time from replication.

use std::{sync::Arc, time::Duration};

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Request, State};
use axum::http::Response;
use axum::middleware::{Next, from_fn_with_state};
use axum::{Router, routing::MethodRouter};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

const SHORTEST_GAP: Duration = Duration::from_millis(20);

/// When the latest response began to be built, and that response, unless its request was cancelled.
type Latest = Arc<Mutex<Option<(Instant, Option<Response<Bytes>>)>>>;

/// A route for a page that is the same for every caller.
pub fn route<S: Clone + Send + Sync + 'static>(path: &str, page: MethodRouter<S>) -> Router<S> {
    Router::new().route(path, page.route_layer(from_fn_with_state(Latest::default(), share)))
}

/// A response is shared only with requests that came before it was begun, so nobody sees stale figures.
async fn share(State(latest): State<Latest>, request: Request, next: Next) -> Response<Body> {
    let asked = Instant::now();
    let mut latest = latest.lock().await;
    match &*latest {
        Some((began, Some(response))) if *began > asked => return response.clone().map(Body::from),
        Some((began, _)) => sleep_until(*began + SHORTEST_GAP).await,
        None => {}
    }
    let (_, kept) = latest.insert((Instant::now(), None));
    let (head, body) = next.run(request).await.into_parts();
    let body = to_bytes(body, usize::MAX).await.expect("the page is already in memory");
    kept.insert(Response::from_parts(head, body)).clone().map(Body::from)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use axum::routing::get;
    use futures::future::join_all;
    use tower::ServiceExt;

    use super::*;

    #[tokio::test]
    async fn a_crowd_of_requests_shares_a_page_and_a_later_request_gets_a_new_one() {
        let count = Arc::new(AtomicUsize::new(1));
        let router: Router = route("/", get(async move || count.fetch_add(1, Relaxed).to_string()));
        let ask = async |method| {
            let request = Request::builder().method(method).body(Body::empty()).unwrap();
            to_bytes(router.clone().oneshot(request).await.unwrap().into_body(), 100).await.unwrap()
        };
        let began = Instant::now();
        assert_eq!(ask("GET").await, "1");
        let (head, crowd) = tokio::join!(biased; ask("HEAD"), join_all([(); 20].map(|()| ask("GET"))));
        assert!(head.is_empty() && crowd.iter().all(|page| !page.is_empty()));
        let last: u32 = str::from_utf8(&ask("GET").await).unwrap().parse().unwrap();
        assert!(crowd.iter().all(|page| *page != last.to_string()));
        assert!(began.elapsed() >= SHORTEST_GAP * (last - 1), "{last} pages were gathered");
    }
}
