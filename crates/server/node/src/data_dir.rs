//! The files that a node keeps beside its replicas: its identity, its place, and its last view of the cluster.

use std::fs::File;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_directory::{Genesis, JoinInfo, NodeProfile, View};
use tollgate_process::{Build, die};
use tollgate_storage::{
    Failure, FailureKind, Storage, has_been_opened,
    small_file::{self, Pair},
};
use tollgate_topology::{ClusterFormat, NodeId};

use crate::{config::NodeConfig, place::Place};

/// The version in the headers of these files.
pub(crate) const VERSION: u32 = 25;
/// From this format on, the view's header has the required format instead, and the identity's has the founding one. An older build
/// must refuse by the header: it may be unable to decode the contents, and would then set the whole disk aside as damaged.
const IN_HEADERS_FORMAT: u16 = 27;
/// Its spare is made only where the node runs, and counts only once the storage is there. So no empty disk gets an identity from one.
pub(crate) const IDENTITY: &str = "identity";
const JOIN_TOKEN: &str = "join-token";
const PLACE: &str = "place";
const VIEW: &str = "view";
/// A node cannot start without a view, and an older one would bring revoked credentials back.
const SPARE_VIEW: &str = "view-spare";

#[derive(Clone)]
pub struct DataDir(pub PathBuf);

/// What a node finds in its data directory.
pub(crate) enum Found {
    Own(Box<JoinInfo>, Storage),
    /// Nothing, or damaged data that has now been set aside.
    Nothing,
    /// This node's data, which belongs at this other place, where a process may still be using the original.
    Copy(NodeId, Place),
}

impl DataDir {
    /// Assigns the directory to one node of one cluster. The identity file is written last, as the commit
    /// point.
    pub fn stamp(&self, join_info: &JoinInfo) -> Result<(), Failure> {
        tollgate_durable::create_folder(&self.0)?;
        self.save_view(&join_info.view)?;
        let identity = self.0.join(IDENTITY);
        save(&identity, version_for(join_info.genesis.format), &(join_info.node, &join_info.genesis))?;
        // The genesis holds the key of the coins' tags.
        let identity = File::open(identity)?;
        identity.set_permissions(PermissionsExt::from_mode(0o600))?;
        Ok(identity.sync_all()?)
    }

    pub(crate) fn reopen(&self, config: &NodeConfig) -> Result<Found, Failure> {
        // A crash may have interrupted the setting aside of data, and what is left must pass for nothing else.
        let unmarked = tollgate_storage::check_unmarked(&self.0);
        if unmarked.is_ok() {
            self.take_over(&Self(config.founding_data.clone()))?;
        }
        match unmarked.and_then(|()| self.find(config)) {
            Err(failure) if failure.kind == FailureKind::Corrupt => {
                let aside = tollgate_storage::set_aside(&self.0)?;
                tracing::error!(aside = %aside.display(), "{failure}. Setting it aside, and joining as a new node");
                Ok(Found::Nothing)
            }
            found => found,
        }
    }

    fn find(&self, config: &NodeConfig) -> Result<Found, Failure> {
        let Some(join_info) = self.load()? else { return Ok(Found::Nothing) };
        let fit = join_info.view.check_format(Build::of_process().formats);
        fit.map_err(|message| Failure { kind: FailureKind::Version, message })?;
        match decode::<Place>(self.pair(PLACE).load(VERSION))? {
            Some(place) if place != Place::of(&self.0)? => Ok(Found::Copy(join_info.node, place)),
            None if has_been_opened(&self.0)? => Err(damaged("the place file is missing")),
            _ => {
                if join_info.view.format != join_info.view.format.as_opened() {
                    let _lock = self.lock()?;
                    self.save_view(&join_info.view)?;
                }
                Ok(Found::Own(Box::new(join_info), self.open(config)?))
            }
        }
    }

    /// Keeps other processes out of the directory until the file is dropped. The storage takes the same lock.
    pub(crate) fn lock(&self) -> Result<File, Failure> {
        tollgate_durable::create_folder(&self.0)?;
        tollgate_storage::lock(&self.0)
    }

    /// The token with which to join. It is saved first, so that a node that cannot write never joins, and one that
    /// fails after joining gets the same ID again.
    pub(crate) fn join_token(&self, profile: &NodeProfile) -> Result<u64, Failure> {
        let path = self.0.join(JOIN_TOKEN);
        let saved = match load::<(NodeProfile, u64)>(&path) {
            Err(failure) if failure.kind == FailureKind::Corrupt => None,
            saved => saved?,
        };
        let token = saved.filter(|(of, _)| of == profile).map_or_else(rand::random, |(_, token)| token);
        save(&path, VERSION, &(profile, token)).map(|()| token)
    }

    pub(crate) fn forget_join_token(&self) -> Result<(), Failure> {
        Ok(remove_durably(&self.0.join(JOIN_TOKEN))?)
    }

    pub(crate) fn open(&self, config: &NodeConfig) -> Result<Storage, Failure> {
        // Once the ID has been used, no empty disk may get it again.
        self.forget_join_token()?;
        if !has_been_opened(&self.0)? {
            self.bind()?;
        }
        let lock = self.lock()?;
        for name in [IDENTITY, PLACE] {
            let pair = self.pair(name);
            pair.mend(version_to_read(&[&pair.main, &pair.spare])?)?;
        }
        drop(lock);
        let storage = Storage::open(&self.0, config.storage_options(), |failure| die_of(failure))?;
        tollgate_durable::take_turns_beside(&self.0)?;
        if storage.may_lack_last_write() {
            tracing::error!(
                "the log's last write is damaged together with its copy, so this disk may have forgotten it"
            );
        }
        Ok(storage)
    }

    /// Lets a stopped node keep data that has moved here. The caller answers for there being no other copy in use.
    pub fn move_here(&self) -> Result<(), Failure> {
        let _lock = self.lock()?;
        self.bind()?;
        // The operator is often root, and the node could not read a file that only root may.
        let (identity, place) = (self.pair(IDENTITY), self.pair(PLACE));
        let owner = identity.main.metadata().or_else(|_| identity.spare.metadata())?;
        for path in [place.main, place.spare] {
            let file = File::open(path)?;
            if file.metadata()?.uid() != owner.uid() {
                std::os::unix::fs::fchown(&file, Some(owner.uid()), Some(owner.gid()))?;
            }
            file.sync_all()?;
        }
        Ok(())
    }

    /// Records that the directory belongs where it is now.
    fn bind(&self) -> Result<(), Failure> {
        self.pair(PLACE).save(VERSION, &borsh::to_vec(&Place::of(&self.0)?)?)
    }

    fn pair(&self, name: &str) -> Pair {
        Pair::at(self.0.join(name))
    }

    /// `tollgate init` cannot write to the disk where a founding node will keep its data. So at the first
    /// start, the identity moves from the node's folder to the configured data directory.
    ///
    /// The node does not start while the original exists. An empty disk would otherwise get the identity again, and
    /// empty disks could found the same ledger a second time.
    fn take_over(&self, founding: &Self) -> Result<(), Failure> {
        let original = founding.0.join(IDENTITY);
        if !original.try_exists()? || has_been_opened(&founding.0)? {
            return Ok(());
        }
        let _lock = self.lock()?;
        if self.0.canonicalize()? == founding.0.canonicalize()? {
            return Ok(());
        }
        let Some(join_info) = founding.load()? else { return Ok(()) };
        if !self.0.join(IDENTITY).try_exists()? && !has_been_opened(&self.0)? {
            self.stamp(&join_info)?;
        } else if let Ok(Some(own)) = self.load() {
            if own.genesis.ledger != join_info.genesis.ledger {
                return Ok(());
            }
            if own.genesis != join_info.genesis {
                return Err(self.holds_earlier_cluster());
            }
        }
        remove_durably(&original).map_err(|error| {
            let (original, copy) = (original.display(), self.0.display());
            std::io::Error::other(format!(
                "cannot remove {original}: {error}. The node's identity is now in {copy}, and an empty disk must never \
                 get it again. Delete that file, and start the node again"
            ))
            .into()
        })
    }

    fn holds_earlier_cluster(&self) -> Failure {
        let data = self.0.display();
        let why = format!(
            "{data} holds the data of a cluster from before the restore; give this node an empty `data_dir`"
        );
        std::io::Error::other(why).into()
    }

    /// `None` if the directory has never been assigned to a node.
    pub fn load(&self) -> Result<Option<JoinInfo>, Failure> {
        let (identity, used) = (self.pair(IDENTITY), has_been_opened(&self.0)?);
        let saved: Option<(NodeId, Genesis)> = match used {
            true => decode(identity.load(version_to_read(&[&identity.main, &identity.spare])?))?,
            false => load(&identity.main)?,
        };
        let Some((node, genesis)) = saved else {
            return if used { Err(damaged("the identity file is missing")) } else { Ok(None) };
        };
        // A restored node's folder has been copied over an old one's, which replaces the identity but not its spare.
        if used
            && let Ok(Some((_, own))) = load::<(NodeId, Genesis)>(&identity.spare)
            && own.epoch != genesis.epoch
        {
            return Err(self.holds_earlier_cluster());
        }
        let view = match load(&self.0.join(VIEW)) {
            Ok(Some(view)) => view,
            Err(failure) if failure.kind != FailureKind::Corrupt => return Err(failure),
            _ => {
                tracing::warn!("the saved view of the cluster is damaged or missing. Using its spare");
                load(&self.0.join(SPARE_VIEW))?.ok_or_else(|| damaged("the view file is missing"))?
            }
        };
        Ok(Some(JoinInfo { node, genesis, view }))
    }

    pub fn save_view(&self, view: &View) -> Result<(), Failure> {
        let view = View { format: view.format.as_opened(), ..view.clone() };
        let version = version_for(view.format.required);
        [SPARE_VIEW, VIEW].iter().try_for_each(|name| save(&self.0.join(name), version, &view))
    }
}

pub fn die_of(failure: Failure) -> ! {
    match failure.kind {
        FailureKind::Corrupt => die(format_args!(
            "{failure}. At its next start it sets aside what is damaged, and has it copied anew"
        )),
        _ => die(failure),
    }
}

fn version_for(format: u16) -> u32 {
    if format >= IN_HEADERS_FORMAT { format.into() } else { VERSION }
}

/// Goes by the first of these files that has a sound header, and refuses one of a later build.
fn version_to_read(paths: &[&Path]) -> Result<u32, Failure> {
    let found = paths.iter().find_map(|path| small_file::version_of(path).transpose()).transpose()?;
    let Some(required) = found.and_then(|it| u16::try_from(it).ok()) else { return Ok(VERSION) };
    let formats = Build::of_process().formats;
    let fit = ClusterFormat { in_use: formats.newest, required }.check(formats);
    fit.map_err(|why| Failure {
        kind: FailureKind::Version,
        message: format!("its version is {required}: {why}"),
    })?;
    Ok(version_for(required))
}

fn save(path: &Path, version: u32, value: &impl BorshSerialize) -> Result<(), Failure> {
    small_file::save(path, version, &borsh::to_vec(value)?)
}

fn load<T: BorshDeserialize>(path: &Path) -> Result<Option<T>, Failure> {
    decode(small_file::load(path, version_to_read(&[path])?))
}

fn decode<T: BorshDeserialize>(loaded: Result<Option<Vec<u8>>, Failure>) -> Result<Option<T>, Failure> {
    let bytes = loaded.map_err(|mut failure| {
        if failure.kind == FailureKind::Version {
            failure.message +=
                ". Nothing was changed. docs/upgrade-and-restore.md says how to move a cluster to this build";
        }
        failure
    })?;
    Ok(bytes.map(|bytes| borsh::from_slice(&bytes)).transpose()?)
}

pub(crate) fn remove_durably(path: &Path) -> std::io::Result<()> {
    if path.try_exists()? {
        std::fs::remove_file(path)?;
        tollgate_durable::sync_name(path)?;
    }
    Ok(())
}

fn damaged(message: &str) -> Failure {
    Failure { kind: FailureKind::Corrupt, message: message.into() }
}
