//! Which of its endpoints a command talks to.
//!
//! Any node answers for the whole cluster, unless it is down, starting or cut off. So a request goes to the first endpoint that is
//! ready, and on to the next whenever the failure may be that node's alone. Later requests begin with the one that has answered.

use std::cell::OnceCell;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, future, stream};
use tollgate_admin::{Admin, Error};
use tollgate_client::ConnectArgs;

/// The refusals that another node may not give.
const OF_ONE_NODE: [&str; 6] = [
    "starting",
    "credential_too_new",
    "clock_in_doubt",
    "directory_unavailable",
    "no_majority",
    "archive_unavailable",
];
/// A node that takes longer to say that it is ready is asked after the others.
const READY_WITHIN: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(250);
const PROBES_AT_ONCE: usize = 32;
/// While the directory is down, each node takes seconds to say so, and there may be hundreds.
const TRY_OTHERS_FOR: Duration = Duration::from_secs(60);

pub struct Endpoints {
    /// Never empty. One that has failed goes to the end.
    admins: Vec<Admin>,
    is_first_chosen: bool,
    /// Whether any has answered, if only with a refusal.
    has_heard: bool,
}

/// One for each endpoint.
pub fn admins(args: &ConnectArgs) -> Result<Vec<Admin>> {
    args.endpoints()?.into_iter().map(crate::last_resort::admin).collect()
}

/// The code with which a node has refused, if that is the error.
pub fn refusal_code(error: &anyhow::Error) -> Option<&str> {
    if let Some(Error::Refused { code, .. }) = error.downcast_ref() { Some(code) } else { None }
}

/// Whether the same request may succeed later.
pub fn may_pass(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Unreachable(_) | Error::Refused { retry: true, .. }))
}

impl Endpoints {
    pub fn of(args: &ConnectArgs) -> Result<Self> {
        Ok(Self { admins: admins(args)?, is_first_chosen: false, has_heard: false })
    }

    pub fn with_key_in(self, admin_dir: &Path) -> Self {
        Self { admins: self.admins.into_iter().map(|it| it.with_key_in(admin_dir)).collect(), ..self }
    }

    /// Has the next request begin with the first node that is found fit in time, if there is one.
    pub async fn prefer(&mut self, within: Duration, is_fit: impl AsyncFn(&Admin) -> bool) {
        self.is_first_chosen = put_first(&mut self.admins, within, is_fit).await;
    }

    /// Makes a request, or several that one node must answer. It may be made at each endpoint, so it must be safe to repeat.
    pub async fn ask<T, E: Into<anyhow::Error>>(
        &mut self,
        request: impl AsyncFn(&Admin) -> Result<T, E>,
    ) -> Result<T> {
        let (began, mut failures) = (Instant::now(), Vec::new());
        for untried in (1..=self.admins.len()).rev().take_while(|_| began.elapsed() < TRY_OTHERS_FOR) {
            if !self.is_first_chosen && untried > 1 {
                put_first(&mut self.admins[..untried], READY_WITHIN, Admin::is_ready).await;
            }
            self.is_first_chosen = true;
            let answer = request(&self.admins[0]).await.map_err(Into::into);
            self.has_heard |= answer.as_ref().err().is_none_or(|it| refusal_code(it).is_some());
            match answer {
                Err(error) if is_of_one_node(&error) => failures.push(error),
                answer => return answer,
            }
            self.admins.rotate_left(1);
            self.is_first_chosen = false;
        }
        // A node that runs knows most.
        let knowledge = |error: &anyhow::Error| refusal_code(error).map(|code| code != "starting");
        let error = failures.into_iter().rev().max_by_key(knowledge).context("there is no endpoint")?;
        Err(match refusal_code(&error) {
            Some(_) => error,
            None => error.context(
                "cannot reach the cluster; start one with `tollgate up`, or give --endpoints \
                 (for a secure one, with https and --ca)",
            ),
        })
    }

    /// Like [`Self::ask`], but repeats what may pass until the deadline, unless no endpoint has ever answered.
    pub async fn insist<T>(
        &mut self,
        deadline: Instant,
        request: impl AsyncFn(&Admin) -> Result<T, Error>,
    ) -> Result<T> {
        loop {
            match self.ask(&request).await {
                Err(error) if may_pass(&error) && self.has_heard && Instant::now() < deadline => {}
                answer => return answer,
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    /// Like [`Self::ask`], for a change that is refused once it has been made. The error then says that an earlier try may be why.
    pub async fn change_once<T>(&mut self, request: impl AsyncFn(&Admin) -> Result<T, Error>) -> Result<T> {
        let in_doubt_at = OnceCell::new();
        let noting = async |admin: &Admin| {
            let answer = request(admin).await;
            if answer.as_ref().is_err_and(Error::leaves_doubt) {
                in_doubt_at.get_or_init(|| admin.url().to_owned());
            }
            answer
        };
        let answer = self.ask(noting).await;
        answer.map_err(|error| match in_doubt_at.get() {
            Some(url) => error.context(format!("the try at {url} may have taken effect")),
            None => error,
        })
    }
}

fn is_of_one_node(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Unreachable(_)))
        || refusal_code(error).is_some_and(|code| OF_ONE_NODE.contains(&code))
}

/// Returns whether any is fit. The others keep their order.
async fn put_first(admins: &mut [Admin], within: Duration, is_fit: impl AsyncFn(&Admin) -> bool) -> bool {
    let probes = stream::iter(admins.iter()).map(|admin| tokio::time::timeout(within, is_fit(admin)));
    let answers = probes.buffered(PROBES_AT_ONCE).enumerate();
    let first = answers.filter(|(_, answer)| future::ready(*answer == Ok(true))).next().await;
    first.map(|(position, _)| admins[..=position].rotate_right(1)).is_some()
}
