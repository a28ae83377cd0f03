//! Slowing all of a process's requests to a store that says it has too many.
//!
//! `object_store` pauses only between the tries of one request. A node has dozens of tasks that each begin another, so
//! together they would keep an overloaded store as busy as ever.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService};
use parking_lot::Mutex;
use reqwest::StatusCode;

const SHORTEST_GAP: Duration = Duration::from_millis(1);
/// This is also how soon a node notices that the store is back.
const LONGEST_GAP: Duration = Duration::from_millis(250);

/// The time between requests. Each refusal doubles it, and each other answer cuts it to a quarter.
#[derive(Debug, Default)]
struct Pace {
    gap: Mutex<Duration>,
    /// Requests wait here in order, and one that is given up takes no turn.
    turn: tokio::sync::Mutex<()>,
}

impl Pace {
    async fn wait(&self) {
        let _turn = self.turn.lock().await;
        let gap = *self.gap.lock();
        if !gap.is_zero() {
            tokio::time::sleep(gap).await;
        }
    }

    fn note(&self, status: StatusCode) {
        let gap = &mut *self.gap.lock();
        *gap = match status {
            StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => {
                (*gap * 2).clamp(SHORTEST_GAP, LONGEST_GAP)
            }
            _ if *gap / 4 < SHORTEST_GAP => Duration::ZERO,
            _ => *gap / 4,
        };
    }
}

/// As a connector, it gives one pace to all the clients that it makes.
#[derive(Debug)]
pub(crate) struct BackingOff<T> {
    inner: T,
    pace: Arc<Pace>,
}

impl<T> BackingOff<T> {
    pub fn new(inner: T) -> Self {
        Self { inner, pace: Arc::default() }
    }
}

impl<T: HttpConnector> HttpConnector for BackingOff<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(BackingOff { inner: self.inner.connect(options)?, pace: self.pace.clone() }))
    }
}

#[async_trait]
impl HttpService for BackingOff<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        self.pace.wait().await;
        self.inner.execute(request).await.inspect(|response| self.pace.note(response.status()))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// How many requests 50 tasks get answered in 10 s, if each answer takes 20 ms.
    async fn answered(pace: &Pace, status: StatusCode) -> usize {
        let (end, count) = (Instant::now() + Duration::from_secs(10), Mutex::new(0));
        let task = async || loop {
            pace.wait().await;
            sleep(Duration::from_millis(20)).await;
            pace.note(status);
            *count.lock() += 1;
        };
        _ = tokio::time::timeout_at(end, join_all((0..50).map(|_| task()))).await;
        count.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn requests_fall_to_a_few_a_second_while_they_are_refused_and_then_recover() {
        for refusal in [StatusCode::SERVICE_UNAVAILABLE, StatusCode::TOO_MANY_REQUESTS] {
            let pace = Pace::default();
            let usual = answered(&pace, StatusCode::OK).await;
            assert!(usual > 24_000, "{usual}");
            assert!(answered(&pace, refusal).await < 120);
            assert!(answered(&pace, StatusCode::NOT_FOUND).await > usual * 9 / 10);
        }
    }
}
