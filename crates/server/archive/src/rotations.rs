//! The issuer's rotations. Each is a file of the epoch in which it was made, and has [a copy](names::rotation_copy) in each store.

use tollgate_archive_rules::names;
use tollgate_payment::Rotation;

use crate::archive::{create_json, decode_json, encode_json};
use crate::{Archive, Error, Finding, Result};

impl Archive {
    /// It may be repeated.
    pub async fn store_rotation(&self, rotation: &Rotation) -> Result<()> {
        for name in files(self.epoch().number, rotation.appointment.number) {
            self.create_rotation(&name, rotation).await?;
        }
        Ok(())
    }

    async fn create_rotation(&self, name: &str, rotation: &Rotation) -> Result<()> {
        self.check_present().await?;
        create_json(&self.store, name, self.ledger(), rotation).await?;
        // Another node may have made the file, and not have synced its folder yet.
        self.store.sync_name(name).await
    }

    /// Writes again each of this epoch's `finished` rotations that is absent or damaged, and returns their files' names.
    pub async fn mend_rotations(&self, finished: &[Rotation]) -> Result<Vec<String>> {
        let (epoch, mut mended) = (self.epoch().number, Vec::new());
        let inherited = self.epoch().opening.as_ref().map_or(0, |it| it.rotations.len());
        for rotation in finished.iter().skip(inherited) {
            let [name, copy] = files(epoch, rotation.appointment.number);
            mended.extend(self.mend_rotation(&name, rotation).await?.then_some(name));
            // 1.0.0 wrote no copies, so that one is absent says nothing against the store.
            self.mend_rotation(&copy, rotation).await?;
        }
        Ok(mended)
    }

    async fn mend_rotation(&self, name: &str, rotation: &Rotation) -> Result<bool> {
        match self.read_rotation(name.into()).await {
            Ok(Some(stored)) if stored == *rotation => return Ok(false),
            Ok(Some(_)) => return Err(Error::Mismatch { name: name.into() }),
            Ok(None) => self.create_rotation(name, rotation).await?,
            Err(Error::Damaged { .. }) => {
                self.store.replace(name, encode_json(self.ledger(), rotation)).await?
            }
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    pub async fn rotation(&self, epoch: u32, number: u32) -> Result<Option<Rotation>> {
        let [name, copy] = files(epoch, number);
        match Finding::ask_in_turn([self.read_rotation(name), self.read_rotation(copy)]).await.known()? {
            None => self.check_present().await.map(|()| None),
            found => Ok(found),
        }
    }

    async fn read_rotation(&self, name: String) -> Result<Option<Rotation>> {
        self.store.get(&name).await?.map(|file| decode_json(&name, Some(self.ledger()), &file)).transpose()
    }

    /// The highest number in the epoch's folder of rotations, or zero. A later one may have only its copy left.
    pub async fn last_rotation(&self, epoch: u32) -> Result<u32> {
        let names = self.store.list(&names::rotations(epoch)).await?;
        Ok(names.iter().filter_map(|name| names::parse_rotation(name)).max().unwrap_or(0))
    }
}

fn files(epoch: u32, number: u32) -> [String; 2] {
    [names::rotation(epoch, number), names::rotation_copy(epoch, number)]
}
