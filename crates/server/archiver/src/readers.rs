//! Asking another node to [read a store's recent payments](crate::readings). No shard depends on that: a node that gets no answer
//! from its readers in their turns, or cannot leave a probe, reads for itself.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tollgate_archive::{Accepted, Archive, Probe};
use tollgate_directory::{NodeLifecycle, NodeRecord};
use tollgate_topology::NodeId;

use crate::archiver::Archiver;
use crate::peers::{ArchiveCall, Peers};
use crate::readings::{Question, RecentAnswer, RecentQuery};
use crate::zones::take_zones_in_turn;

/// So many are asked in turn.
const READERS: usize = 6;
/// This is about two rounds of an overloaded store. It doubles whenever it runs out, since a store that is slow for all gets only
/// slower with more readers.
const FIRST_TURN: Duration = Duration::from_secs(30);
/// A reader that was too slow is not asked for this long, or each new leader would wait for it again.
const PASSED_OVER_FOR: Duration = Duration::from_secs(300);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// A store that hangs only for writes delays a start by this much.
const PROBE_WITHIN: Duration = Duration::from_secs(10);
/// A store that refuses a probe may be overloaded, and a reading of its own would make that worse.
const PROBE_RETRIES: usize = 2;
const PROBE_AGAIN_AFTER: Duration = Duration::from_millis(300);

/// All the payments that the questions are about. `None` if this node must read for itself.
pub(crate) async fn ask(archiver: &Archiver, store: usize, questions: &[Question]) -> Option<Vec<Accepted>> {
    let (view, asker) = (archiver.view.borrow().clone(), archiver.settings.node);
    let too_slow = &archiver.readings[store].too_slow;
    too_slow.lock().retain(|_, since| since.elapsed() < PASSED_OVER_FOR);
    let readers = readers(&view.nodes, store).take_while(|it| it.id != asker);
    let readers = Vec::from_iter(readers.filter(|it| !too_slow.lock().contains_key(&it.id)));
    if readers.is_empty() || archiver.archive.discards() {
        return None;
    }
    let archive = archiver.archive.stores.stores()[store].opened()?;
    let probe = timeout(PROBE_WITHIN, leave_probe(archive, asker, store)).await.ok()??;
    let query = RecentQuery {
        asker,
        epoch: archive.epoch().number,
        store: store as u32,
        probe,
        questions: questions.into(),
    };
    let request = (archiver.peers.encode)(ArchiveCall::ReadRecent(query));
    let request = &request;
    let asks = Vec::from_iter(readers.iter().map(|&reader| async move {
        let (name, answer) = (&reader.profile.name, ask_one(&archiver.peers, reader, request).await);
        answer.inspect_err(|error| tracing::debug!("{name} has not read store {store}: {error:#}")).ok()
    }));
    let (answer, late) = first_answer(asks).await;
    too_slow.lock().extend(late.into_iter().map(|it| (readers[it].id, Instant::now())));
    answer?
}

/// Begins each when the turn of the one before ends, by its failure or by time. One that is late may still answer in a later turn.
/// It also gives the numbers of those that were overtaken or given up.
async fn first_answer<T>(asks: Vec<impl Future<Output = Option<T>>>) -> (Option<T>, Vec<usize>) {
    let (mut begun, mut turn, mut late) = (FuturesUnordered::new(), FIRST_TURN, Vec::new());
    for (number, ask) in asks.into_iter().enumerate() {
        begun.push(async move { (number, ask.await) });
        let end = Instant::now() + turn;
        loop {
            match timeout_at(end, begun.next()).await {
                Ok(Some((first, Some(answer)))) => {
                    late.retain(|it| *it < first);
                    return (Some(answer), late);
                }
                Ok(Some((failed, None))) if failed < number => continue,
                Ok(_) => {}
                Err(_) => {
                    late.push(number);
                    turn *= 2;
                }
            }
            break;
        }
    }
    (None, late)
}

/// Each store has another first reader. They are the newest nodes, since the oldest are busy with everybody's probes.
fn readers(nodes: &[NodeRecord], store: usize) -> impl Iterator<Item = &NodeRecord> {
    let mut active = Vec::from_iter(nodes.iter().rev().filter(|it| it.lifecycle == NodeLifecycle::Active));
    take_zones_in_turn(&mut active, |it| &it.profile.zone);
    let count = READERS.min(active.len());
    active.into_iter().cycle().skip(store).take(count)
}

/// A node has one query under way for each store. The low slots are for [confirming the stores](crate::sharing).
async fn leave_probe(archive: &Archive, node: NodeId, store: usize) -> Option<Probe> {
    let leave = async || archive.leave_probe(node, u32::MAX - store as u32).await.ok();
    for _ in 0..PROBE_RETRIES {
        if let Some(probe) = leave().await {
            return Some(probe);
        }
        sleep(PROBE_AGAIN_AFTER).await;
    }
    leave().await
}

/// It waits for as long as the reader says that it is reading, so the caller needs a time limit.
async fn ask_one(peers: &Peers, reader: &NodeRecord, request: &[u8]) -> Result<Option<Vec<Accepted>>> {
    loop {
        let answer =
            timeout(ANSWER_WITHIN, peers.caller.call(&reader.profile.peer_address, request)).await??;
        match borsh::from_slice(&answer).context("it has an earlier build, or fewer stores")? {
            RecentAnswer::Pending => {}
            RecentAnswer::Payments(payments) => return Ok(Some(payments)),
            RecentAnswer::TooMany => return Ok(None),
            RecentAnswer::Failed(why) => bail!(why),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEVER: u64 = 100_000;

    /// Each reader ends so many seconds after it is asked. Gives the answer, its time, how many were asked, and the late ones.
    async fn race(readers: &[(u64, Option<char>)]) -> (Option<char>, u64, usize, Vec<usize>) {
        let (began, asked) = (Instant::now(), &std::cell::Cell::new(0));
        let ask = |&(seconds, answer)| async move {
            asked.set(asked.get() + 1);
            sleep(Duration::from_secs(seconds)).await;
            answer
        };
        let (answer, late) = first_answer(readers.iter().map(ask).collect()).await;
        (answer, began.elapsed().as_secs(), asked.get(), late)
    }

    #[tokio::test(start_paused = true)]
    async fn a_readers_turn_ends_when_it_fails_or_is_late() {
        assert_eq!(race(&[(1, None), (2, Some('b')), (1, Some('c'))]).await, (Some('b'), 3, 2, vec![]));
        assert_eq!(
            race(&[(NEVER, Some('a')), (2, Some('b')), (1, Some('c'))]).await,
            (Some('b'), 32, 2, vec![0])
        );
        assert_eq!(race(&[(35, None), (20, Some('b')), (1, Some('c'))]).await, (Some('b'), 50, 2, vec![0]));
        assert_eq!(race(&[(NEVER, Some('a')); 2]).await, (None, 90, 2, vec![0, 1]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slow_for_all_gets_few_readers() {
        assert_eq!(race(&[(200, Some('a')); READERS]).await, (Some('a'), 200, 3, vec![]));
    }
}
