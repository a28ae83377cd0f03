//! Which owners a shard takes no payment from, and whose coins it lets the freeze authority seize.
//!
//! An order forbids something and allows something: a freeze stops the owner and allows seizure, and a thaw does the reverse. What
//! it forbids holds once the shard has *begun* it. What it allows waits until it is *finished*, by when the archive has it.
//!
//! Invariants:
//! 1. Orders are begun in the order of their numbers, each once, and are finished in that order. A split's new shard inherits them.
//! 2. A payment that this forbids gets a retry, and never a rejection, since a later order may allow it.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_coins::Fetches;
use tollgate_payment::{Asset, FreezeAction, FreezeOrder, Payment, PaymentKind, PublicKey, RetryReason};
use tollgate_probe::{Bug, planted};

use crate::frozen::{Account, FrozenOwners, SharedOrder, share_order};
use crate::{FreezeProgress, FreezeStep};

const ACCOUNTS_PER_PIECE: usize = 16 << 10;

#[derive(Clone, Default)]
pub(super) struct Freezes {
    /// The number of the last finished order, and what the finished ones leave frozen.
    finished: u32,
    frozen: FrozenOwners,
    /// Those that follow it.
    begun: Vec<SharedOrder>,
    /// The set that is being captured, and how many of its accounts have been. It is too large to copy at once.
    capturing: Option<(FrozenOwners, usize)>,
    loading: Option<Loading>,
}

#[derive(Clone)]
struct Loading {
    digest: [u8; 32],
    count: u32,
    accounts: Vec<Account>,
}

/// They are loaded in the order in which they were captured.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum FreezesPiece {
    Head { finished: u32, digest: [u8; 32], count: u32 },
    Begun(FreezeOrder),
    Accounts(Vec<Account>),
}

impl Freezes {
    pub fn opening(finished: u32, frozen: FrozenOwners) -> Self {
        Self { finished, frozen, ..Self::default() }
    }

    pub fn inherited(&self) -> Self {
        Self { begun: self.begun.clone(), ..Self::opening(self.finished, self.frozen.clone()) }
    }

    /// A step that is out of turn changes nothing.
    pub fn take(&mut self, step: &FreezeStep) {
        match *step {
            FreezeStep::Begin(number, ref order) if number == self.last_begun() + 1 => {
                self.begun.push(share_order(order))
            }
            FreezeStep::Finish(number) if (self.finished..=self.last_begun()).contains(&number) => {
                for order in self.begun.drain(..(number - self.finished) as usize) {
                    self.frozen = self.frozen.after(&order);
                }
                self.finished = number;
            }
            FreezeStep::Begin(..) | FreezeStep::Finish(_) => {}
        }
    }

    fn last_begun(&self) -> u32 {
        self.finished + self.begun.len() as u32
    }

    pub fn progress(&self) -> FreezeProgress {
        FreezeProgress { begun: self.last_begun(), finished: self.finished, frozen: self.frozen.count() }
    }

    #[inline(never)]
    pub fn check(&self, payment: &Payment<&[u8]>) -> Result<(), RetryReason> {
        let mut spent = payment.inputs_in_place().map(|it| (it.spent().owner(), it.spent().asset()));
        if payment.kind() == PaymentKind::Seize {
            let may_seize = |(owner, asset)| {
                planted(Bug::SeizeUnfrozen)
                    || (self.frozen.contains(owner, asset)
                        && !self.has_begun_to(FreezeAction::Thaw, owner, asset))
            };
            return spent.all(may_seize).then_some(()).ok_or(RetryReason::NotFrozen);
        }
        let mut spent = spent.take(if planted(Bug::FreezeFirstInput) { 1 } else { usize::MAX });
        if spent.any(|(owner, asset)| self.stops(owner, asset)) { Err(RetryReason::Frozen) } else { Ok(()) }
    }

    #[inline(never)]
    pub fn prefetch(&self, payment: &Payment<&[u8]>, fetches: &mut Fetches) {
        payment.inputs_in_place().for_each(|it| self.frozen.prefetch(it.spent().owner(), fetches));
    }

    #[inline]
    pub fn stops(&self, owner: &[u8; 32], asset: Asset) -> bool {
        self.frozen.contains(owner, asset) || self.has_begun_to(FreezeAction::Freeze, owner, asset)
    }

    #[inline]
    fn has_begun_to(&self, action: FreezeAction, owner: &[u8; 32], asset: Asset) -> bool {
        self.begun.iter().any(|it| it.value.action == action && it.value.names(&(PublicKey(*owner), asset)))
    }

    /// For comparing replicas.
    pub fn digest(&self) -> u64 {
        super::audit::digest(&self.frozen.digest()).wrapping_add(self.last_begun().into())
    }

    pub fn stored_bytes(&self) -> u64 {
        u64::from(self.frozen.count()) * size_of::<Account>() as u64
    }

    /// Returns the first pieces. [`Self::capture_piece`] gives the rest.
    pub fn begin_capture(&mut self) -> impl DoubleEndedIterator<Item = FreezesPiece> {
        self.capturing = Some((self.frozen.clone(), 0));
        let head = FreezesPiece::Head {
            finished: self.finished,
            digest: self.frozen.digest(),
            count: self.frozen.count(),
        };
        [head].into_iter().chain(self.begun.iter().map(|it| FreezesPiece::Begun(it.value.clone())))
    }

    pub fn capture_piece(&mut self) -> Option<FreezesPiece> {
        let (set, captured) = self.capturing.take()?;
        let accounts = Vec::from_iter(set.iter_from(captured).take(ACCOUNTS_PER_PIECE).copied());
        (!accounts.is_empty()).then(|| {
            self.capturing = Some((set, captured + accounts.len()));
            FreezesPiece::Accounts(accounts)
        })
    }

    pub fn abandon_capture(&mut self) {
        self.capturing = None;
    }

    pub fn restore(&mut self, piece: FreezesPiece) {
        match piece {
            FreezesPiece::Head { finished, digest, count } => {
                self.finished = finished;
                self.loading = Some(Loading { digest, count, accounts: Vec::new() });
            }
            FreezesPiece::Begun(order) => self.begun.push(share_order(&order)),
            FreezesPiece::Accounts(more) => {
                self.loading.iter_mut().for_each(|it| it.accounts.extend_from_slice(&more))
            }
        }
        let Some(Loading { digest, count, accounts }) = &self.loading else { return };
        let is_whole = accounts.len() == *count as usize;
        if let Some(set) =
            FrozenOwners::at_hand(digest).or_else(|| is_whole.then(|| FrozenOwners::named(*digest, accounts)))
        {
            (self.frozen, self.loading) = (set, None);
        }
    }
}
