//! Listing a store. Callers take a name that is not listed for absent, so a listing is whole, or it fails.
//!
//! A store may list in any order. Most buckets happen to sort, so names are shuffled here, and no caller can come to rely on it.

use std::io;
use std::time::{Duration, SystemTime};

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::{ListResult, ObjectMeta, path::Path};
use rand::seq::SliceRandom;

use crate::{Error, Result, Store, archive::compute, directory};

/// As many names as S3 gives in one response.
const LISTING_PAGE: usize = 1000;
const FOLDERS_AT_ONCE: usize = 16;
/// Every process lists a few folders when it starts. After a power cut that makes listings slow, and second ones would keep them so.
const SECOND_LISTING_AFTER: Duration = Duration::from_secs(3);

pub(crate) struct Listed {
    pub name: String,
    pub size: u64,
    /// By the store's clock.
    pub modified: SystemTime,
}

impl From<ObjectMeta> for Listed {
    fn from(object: ObjectMeta) -> Self {
        Self { name: object.location.into(), size: object.size, modified: object.last_modified.into() }
    }
}

/// What is left of a listing.
enum Unread {
    Directory(Box<dyn Iterator<Item = io::Result<Listed>> + Send>),
    Bucket(BoxStream<'static, object_store::Result<ObjectMeta>>),
}

impl Store {
    /// The names of all objects below `folder`, in no order.
    pub(crate) async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let mut names = Vec::new();
        self.visit(folder, |name, _| names.push(name)).await.map(|()| names)
    }

    /// The names, without the folder, of the few objects directly in a folder. Unlike [`Self::list`], it does not look at a
    /// directory's files, and so includes the half written. One that is created or deleted meanwhile may be left out.
    pub(crate) async fn list_at_once(&self, folder: &str) -> Result<Vec<String>> {
        let Some(root) = &self.directory else {
            let patience = SECOND_LISTING_AFTER.max(2 * self.latency());
            let names = self.with_second_request(patience, || self.list(folder)).await?;
            return Ok(names.iter().filter_map(|name| Some(name.rsplit_once('/')?.1.into())).collect());
        };
        let path = root.join(folder);
        let read = move || -> std::io::Result<Vec<String>> {
            std::fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
        };
        match self.timed(folder, self.call(|_| compute(read))).await? {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(Vec::new()),
            listed => listed.map(shuffled).map_err(Error::unreadable),
        }
    }

    /// Gives the name and size of each object below `folder`, in no order.
    pub(crate) async fn visit(&self, folder: &str, mut visit: impl FnMut(String, u64)) -> Result<()> {
        let mut pages = self.pages(folder);
        while let Some(page) = pages.try_next().await? {
            page.into_iter().for_each(|object| visit(object.name, object.size));
        }
        Ok(())
    }

    /// Like [`Self::visit`], for a large tree. A bucket gives one listing a page at a time, so each folder that lies `depth` levels
    /// down gets its own.
    pub(crate) async fn visit_tree(
        &self,
        folder: &str,
        depth: usize,
        mut visit: impl FnMut(String, u64),
    ) -> Result<()> {
        let mut folders = vec![folder.to_owned()];
        for _ in 0..if self.is_directory() { 0 } else { depth } {
            let list = |folder: String| async move { self.list_one_level(&folder).await };
            let mut levels =
                stream::iter(std::mem::take(&mut folders)).map(list).buffer_unordered(FOLDERS_AT_ONCE);
            while let Some(ListResult { objects, common_prefixes, .. }) = levels.try_next().await? {
                objects.into_iter().for_each(|it| visit(it.location.into(), it.size));
                folders.extend(common_prefixes.into_iter().map(String::from));
            }
        }
        let listings = Vec::from_iter(folders.iter().map(|it| self.pages(it)));
        let mut pages = stream::iter(listings).flatten_unordered(FOLDERS_AT_ONCE);
        while let Some(page) = pages.try_next().await? {
            page.into_iter().for_each(|object| visit(object.name, object.size));
        }
        Ok(())
    }

    /// The objects below `folder`, in no order.
    pub(crate) fn pages<'a>(&'a self, folder: &'a str) -> BoxStream<'a, Result<Vec<Listed>>> {
        let all = match self.directory.clone() {
            Some(root) => Unread::Directory(Box::new(directory::files(root, folder, usize::MAX))),
            None => Unread::Bucket(self.objects.client().list(Some(&Path::from(folder)))),
        };
        let next = move |unread: Option<Unread>| async move {
            let Some(unread) = unread else { return Ok(None) };
            let (page, unread) = self.next_page(folder, unread).await?;
            let unread = (page.len() == LISTING_PAGE).then_some(unread);
            Ok(Some((shuffled(page), unread)))
        };
        stream::try_unfold(Some(all), next).boxed()
    }

    async fn next_page(&self, folder: &str, unread: Unread) -> Result<(Vec<Listed>, Unread)> {
        match unread {
            Unread::Directory(mut files) => {
                let read = move || {
                    let page = files.by_ref().take(LISTING_PAGE).collect::<io::Result<_>>()?;
                    Ok((page, Unread::Directory(files)))
                };
                self.list_directory(folder, read).await
            }
            Unread::Bucket(mut objects) => {
                let read = |_| async move {
                    let page = objects.by_ref().take(LISTING_PAGE).map_ok(Listed::from).try_collect().await?;
                    Ok((page, Unread::Bucket(objects)))
                };
                self.list_bucket(folder, self.call(read)).await
            }
        }
    }

    /// The objects directly in `folder`, which has a few pages of them at most. A server that keeps a bucket in a file
    /// system may walk all of it for [`Self::list`].
    pub(crate) async fn files(&self, folder: &str) -> Result<Vec<String>> {
        if let Some(root) = self.directory.clone() {
            let files = directory::files(root, folder, 1);
            return self
                .list_directory(folder, || files.map(|file| Ok(file?.name)).collect())
                .await
                .map(shuffled);
        }
        Ok(self.list_one_level(folder).await?.objects.into_iter().map(|it| it.location.into()).collect())
    }

    /// The names of the folders directly in `folder`.
    pub(crate) async fn folders(&self, folder: &str) -> Result<Vec<String>> {
        if let Some(path) = self.directory.as_ref().map(|root| root.join(folder)) {
            return self.list_directory(folder, || directory::folders(path)).await.map(shuffled);
        }
        let folders = self.list_one_level(folder).await?.common_prefixes;
        Ok(folders.iter().filter_map(|path| path.filename().map(String::from)).collect())
    }

    /// The folders directly in `folder` whose names are numbers, in order.
    pub(crate) async fn numbered_folders(&self, folder: &str, radix: u32) -> Result<Vec<u32>> {
        let folders = self.folders(folder).await?;
        let mut numbers = Vec::from_iter(folders.iter().filter_map(|it| u32::from_str_radix(it, radix).ok()));
        numbers.sort_unstable();
        Ok(numbers)
    }

    async fn list_one_level(&self, folder: &str) -> Result<ListResult> {
        let path = Path::from(folder);
        let list = self.call(|objects| async move { objects.list_with_delimiter(Some(&path)).await });
        let mut listed = self.list_bucket(folder, list).await?;
        (listed.objects, listed.common_prefixes) =
            (shuffled(listed.objects), shuffled(listed.common_prefixes));
        Ok(listed)
    }

    /// A bucket lists a folder that it lacks as empty, so "not found" is a failure like any other.
    async fn list_bucket<T>(
        &self,
        folder: &str,
        list: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        self.traffic.lock().listings += 1;
        self.timed(folder, list).await?.map_err(|source| Error::Unreadable { source })
    }

    async fn list_directory<T: Send + 'static>(
        &self,
        folder: &str,
        list: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        self.traffic.lock().listings += 1;
        self.timed(folder, self.call(|_| compute(list))).await?.map_err(Error::unreadable)
    }
}

fn shuffled<T>(mut listed: Vec<T>) -> Vec<T> {
    listed.shuffle(&mut rand::rng());
    listed
}
