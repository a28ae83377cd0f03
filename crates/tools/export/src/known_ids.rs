//! Whether a cluster knows every ID that the streams have.
//!
//! It answers for an ID from its sealed files, or from what it has loaded at a restore and accepted since. If it has missed one, it
//! calls an accepted payment unknown, and accepts a mint again for as long as that has not expired.

use std::collections::BTreeSet;

use tollgate_archive::{Epoch, Opening};
use tollgate_payment::PaymentId;

use crate::chore::Task;
use crate::seals::Expired;
use crate::{Crew, IdWindow, Result, Violation};

impl Crew {
    /// The expiry from which on a restore at `cut` must not rely on the sealed files, if there is one. The files are compared with the
    /// streams only if some epoch's cluster may have missed IDs, since that reads the whole history.
    ///
    /// It fails if a payment that such a cluster forgot was accepted again, by the cut or among those that are `carried`.
    pub async fn first_false_seal(&self, cut: u64, carried: &[PaymentId]) -> Result<Option<u32>> {
        let (source, mut is_in_doubt) = (self.source(), false);
        for (epoch, _) in source.lineage.iter().rev() {
            is_in_doubt |= source.stores.went_back(epoch.number).await?;
            let Some(opening) = &epoch.opening else { continue };
            if opening.has_checked_ids {
                break;
            }
            // Only a restore of an epoch that has a predecessor could forget.
            if epoch.number > 1 && self.forgotten_at_opening(epoch).await? > 0 {
                self.check_accepted_once((window_of(epoch, opening), opening.time), cut, carried).await?;
                is_in_doubt = true;
            }
        }
        match is_in_doubt {
            true => self.first_wrong_seal(Expired { window: IdWindow::ALL, time: cut }).await,
            false => Ok(None),
        }
    }

    /// Of the IDs that are in the window by its time.
    async fn check_accepted_once(
        &self,
        (window, time): (IdWindow, u64),
        cut: u64,
        carried: &[PaymentId],
    ) -> Result<()> {
        let shares = self.run(Task::FindRepeats { shares: self.even_shares(), window, time, cut }).await?;
        if let Some((again_at, id)) = shares.iter().filter_map(|it| it.first_repeat).min() {
            return Err(Violation::AcceptedTwice { id, until: again_at - 1 }.into());
        }
        let new = BTreeSet::from_iter(
            self.absent(carried.iter().copied(), &self.even_shares(), window, time).await?,
        );
        let repeat = carried.iter().find(|it| !new.contains(it));
        repeat.map_or(Ok(()), |&id| Err(Violation::AcceptedTwice { id, until: cut }.into()))
    }

    /// Fails unless the present epoch began with all its IDs.
    pub(crate) async fn check_opening(&self) -> Result<()> {
        let epoch = self.source().epoch();
        match self.forgotten_at_opening(epoch).await? {
            0 => Ok(()),
            count => Err(Violation::ForgottenIds { epoch: epoch.number, count }.into()),
        }
    }

    /// Fails unless the sealed files have just the IDs that the streams have.
    pub(crate) async fn check_seals(&self, expired: Expired) -> Result<()> {
        self.first_wrong_seal(expired).await?.map_or(Ok(()), |it| Err(Violation::WrongSeal(it).into()))
    }

    /// How many more IDs the streams have than the restore that began `epoch` has loaded.
    async fn forgotten_at_opening(&self, epoch: &Epoch) -> Result<u64> {
        let Some(opening) = &epoch.opening else { return Ok(0) };
        let window = window_of(epoch, opening);
        let shares =
            self.run(Task::CountIds { shares: self.even_shares(), window, time: opening.time }).await?;
        let loaded = opening.shards.iter().map(|it| it.ids).sum();
        Ok(shares.iter().map(|it| it.ids).sum::<u64>().saturating_sub(loaded))
    }

    async fn first_wrong_seal(&self, expired: Expired) -> Result<Option<u32>> {
        let shares = self.run(Task::CompareSeals { shares: self.even_shares(), expired }).await?;
        Ok(shares.iter().filter_map(|it| it.first_wrong_seal).min())
    }
}

fn window_of(epoch: &Epoch, opening: &Opening) -> IdWindow {
    IdWindow { after: opening.ids_after, expiring_from: epoch.ids_from() }
}
