//! The handle through which the other parts reach the lanes. Each crate sees it as a trait of its own.

use std::{sync::Arc, time::Duration};

use futures::future::{BoxFuture, join_all};
use tokio::sync::oneshot;
use tollgate_admission::{CheckedBatch, LaneQueues};
use tollgate_archiver::ArchivingLanes;
use tollgate_directory::{
    Alarm, CommandError, CommandOutcome, DirectoryCommand, DirectoryMessage, DiskUsage, MemoryUsage, Traffic,
};
use tollgate_lane::{
    ArchiveAnswer, HomeReplica, Inspection, LaneEvent, LaneMessage, LaneStats, LocateCaller, Op, Read,
    RecordPlace, ReplicaStats, SealOutcome, ShardReply, SpoolTail, UploadOutcome, WitnessRequest, Write,
};
use tollgate_operator::AdminLanes;
use tollgate_payment::{Asset, Payment, PaymentId, PublicKey};
use tollgate_topology::{ClientId, GroupId, IdRange, NodeId, OwnSlowness, Route};
use tollgate_witness_rules::{LastResort, MarkReply};

use super::{input::LaneInput, mailbox::Mailbox};

/// A lane counts as having so many more coins, for what else its checkpoints hold.
const SPARE_COINS: u64 = 100_000;

/// A handle on every lane's mailbox. Input for a lane that is still loading its replicas waits there.
#[derive(Clone)]
pub struct Lanes(pub(super) Arc<[Mailbox]>);

impl Lanes {
    pub fn new(count: usize) -> Self {
        Self((0..count).map(|_| Mailbox::default()).collect())
    }

    pub fn post_from_peers(&self, messages: impl Iterator<Item = tollgate_mesh::MeshMessage>) {
        let mut messages = messages.peekable();
        while let Some(lane) = messages.peek().map(|message| self.index_of(message.lane_key)) {
            let run = std::iter::from_fn(|| messages.next_if(|next| self.index_of(next.lane_key) == lane));
            self.0[lane].post(run.map(LaneInput::FromPeer));
        }
    }

    /// Tells every lane where the directory is.
    pub fn redirect(&self, route: &Route) {
        for (lane_key, mailbox) in (0..).zip(self.0.iter()) {
            let message = Box::new(DirectoryMessage::Redirect(route.clone()));
            mailbox.post([LaneInput::FromLane(LaneMessage::Directory { lane_key, message })]);
        }
    }

    /// The statistics of all lanes together.
    pub async fn stats(&self) -> LaneStats {
        let mut all = LaneStats::default();
        for lane in join_all((0..self.count()).map(|lane| self.call(lane, LaneInput::Stats)))
            .await
            .into_iter()
            .flatten()
        {
            all.tasks += lane.tasks;
            all.slow_handovers += lane.slow_handovers;
            all.is_directory_silent |= lane.is_directory_silent;
            all.is_full |= lane.is_full;
            all.refusals += lane.refusals;
            all.replicas.extend(lane.replicas);
            all.witnesses.extend(lane.witnesses);
        }
        // The lane that has waited longest for a witness speaks for all.
        all.witnesses.sort_by_key(|it| (it.id, std::cmp::Reverse(it.silent_for)));
        all.witnesses.dedup_by_key(|it| it.id);
        all
    }

    pub fn post_mark_reply(&self, reply: MarkReply) {
        self.0[self.index_of(reply.asker.lane)].post_mark_reply(reply);
    }

    pub fn set_saved_view_version(&self, version: u64) {
        self.tell_all(|| LaneEvent::SavedViewVersion(version));
    }

    pub fn set_memory(&self, memory: MemoryUsage) {
        self.tell_all(|| LaneEvent::Memory(memory));
    }

    pub fn set_traffic(&self, traffic: Traffic) {
        self.tell_all(|| LaneEvent::Traffic(Box::new(traffic)));
    }

    pub fn set_disk(&self, usage: DiskUsage, is_slow: bool, snapshot_room: u64, replicas: &[ReplicaStats]) {
        self.tell_all(|| LaneEvent::DiskUsage(usage));
        self.tell_all(|| LaneEvent::DiskSlow(is_slow));
        let is_full = usage.free_bytes < usage.reserve_bytes;
        let snapshot_room = Some(snapshot_room / self.0.len() as u64);
        let mut coins = vec![0; self.count()];
        replicas.iter().for_each(|it| coins[self.index_of(it.status.group.lane_key())] += it.coins);
        for (mailbox, checkpoint_room) in self.0.iter().zip(checkpoint_rooms(usage.free_bytes, &coins)) {
            mailbox.tell(LaneEvent::DiskSpace { is_full, checkpoint_room, snapshot_room });
        }
    }

    pub fn set_slowness(&self, slowness: OwnSlowness) {
        self.tell_all(|| LaneEvent::Slowness(slowness));
    }

    pub fn set_alarms(&self, alarms: Vec<Alarm>) {
        self.tell_all(|| LaneEvent::Alarms(alarms.clone()));
    }

    /// `None` if the shard is busy, or has not answered within seconds.
    pub async fn ask_shard(&self, client: ClientId, op: Op) -> Option<ShardReply> {
        self.call(0, |reply| LaneInput::AskShard(client, Box::new(op), reply)).await.ok().flatten()
    }

    /// Has the shards that now cover `range` refuse this client for good. The error is a prefix whose shard has not answered.
    pub async fn revoke(&self, client: ClientId, range: IdRange) -> Result<(), u32> {
        let mut at = range.first;
        loop {
            match self.ask_shard(ClientId(0), Op::Write(Write::Revoke { at, client })).await {
                Some(ShardReply::Revoked { up_to }) if up_to >= range.last => return Ok(()),
                Some(ShardReply::Revoked { up_to }) => at = up_to + 1,
                _ => return Err(at),
            }
        }
    }

    pub fn hand_over(&self) {
        self.tell_all(|| LaneEvent::HandOver);
    }

    /// See [`Mailbox::age`].
    pub fn age_input(&self, time: Duration) {
        self.0.iter().for_each(|mailbox| mailbox.age(time));
    }

    /// The longest time for which a lane has now taken no input. Each is sent some several times a second.
    pub fn stuck_for(&self) -> Duration {
        self.0.iter().map(Mailbox::waited).max().unwrap_or_default()
    }

    pub(super) fn are_loaded(&self) -> bool {
        self.0.iter().all(Mailbox::is_open)
    }

    fn call<T>(
        &self,
        lane: usize,
        input: impl FnOnce(oneshot::Sender<T>) -> LaneInput,
    ) -> oneshot::Receiver<T> {
        let (reply, replied) = oneshot::channel();
        self.0[lane].post([input(reply)]);
        replied
    }

    fn tell_all(&self, event: impl Fn() -> LaneEvent) {
        self.0.iter().for_each(|mailbox| mailbox.tell(event()));
    }
}

impl LaneQueues for Lanes {
    fn count(&self) -> usize {
        self.0.len()
    }

    fn index_of(&self, lane_key: u8) -> usize {
        usize::from(lane_key) % self.count()
    }

    fn ask(&self, lane: usize, batch: CheckedBatch) {
        if !batch.requests.is_empty() {
            self.0[lane].post_requests(batch);
        }
    }

    fn note_called_batch(&self) {
        self.0.iter().for_each(Mailbox::note_batch);
    }
}

impl AdminLanes for Lanes {
    fn stats_if_loaded(&self) -> BoxFuture<'_, LaneStats> {
        Box::pin(async { if self.are_loaded() { self.stats().await } else { LaneStats::default() } })
    }

    fn command(&self, command: DirectoryCommand) -> BoxFuture<'_, CommandOutcome> {
        Box::pin(async move {
            let outcome = self.call(0, |reply| LaneInput::Command(Box::new(command), reply));
            outcome.await.unwrap_or(Err(CommandError::Unavailable))
        })
    }

    fn inspect(&self, node: NodeId, group: GroupId) -> BoxFuture<'_, Option<Inspection>> {
        Box::pin(
            async move { self.call(0, |reply| LaneInput::Inspect(node, group, reply)).await.ok().flatten() },
        )
    }

    fn is_frozen(&self, owner: PublicKey, asset: Asset) -> BoxFuture<'_, Option<bool>> {
        Box::pin(async move {
            let reply = self.ask_shard(ClientId(0), Op::Read(Read::IsFrozen(owner, asset))).await?;
            if let ShardReply::IsFrozen(is_frozen) = reply { Some(is_frozen) } else { None }
        })
    }

    fn abandon(&self, node: NodeId, resort: LastResort) -> BoxFuture<'_, bool> {
        Box::pin(async move { self.call(0, |reply| LaneInput::Abandon(node, resort, reply)).await.is_ok() })
    }
}

impl ArchivingLanes for Lanes {
    fn replicas(&self) -> BoxFuture<'_, Vec<ReplicaStats>> {
        Box::pin(async { self.stats().await.replicas })
    }

    fn read_spool(&self, group: GroupId, position: u64, max_bytes: u64) -> BoxFuture<'_, Option<SpoolTail>> {
        Box::pin(async move {
            if !self.are_loaded() {
                return None;
            }
            let input = |reply| LaneInput::ReadSpool { group, position, max_bytes, reply };
            self.call(self.index_of(group.lane_key()), input).await.ok().flatten()
        })
    }

    fn forgotten(&self, group: GroupId, payments: Vec<Payment>) -> BoxFuture<'_, Option<Vec<PaymentId>>> {
        let input = move |reply| LaneInput::Forgotten(group, payments, reply);
        Box::pin(async move { self.call(self.index_of(group.lane_key()), input).await.ok().flatten() })
    }

    fn locate(&self, payment: PaymentId, whom: HomeReplica) -> BoxFuture<'_, Option<RecordPlace>> {
        let lane = self.index_of(match whom {
            HomeReplica::Leader | HomeReplica::Follower(_) => payment.0[2],
            HomeReplica::Here(group) => group.lane_key(),
        });
        Box::pin(async move { self.call(lane, |reply| LaneInput::Locate(payment, whom, reply)).await.ok() })
    }

    fn finish_upload(&self, group: GroupId, outcome: UploadOutcome) {
        self.0[self.index_of(group.lane_key())].tell(LaneEvent::Uploaded(group, outcome));
    }

    fn finish_seal(&self, group: GroupId, outcome: SealOutcome) {
        self.0[self.index_of(group.lane_key())].tell(LaneEvent::Sealed(outcome));
    }

    fn finish_spool_read(&self, group: GroupId, caller: LocateCaller, place: RecordPlace) {
        self.0[self.index_of(group.lane_key())].tell(LaneEvent::SpoolRead(caller, place));
    }

    fn finish_cursor_search(
        &self,
        purpose: tollgate_lane::SearchPurpose,
        found: Option<tollgate_archive::StreamCursor>,
    ) {
        self.0[self.index_of(purpose.group().lane_key())]
            .tell(LaneEvent::CursorFound(Box::new((purpose, found))));
    }

    fn bear_witness(&self, request: WitnessRequest) {
        self.0[self.index_of(request.group.lane_key())].tell(LaneEvent::Witnessed(request));
    }

    fn give_archive_answer(&self, lane: usize, tag: u64, answer: ArchiveAnswer) {
        self.0[lane].tell(LaneEvent::ArchiveAnswer(tag, answer));
    }

    fn set_unfit_to_lead(&self, is_unfit: bool) {
        self.tell_all(|| LaneEvent::UnfitToLead(is_unfit));
    }
}

/// Shares half of the free disk among the lanes by their coins, since all may write a checkpoint at once.
fn checkpoint_rooms(free_bytes: u64, coins: &[u64]) -> impl Iterator<Item = u64> {
    let weights = coins.iter().map(|coins| u128::from(coins + SPARE_COINS));
    let total: u128 = weights.clone().sum();
    weights.map(move |weight| (u128::from(free_bytes / 2) * weight / total) as u64)
}

#[test]
fn the_checkpoints_of_all_lanes_fit_together_and_a_large_lane_gets_more() {
    assert_eq!(Vec::from_iter(checkpoint_rooms(200, &[0, 7 * SPARE_COINS, 0])), [10, 80, 10]);
}
