//! What a node keeps beside its replicas: who it is, and what it last knew of the cluster.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_directory::{JoinInfo, View};
use tollgate_storage::{Failure, FailureKind, Storage, has_been_opened, small_file};

use crate::{config::NodeConfig, process};

/// The data directory that `init` stamps, in a founder's folder.
pub const FOUNDING_DATA: &str = "data";

const VERSION: u32 = 3;
const IDENTITY: &str = "identity";
const VIEW: &str = "view";

#[derive(Clone)]
pub struct DataDir(pub PathBuf);

impl DataDir {
    /// Makes this the directory of one node of one cluster. The identity comes last, and decides.
    pub fn stamp(&self, welcome: &JoinInfo) -> Result<(), Failure> {
        std::fs::create_dir_all(&self.0)?;
        self.save_view(&welcome.view)?;
        save(&self.0.join(IDENTITY), &(welcome.node, &welcome.genesis))
    }

    /// `None` if the node must join: the directory is empty, or was damaged and has now been set aside.
    pub(crate) fn reopen(&self, config: &NodeConfig) -> Result<Option<(JoinInfo, Storage)>, Failure> {
        self.take_over(&Self(config.founding_data.clone()))?;
        let opened =
            self.load().and_then(|welcome| welcome.map(|it| Ok((it, self.open(config)?))).transpose());
        match opened {
            Err(failure) if failure.kind == FailureKind::Corrupt => {
                let aside = tollgate_storage::set_aside(&self.0)?;
                tracing::error!(aside = %aside.display(), "{failure}. Setting it aside, and joining as a new node");
                Ok(None)
            }
            opened => opened,
        }
    }

    pub(crate) fn open(&self, config: &NodeConfig) -> Result<Storage, Failure> {
        Storage::open(&self.0, config.storage_options(), |failure| process::die_of(failure))
    }

    /// `init` cannot reach the disk where a founder will keep its data, so the stamp moves at the first start.
    fn take_over(&self, founding: &Self) -> Result<(), Failure> {
        let is_blank = !self.0.join(IDENTITY).exists() && !has_been_opened(&self.0);
        if is_blank
            && !has_been_opened(&founding.0)
            && let Some(welcome) = founding.load()?
        {
            self.stamp(&welcome)?;
            if let Err(error) = std::fs::remove_file(founding.0.join(IDENTITY)) {
                tracing::warn!(%error, dir = %founding.0.display(), "delete this, now that it has been copied");
            }
        }
        Ok(())
    }

    /// `None` if it was never stamped.
    fn load(&self) -> Result<Option<JoinInfo>, Failure> {
        let Some((node, genesis)) = load(&self.0.join(IDENTITY))? else {
            let used = has_been_opened(&self.0);
            return if used { Err(damaged("the identity file is missing")) } else { Ok(None) };
        };
        let view = load(&self.0.join(VIEW))?.ok_or_else(|| damaged("the view file is missing"))?;
        Ok(Some(JoinInfo { node, genesis, view }))
    }

    pub(crate) fn save_view(&self, view: &View) -> Result<(), Failure> {
        save(&self.0.join(VIEW), view)
    }
}

fn save(path: &Path, value: &impl BorshSerialize) -> Result<(), Failure> {
    small_file::save(path, VERSION, &borsh::to_vec(value)?)
}

fn load<T: BorshDeserialize>(path: &Path) -> Result<Option<T>, Failure> {
    Ok(small_file::load(path, VERSION)?.map(|bytes| borsh::from_slice(&bytes)).transpose()?)
}

fn damaged(message: &str) -> Failure {
    Failure { kind: FailureKind::Corrupt, message: message.into() }
}
