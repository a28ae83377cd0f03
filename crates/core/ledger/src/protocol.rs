//! What validators ask of shards, and the replies.
//!
//! Every operation is addressed by an ID, never by a shard, so it follows its range through splits and
//! moves. Each may be lost, copied, reordered or very late.

use std::collections::BTreeSet;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive_rules::StreamCursor;
use tollgate_payment::{
    Asset, CoinId, Expiry, FreezeOrder, Input, Output, Payment, PaymentId, PublicKey, RejectReason,
    RetryReason,
};
use tollgate_topology::{ClientId, NodeId, Timestamp};

/// Names one attempt at a payment. Later attempts by one validator have higher tickets.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Ticket {
    /// Roughly the wall clock. It is used to prune old abort records, and a wrong one costs only a retry.
    pub time_us: u64,
    /// Drawn at the validator's start.
    pub validator: u64,
}

/// A change to a shard. A log entry is a list of these.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Write {
    /// Sent to the coin's shard: hold the coin for this payment, unless another payment holds it.
    Claim { payment: PaymentId, ticket: Ticket, input: Input },
    /// Sent to the home: accept the payment. This ticket has claimed the inputs at the `claimed` positions, which
    /// ascend. All the others must be at home. `after` is the highest watermark at which one of the claims was granted,
    /// or zero if there are none.
    Commit { payment: Payment, ticket: Ticket, claimed: Vec<u16>, after: Timestamp },
    /// Sent to the home: unless the payment is accepted, make sure that this ticket never commits.
    Abort { payment: PaymentId, ticket: Ticket },
    /// Sent to the coin's shard: the payment that holds the coin was accepted, so delete it. There is no reply.
    Settle { coin: CoinId },
    /// Sent to the coin's shard: this ticket can never commit, so remove it from the claim. There is no reply.
    Release { coin: CoinId, ticket: Ticket },
    /// Made by the leader itself: every ticket up to this one is dead, and needs no abort record.
    RaiseFloor(Ticket),
    /// Made by the leader itself: the next upload ends here, whoever makes it. It is ignored while another cut awaits
    /// its trim.
    CutSpool(crate::SpoolCut),
    /// Made by the leader itself: the archive holds the shard's stream up to here, so the spool can drop it.
    TrimSpool(StreamCursor),
    /// Made by the leader itself: the ledger time is now at least this.
    AdvanceTime(Timestamp),
    /// Made by the leader itself: the archive lists the accepted IDs that expire below this, so the history can drop
    /// them.
    RaiseHorizon(Expiry),
    /// Sent to the shard that has prefix `at`: refuse this client for good, through whichever node it comes.
    Revoke { at: u32, client: ClientId },
    /// Gives the key this value, unless it has one. A key has a shard and an expiry as a payment's ID does.
    Reserve { key: PaymentId, value: [u8; 32], client: ClientId },
    /// Sent to the shard that has prefix `at`: this is who may mint, unless it knows of a later step. The reply is its watermark.
    SetTenure { at: u32, tenure: Box<crate::Tenure> },
    /// Only in logs of format 25: the client has added this many more coins.
    Charge { client: ClientId, coins: u64 },
    /// Made by the leader itself: this client's payment has made this coin. Since format 26.
    NoteMaker { tag: tollgate_coins::CoinTag, amount: tollgate_payment::Amount, client: ClientId },
    /// Sent to the shard that has prefix `at`. The reply says how far it has come. Since format 27.
    Freeze { at: u32, step: Box<FreezeStep> },
}

/// A step in carrying out the order with this number.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum FreezeStep {
    /// Refuse what it forbids.
    Begin(u32, FreezeOrder),
    /// The archive has it and all before it, so take what they allow.
    Finish(u32),
}

/// The numbers of the last orders that a shard has begun and finished, and how many owners the finished ones leave frozen.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FreezeProgress {
    pub begun: u32,
    pub finished: u32,
    pub frozen: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Read {
    Status(PaymentId),
    Coin(Input),
    /// The watermark of the shard that has this ID.
    Watermark(PaymentId),
    /// The clients from `first` to `last` that the shard with this ID has revoked.
    Revocations {
        at: PaymentId,
        first: u32,
        last: u32,
    },
    /// How far the shard with this prefix has come with the orders. Since format 27.
    Freezes(u32),
    /// Whether this owner is frozen. Any shard could say, and the one that would have its bytes as an ID does. Since format 27.
    IsFrozen(PublicKey, Asset),
}

/// Sums up a set of clients in a reply of fixed size. Whoever has another tally asks again for each half.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    pub count: u32,
    pub sum: u64,
}

impl Tally {
    pub fn of(clients: &BTreeSet<ClientId>, first: u32, last: u32) -> Self {
        let within = clients.range(ClientId(first)..).take_while(|it| it.0 <= last);
        within.fold(Self::default(), |it, client| Self {
            count: it.count + 1,
            sum: it.sum + u64::from(client.0),
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Op {
    Write(Write),
    /// Screens a Claim or a Commit without logging it. `Granted` means that at most another payment's claim
    /// stands in its way.
    DryRun(Write),
    Read(Read),
    /// A write of an offered ticket. A Claim is granted to the home, and to the validator too unless it is [quiet](Waiting::is_quiet).
    /// A Commit waits at
    /// the home until it has a grant for each claimed input, and takes its `after` from them.
    Offer(Write),
    /// Sent to the home by the coin's shard. There is no reply.
    Grant(Grant),
    /// Sent to the home under the call number of the Offer: the validator has all the grants itself. This stands in
    /// for a second copy of the payment, and has no reply of its own unless the home lacks the Offer.
    CommitOffer {
        payment: PaymentId,
        ticket: Ticket,
        after: Timestamp,
    },
    /// Sent to the coin's shard: the attempt that [met a slow log](Waiting::is_slowed) is still at work on this ticket.
    /// Nothing is logged, and there is no reply.
    Renew {
        coin: CoinId,
        ticket: Ticket,
    },
    /// Sent to the coin's shard: this ticket no longer wants its Claim, which is refused if it is waiting for the coin.
    /// Nothing is logged, and a Claim that has entered the log is not affected.
    Withdraw {
        coin: CoinId,
        ticket: Ticket,
    },
}

/// The Claim of this ticket on this coin has been applied, at this watermark of the coin's shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    pub payment: PaymentId,
    pub ticket: Ticket,
    pub coin: CoinId,
    pub watermark: Timestamp,
}

impl Write {
    /// The ID by which this write is routed to its shard. The leader's own writes have none.
    #[inline]
    pub fn address(&self) -> Option<PaymentId> {
        match self {
            Self::Claim { input: Input { coin, .. }, .. }
            | Self::Settle { coin }
            | Self::Release { coin, .. } => Some(coin.payment),
            Self::Commit { payment, .. } => Some(payment.id()),
            Self::Abort { payment, .. } | Self::Reserve { key: payment, .. } => Some(*payment),
            Self::Revoke { at: prefix, .. }
            | Self::SetTenure { at: prefix, .. }
            | Self::Freeze { at: prefix, .. } => Some(first_id(*prefix)),
            Self::RaiseFloor(_)
            | Self::RaiseHorizon(_)
            | Self::Charge { .. }
            | Self::NoteMaker { .. }
            | Self::AdvanceTime(_)
            | Self::CutSpool(_)
            | Self::TrimSpool(_) => None,
        }
    }

    /// Whether a Commit's payment has changed since its signatures were checked, as after a fault in a node's memory. It must be
    /// neither judged nor logged.
    pub(crate) fn is_damaged(&self) -> bool {
        matches!(self, Self::Commit { payment, .. } if !payment.is_intact())
    }

    /// The same, but sharing no memory with the message that brought it. Otherwise one small write could keep a large message.
    pub fn detached(mut self) -> Self {
        if let Self::Commit { payment, .. } = &mut self {
            *payment = Payment::of_parts(payment.id(), payment.submission().to_vec().into())
                .with_checksum(payment.checksum());
        }
        self
    }

    /// Roughly its size before it is packed.
    #[inline]
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Commit { payment, .. } => commit_bytes(payment.submission()),
            Self::Claim { .. } => CLAIM_BYTES,
            Self::Freeze { step, .. } if let FreezeStep::Begin(_, order) = &**step => {
                48 + size_of_val(&order.owners[..])
            }
            _ => 48,
        }
    }
}

fn first_id(prefix: u32) -> PaymentId {
    let mut first = PaymentId([0; 32]);
    first.0[..4].copy_from_slice(&prefix.to_be_bytes());
    first
}

/// See [`Write::size_bytes`].
pub(crate) const CLAIM_BYTES: usize = 128;

#[inline]
pub(crate) fn commit_bytes(submission: &[u8]) -> usize {
    64 + submission.len()
}

impl Read {
    #[inline]
    pub fn address(&self) -> PaymentId {
        match self {
            Self::Status(payment)
            | Self::Watermark(payment)
            | Self::Revocations { at: payment, .. }
            | Self::Coin(Input { coin: CoinId { payment, .. }, .. }) => *payment,
            Self::Freezes(prefix) => first_id(*prefix),
            Self::IsFrozen(owner, _) => PaymentId(owner.0),
        }
    }
}

impl Op {
    /// The prefix of the ID whose shard this is for.
    #[inline]
    pub fn prefix(&self) -> u32 {
        match self {
            Self::Write(write) | Self::DryRun(write) | Self::Offer(write) => {
                write.address().map_or(0, |id| id.prefix())
            }
            Self::Grant(Grant { payment, .. }) | Self::CommitOffer { payment, .. } => payment.prefix(),
            Self::Read(read) => read.address().prefix(),
            Self::Renew { coin, .. } | Self::Withdraw { coin, .. } => coin.payment.prefix(),
        }
    }

    /// The approximate size in bytes.
    #[inline]
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Write(write) | Self::DryRun(write) | Self::Offer(write) => write.size_bytes(),
            Self::Grant(_) | Self::CommitOffer { .. } | Self::Renew { .. } | Self::Withdraw { .. } => {
                size_of::<Grant>()
            }
            Self::Read(_) => size_of::<Read>(),
        }
    }

    #[inline]
    pub fn expects_reply(&self) -> bool {
        match self {
            Self::Write(write) => {
                matches!(
                    write,
                    Write::Claim { .. }
                        | Write::Commit { .. }
                        | Write::Abort { .. }
                        | Write::Revoke { .. }
                        | Write::SetTenure { .. }
                        | Write::Freeze { .. }
                        | Write::Reserve { .. }
                )
            }
            Self::DryRun(_) | Self::Read(_) | Self::Offer(_) | Self::CommitOffer { .. } => true,
            Self::Grant(_) | Self::Renew { .. } | Self::Withdraw { .. } => false,
        }
    }

    /// Whether it takes a coin or asks a question. The others only end work that has begun.
    pub(crate) fn begins_work(&self) -> bool {
        matches!(
            self,
            Self::Write(Write::Claim { .. } | Write::Commit { .. } | Write::Reserve { .. })
                | Self::DryRun(_)
                | Self::Offer(_)
                | Self::Read(_)
        )
    }

    /// Whether a client is waiting for it.
    #[inline]
    pub fn is_urgent(&self) -> bool {
        self.expects_reply() || matches!(self, Self::Grant(_) | Self::Renew { .. } | Self::Withdraw { .. })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardRequest {
    /// Identifies the request, and is returned with the reply.
    pub call: u64,
    pub client: ClientId,
    pub waiting: Waiting,
    pub op: Op,
}

/// What decides how long a write may wait for a coin or a parent, and who goes first.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Waiting {
    /// The attempt holds no claim that another could be waiting for, so it may wait for any coin.
    pub empty_handed: bool,
    /// The ticket under which the submission first met a rival or passed a dry run. A Claim that has one has
    /// passed a dry run. The lower ticket has priority.
    pub seniority: Option<Ticket>,
    /// A dry run of the attempt met a slow log, so its claims may last longer than usual, while it renews them.
    /// A dry run that has this and no seniority is made only because writes are slow.
    pub is_slowed: bool,
    /// The longest wait that still leaves the validator time to tell its client what the write waited for.
    pub limit_ms: u16,
    /// The write is offered, and its validator expects to hear from the home alone. It is told of a grant only if that is
    /// slow to be settled or is in another's way, so the home must not count on a `CommitOffer`.
    pub is_quiet: bool,
}

/// The golden bytes of earlier formats are compared by this text, so it names a newer field only if that is set.
impl fmt::Debug for Waiting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = f.debug_struct("Waiting");
        fields.field("empty_handed", &self.empty_handed).field("seniority", &self.seniority);
        fields.field("is_slowed", &self.is_slowed).field("limit_ms", &self.limit_ms);
        if self.is_quiet {
            fields.field("is_quiet", &true);
        }
        fields.finish()
    }
}

impl Default for Waiting {
    fn default() -> Self {
        Self { empty_handed: true, seniority: None, is_slowed: false, limit_ms: u16::MAX, is_quiet: false }
    }
}

/// One start of one validator, which is where replies go.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Requester {
    pub node: NodeId,
    pub lane: u8,
    pub validator: u64,
    /// The follower that relays for the validator, if it cannot reach the leader directly.
    pub via: Option<NodeId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum ShardReply {
    /// The dry run succeeded.
    Granted,
    /// The dry run succeeded, but this shard's log has lately been slow.
    GrantedSlowly,
    /// The Claim succeeded. The coin's parent has a timestamp no later than this watermark of its shard.
    Claimed {
        watermark: Timestamp,
    },
    /// The payment is accepted, by this attempt or another.
    Accepted,
    /// A reply to a Commit or an Abort: the payment is not accepted so far, and this ticket will never commit.
    /// A dry run, which holds nothing, also gets it for a ticket that is about to fall under the floor.
    Dead {
        floor: Ticket,
    },
    /// A reply to a Commit or a status read: the home's time is past the expiry, and the payment was not accepted. So
    /// it never will be.
    Expired,
    /// The payment expires below the home's horizon. Only the archive knows whether it was accepted.
    TooOld,
    /// A Claim or a Commit cannot take an input. For a Commit, `input` is the position of the input at fault.
    Refused {
        input: u16,
        obstacle: Obstacle,
    },
    /// A reply to a read: there is no such payment or coin so far.
    NotFound,
    /// A reply to the read of a coin: it is unspent, unless the payment that holds it has been accepted.
    Present {
        output: Output,
        holder: Option<PaymentId>,
    },
    /// A reply to the read of a coin: it is spent, or never had that owner and amount.
    Spent,
    /// The write is waiting for a parent, or for a coin that another payment has. So its delay does not mean that the
    /// shard is slow. Another reply follows.
    Parked {
        for_parent: bool,
    },
    /// The request should be retried later. An earlier copy of it may still take effect.
    Busy(RetryReason),
    /// This node does not lead a shard with that ID. The request may still take effect.
    Elsewhere,
    /// The home does not have the Offer, so the whole Commit must be sent. A copy of the Offer may still take effect.
    NoOffer,
    /// Like `Parked`, but the coin is taken by a copy of the same payment, so no rival is to blame.
    ParkedBehindCopy,
    /// A reply to a Revoke: it holds for the prefixes up to this one, however they are split later.
    Revoked {
        up_to: u32,
    },
    /// A reply to a Reserve: the value that the key has until it expires.
    Reserved([u8; 32]),
    /// A reply to a read or a SetTenure: no payment that is accepted so far, in the prefixes up to this one, has a later timestamp.
    Watermark {
        up_to: u32,
        watermark: Timestamp,
    },
    Revocations(Tally),
    /// A reply to a read or a step of an order. It holds for the prefixes up to this one, however they are split later.
    Freezes {
        up_to: u32,
        watermark: Timestamp,
        progress: FreezeProgress,
    },
    IsFrozen(bool),
}

impl ShardReply {
    /// Whether it only says that the write is waiting, and another reply follows.
    pub fn is_parked(&self) -> bool {
        matches!(self, Self::Parked { .. } | Self::ParkedBehindCopy)
    }
}

/// Why an input cannot be taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Obstacle {
    /// The input names a coin that never existed and never will.
    Invalid(RejectReason),
    /// The coin is spent. If `spender` is given or the reply is from the home, another payment spent it. Otherwise this
    /// same payment may have. Without a `spender`, the coin may instead have a different owner than stated, since a tag
    /// cannot distinguish the two cases.
    Spent {
        spender: Option<PaymentId>,
    },
    /// A Commit expected the input to be at home, and it is not.
    Stray,
    Held {
        holder: PaymentId,
    },
    /// Others want the coin too, so the payment must pass a new dry run before it may ask for it.
    Contested,
    ParentUnseen,
    /// A reply to a Claim: the time of the coin's shard is past the payment's expiry. That does not decide the payment,
    /// which may have been accepted, or may yet be, under claims that were granted earlier.
    PastExpiry,
}

impl Obstacle {
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Invalid(_) | Self::Spent { .. })
    }
}
