//! The issuer's rotations. Each is a file of the epoch in which it was made.

use tollgate_archive_rules::names;
use tollgate_payment::Rotation;

use crate::archive::{create_json, decode_json, encode_json};
use crate::{Archive, Error, Result};

impl Archive {
    /// It may be repeated.
    pub async fn store_rotation(&self, rotation: &Rotation) -> Result<()> {
        self.check_present().await?;
        let name = names::rotation(self.epoch().number, rotation.appointment.number);
        create_json(&self.store, &name, self.ledger(), rotation).await?;
        // Another node may have made the file, and not have synced its folder yet.
        self.store.sync_name(&name).await
    }

    /// Writes again each of this epoch's `finished` rotations that is absent or damaged, and returns their files' names.
    pub async fn mend_rotations(&self, finished: &[Rotation]) -> Result<Vec<String>> {
        let (epoch, mut mended) = (self.epoch().number, Vec::new());
        let inherited = self.epoch().opening.as_ref().map_or(0, |it| it.rotations.len());
        for rotation in finished.iter().skip(inherited) {
            let name = names::rotation(epoch, rotation.appointment.number);
            match self.rotation(epoch, rotation.appointment.number).await {
                Ok(Some(stored)) if stored == *rotation => continue,
                Ok(Some(_)) => return Err(Error::Mismatch { name }),
                Ok(None) => self.store_rotation(rotation).await?,
                Err(Error::Damaged { .. }) => {
                    self.store.replace(&name, encode_json(self.ledger(), rotation)).await?
                }
                Err(error) => return Err(error),
            }
            mended.push(name);
        }
        Ok(mended)
    }

    pub async fn rotation(&self, epoch: u32, number: u32) -> Result<Option<Rotation>> {
        let name = names::rotation(epoch, number);
        self.store.get(&name).await?.map(|file| decode_json(&name, Some(self.ledger()), &file)).transpose()
    }

    /// The number of the epoch's last rotation, or zero if it has made none.
    pub async fn last_rotation(&self, epoch: u32) -> Result<u32> {
        let names = self.store.list(&names::rotations(epoch)).await?;
        Ok(names.iter().filter_map(|name| names::parse_rotation(name)).max().unwrap_or(0))
    }
}
