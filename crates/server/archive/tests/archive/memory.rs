//! A bucket in memory, which lists in a new order each time, and can be made to fail.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use futures::FutureExt;
use futures::stream::{self, BoxStream, StreamExt};
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, memory::InMemory, path::Path,
};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tollgate_archive::Store;

pub fn in_memory() -> Store {
    Store::new(Arc::new(Faulty::default()))
}

#[derive(Debug, Default)]
pub struct Faulty {
    pub objects: InMemory,
    pub rotten: Mutex<BTreeSet<String>>,
    pub is_down: AtomicBool,
    pub lists_late: bool,
}

fn refuse_if(is_refused: bool) -> Result<()> {
    if is_refused { Err(object_store::Error::Generic { store: "S3", source: "503".into() }) } else { Ok(()) }
}

impl std::fmt::Display for Faulty {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.objects.fmt(formatter)
    }
}

#[async_trait]
impl ObjectStore for Faulty {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.objects
            .put_opts(path, payload, options)
            .await
            .inspect(|_| _ = self.rotten.lock().remove(path.as_ref()))
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        refuse_if(self.is_down.load(Relaxed) || self.rotten.lock().contains(path.as_ref()))?;
        self.objects.get_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        if self.lists_late {
            return stream::empty().boxed();
        }
        let shuffle = |mut all: Vec<_>| {
            all.shuffle(&mut rand::rng());
            stream::iter(all)
        };
        self.objects.list(prefix).collect().map(shuffle).flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        refuse_if(self.is_down.load(Relaxed))?;
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}
