//! Raising the cluster's format, in the two steps of [`ClusterFormat`]. A raise that is cut short goes on when it is asked for again.

use std::time::Duration;

use axum::http::StatusCode;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};
use tollgate_admin_api::{FormatRaise, RollCall};
use tollgate_api::ApiError;
use tollgate_topology::{ClusterFormat, Formats};

use crate::{operator::Operator, roll_call};

/// A node hears of a step within a second, and saves it within another. A request may take 20 s in all.
const RAISE_WITHIN: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(500);

/// `take_step` gives a step to the directory.
pub async fn raise<F: Future<Output = Result<(), ApiError>>>(
    node: &Operator,
    take_step: impl Fn(ClusterFormat) -> F,
) -> Result<FormatRaise, ApiError> {
    let (mut views, deadline) = (node.view.clone(), Instant::now() + RAISE_WITHIN);
    let from = views.borrow().format.as_opened().in_use;
    loop {
        let view = views.borrow().clone();
        // Witnesses have no view. The roll call shows any that misses this.
        let tell = |id| node.witnesses.client.require_format(id, view.format.required);
        join_all(view.witnesses.present().map(|it| tell(it.id))).await;
        let called = roll_call::take(node).await;
        let (format, (ready, unready)) = (called.format, readiness(&called));
        let has_begun = format.required > from;
        if format.in_use > from || (ready == 0 && !has_begun && called.is_complete()) {
            return Ok(FormatRaise { from, to: format.in_use });
        }
        if !has_begun && node.view.borrow().holds_format() {
            let message =
                format!("the format stays {from}, since it is held. Run `tollgate upgrade --release` first");
            return Err(ApiError::new(StatusCode::CONFLICT, "refused", message));
        }
        let (step, is_late) = (format.next(), Instant::now() >= deadline);
        if unready.is_empty() && !is_late {
            take_step(step).await?;
            _ = timeout_at(deadline, views.wait_for(|view| view.format.as_opened() != format)).await;
        } else if !has_begun && !is_late {
            let message = format!("the format stays {from}, since {}", unready.join("; "));
            return Err(ApiError::new(StatusCode::CONFLICT, "refused", message));
        } else if is_late {
            let reasons = String::from_iter(unready.iter().map(|it| format!("; {it}")));
            let message =
                format!("the raise to format {} is not finished, so repeat it{reasons}", step.required);
            return Err(
                ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "unfinished", message).retry_after(ASK_EVERY)
            );
        } else {
            sleep(ASK_EVERY).await;
        }
    }
}

/// How many processes allow the next step, and why each of the others does not.
fn readiness(called: &RollCall) -> (usize, Vec<String>) {
    let reasons = lacking(called, |formats| called.format.is_ready(formats));
    (called.offers().count() - reasons.len(), reasons)
}

/// Names each process that is silent, or whose formats do not suffice.
pub fn lacking(called: &RollCall, suffice: impl Fn(Formats) -> bool) -> Vec<String> {
    let reasons = called.offers().filter_map(|(name, formats)| match formats {
        Some(formats) => (!suffice(formats)).then(|| format!("{name} offers {formats}")),
        None => Some(format!("{name} does not answer")),
    });
    reasons.collect()
}
