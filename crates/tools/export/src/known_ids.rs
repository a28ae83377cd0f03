//! Whether a cluster knows every ID that the streams have.
//!
//! It answers for an ID from its sealed files, or from what it has loaded at a restore and accepted since. If it has missed one, it
//! calls an accepted payment unknown, and accepts a mint again for as long as that has not expired.

use tollgate_archive::Epoch;

use crate::chore::Task;
use crate::seals::Expired;
use crate::{Crew, IdWindow, Result, Violation};

impl Crew {
    /// The expiry from which on a restore at `cut` must not rely on the sealed files, if there is one. The files are compared with the
    /// streams only if some epoch's cluster may have missed IDs, since that reads the whole history.
    pub async fn first_false_seal(&self, cut: u64) -> Result<Option<u32>> {
        let source = self.source();
        for (epoch, _) in source.lineage.iter().rev() {
            let is_checked = epoch.opening.as_ref().is_some_and(|it| it.has_checked_ids);
            if source.stores.went_back(epoch.number).await?
                || (!is_checked && self.forgotten_at_opening(epoch).await? > 0)
            {
                return self.first_wrong_seal(Expired { window: IdWindow::ALL, time: cut }).await;
            } else if is_checked {
                break;
            }
        }
        Ok(None)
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
        let window = IdWindow { after: opening.ids_after, expiring_from: epoch.ids_from() };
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
