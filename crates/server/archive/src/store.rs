//! The object store, behind the few calls that the archive needs. Each has a time limit.

mod latency;
mod listings;

use std::task::{Context, Poll};
use std::{borrow::Cow, fs::File, ops::Range, path::PathBuf, pin::Pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture};
use object_store::{
    Attribute, GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutOptions, aws::AmazonS3Builder,
    local::LocalFileSystem, memory::InMemory, path::Path,
};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tollgate_archive_rules::names;

pub(crate) use self::listings::Listed;
use crate::connections::{Connections, on_new_connections};
use crate::directory_writes::Target;
use crate::error::with_causes;
use crate::host_names::{Resolve, ask_the_system};
use crate::short_calls::ShortCalls;
use crate::{Error, Result, Tails, Traffic, archive::compute, cache::Cache, directory, exports, s3};

/// The largest upload then gets through a link of 20 kB/s.
const MAX_DOUBLINGS: u32 = 5;
/// Enough to remember the time limits of about a thousand slow files.
const DOUBLINGS_BYTES: usize = 512 << 10;

/// A call to a mount that hangs keeps its thread, whatever the time limit. Without a bound such calls would take all 512
/// threads of the runtime, and with them the other stores and the decoding of spools.
const DIRECTORY_CALLS_AT_ONCE: usize = 48;
/// Well above what a healthy store needs, and short enough that a dead connection costs little.
pub(crate) const SECOND_REQUEST_AFTER: Duration = Duration::from_millis(200);

/// The metadata that holds an object's label, which says who created it in this store.
const LABEL: Attribute = Attribute::Metadata(Cow::Borrowed("writer"));

#[derive(Debug, Clone)]
enum Objects {
    Fixed(Arc<dyn ObjectStore>),
    Remote(Arc<Connections>),
}

impl Objects {
    fn client(&self) -> Arc<dyn ObjectStore> {
        match self {
            Self::Fixed(objects) => objects.clone(),
            Self::Remote(connections) => connections.client(),
        }
    }
}

/// Where an archive lives. Cloning it is cheap.
#[derive(Debug, Clone)]
pub struct Store {
    objects: Objects,
    limit: Duration,
    delay: Duration,
    pub(crate) directory: Option<PathBuf>,
    /// See [`Target::holds_archive`].
    holds_archive: bool,
    /// Set for a directory, each of whose calls takes a blocking thread.
    threads: Option<Arc<Semaphore>>,
    short_calls: Arc<ShortCalls>,
    pub(crate) discards_tables: bool,
    /// The files that [`Self::unless_rotten`] may call damaged.
    suspects_rot: fn(&str) -> bool,
    /// By file and by folder, how often the time limit for moving a whole file has been doubled.
    doublings: Arc<Cache<u32>>,
    traffic: Arc<Mutex<Traffic>>,
    latency: Arc<latency::Latency>,
}

impl Store {
    /// Any store that honours create-only puts, and whose listings show every finished put.
    pub fn new(objects: Arc<dyn ObjectStore>) -> Self {
        Self::of(Objects::Fixed(objects))
    }

    fn of(objects: Objects) -> Self {
        let (limit, doublings) = (Duration::from_secs(30), Arc::new(Cache::new(DOUBLINGS_BYTES)));
        Self {
            objects,
            limit,
            delay: Duration::ZERO,
            directory: None,
            holds_archive: false,
            threads: None,
            short_calls: Arc::default(),
            discards_tables: false,
            suspects_rot: |name| names::is_permanent(name) || names::is_scrub(name),
            doublings,
            traffic: Arc::default(),
            latency: Arc::default(),
        }
    }

    /// For measurements only. It reports every Parquet file as stored and keeps none, so all payments are lost. The
    /// few other objects stay in this process's memory.
    pub fn discarding() -> Self {
        Self { discards_tables: true, ..Self::new(Arc::new(InMemory::new())) }
    }

    /// A directory, which must exist. A file and its name are synced before a write returns.
    pub fn directory(path: &std::path::Path) -> Result<Self> {
        if path.try_exists().is_ok_and(|exists| !exists) {
            return Err(Error::missing(&path.display().to_string()));
        }
        // It is resolved once, so that every call goes to the same place even if a link is changed.
        let path = path.canonicalize().map_err(Error::unreadable)?;
        let files = LocalFileSystem::new_with_prefix(&path).map_err(|source| Error::Unreadable { source })?;
        let threads = Some(Arc::new(Semaphore::new(DIRECTORY_CALLS_AT_ONCE)));
        Ok(Self { directory: Some(path), threads, ..Self::new(Arc::new(files.with_fsync(true))) })
    }

    /// `s3://bucket/prefix`, configured by the usual `AWS_*` variables and then by `options`, whose keys are
    /// `object_store`'s: `endpoint`, `region`, `access_key_id`, `secret_access_key`, `allow_http`...
    pub fn s3<'a>(url: &str, options: impl IntoIterator<Item = (&'a str, &'a str)>) -> Result<Self> {
        Self::s3_with_resolver(url, options, ask_the_system)
    }

    fn s3_with_resolver<'a>(
        url: &str,
        options: impl IntoIterator<Item = (&'a str, &'a str)>,
        resolve: Resolve,
    ) -> Result<Self> {
        let connections = s3::connect(AmazonS3Builder::from_env(), url, options, resolve)?;
        Ok(Self::of(Objects::Remote(Arc::new(connections))))
    }

    /// How long one request may take before it fails as [`Error::Slow`]. The default is 30 s.
    pub fn with_time_limit(self, limit: Duration) -> Self {
        Self { limit, ..self }
    }

    /// For measurements: every call first waits this long, as if the store were far away.
    pub fn with_delay(self, delay: Duration) -> Self {
        Self { delay, ..self }
    }

    /// For a command whose user may delete what it calls damaged. Only wrong bytes are damage then, and never a failed read.
    pub fn with_only_proved_damage(self) -> Self {
        Self { suspects_rot: |_| false, ..self }
    }

    /// For a caller that only replaces a damaged file with a copy.
    pub(crate) fn suspecting_any_file(self) -> Self {
        Self { suspects_rot: |_| true, ..self }
    }

    /// For a caller that has read its manifest.
    pub(crate) fn holding_archive(self) -> Self {
        Self { holds_archive: true, ..self }
    }

    pub fn traffic(&self) -> Traffic {
        *self.traffic.lock()
    }

    pub(crate) fn is_directory(&self) -> bool {
        self.directory.is_some()
    }

    /// Returns false if the name is taken.
    pub(crate) async fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        self.create_labelled(name, bytes, None).await
    }

    /// Like [`Self::create`]. A store may drop the label, and a directory always does.
    pub(crate) async fn create_labelled(
        &self,
        name: &str,
        bytes: Bytes,
        label: Option<&str>,
    ) -> Result<bool> {
        if self.discards_tables && name.ends_with(".parquet") {
            return Ok(true);
        }
        self.count_write(&bytes);
        let attributes = label.map(|label| (LABEL, label.to_owned())).into_iter().collect();
        let is_created = self.put(name, bytes, PutOptions { attributes, ..PutMode::Create.into() }).await?;
        if !is_created {
            self.sync_name(name).await?;
        }
        Ok(is_created)
    }

    fn count_write(&self, bytes: &[u8]) {
        *self.traffic.lock() +=
            Traffic { writes: 1, written_bytes: bytes.len() as u64, ..Traffic::default() };
    }

    /// A request can hang on a connection that has broken silently, while the store works. So a second one is made after
    /// `patience`, and is replaced whenever it is as late itself. The first is kept, since the store may just be slow. Over HTTP, a third
    /// is made like the second but on a [new connection](crate::connections), since all idle ones may have broken.
    ///
    /// The request must be harmless if it is repeated, or takes effect late. A directory gets no second one, which would wait for
    /// the same mount and keep another thread.
    pub(crate) async fn with_second_request<T, F>(
        &self,
        patience: Duration,
        request: impl Fn() -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        if self.is_directory() {
            return request().await;
        }
        let third = async {
            let Objects::Remote(connections) = &self.objects else { return std::future::pending().await };
            let client = connections.client();
            let answer = on_new_connections(repeat_while_late(patience, &request)).await;
            connections.replace(client);
            answer
        };
        tokio::select! {
            biased;
            outcome = request() => outcome,
            answer = repeat_while_late(patience, &request) => Ok(answer),
            answer = third => Ok(answer),
        }
    }

    /// Makes the directory entry of a file that another process wrote durable. That process may have died just before
    /// doing so.
    pub(crate) async fn sync_name(&self, name: &str) -> Result<()> {
        let Some(root) = &self.directory else { return Ok(()) };
        let folders: Vec<_> =
            std::path::Path::new(name).ancestors().skip(1).map(|up| root.join(up)).collect();
        let sync = compute(move || folders.iter().try_for_each(|folder| File::open(folder)?.sync_all()));
        self.timed(name, self.call(|_| sync)).await?.map_err(Error::unwritable)
    }

    pub(crate) async fn replace(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.count_write(&bytes);
        self.put(name, bytes, PutMode::Overwrite.into()).await.map(drop)
    }

    async fn put(&self, name: &str, bytes: Bytes, options: PutOptions) -> Result<bool> {
        let create = options.mode == PutMode::Create;
        let path = Path::from(name);
        if let Some(root) = self.directory.clone() {
            let target = Target { root, holds_archive: self.holds_archive };
            let write = compute(move || match create {
                true => target.create(path.as_ref(), &bytes),
                false => target.replace(path.as_ref(), &bytes).map(|()| true),
            });
            return self.timed_transfer(name, self.call(|_| write)).await?.map_err(Error::unwritable);
        }
        let put = self.call(|objects| async move { objects.put_opts(&path, bytes.into(), options).await });
        match self.timed_transfer(name, put).await? {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) if create => Ok(false),
            Err(source) => Err(Error::Unwritable { source }),
        }
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        self.unless_rotten(name, || self.get_once(name)).await
    }

    /// Returns fewer bytes if the object ends within the range.
    pub(crate) async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        Ok(self.get_labelled_range(name, range).await?.map(|(bytes, _)| bytes))
    }

    /// Like [`Self::get_range`], with the object's label.
    pub(crate) async fn get_labelled_range(
        &self,
        name: &str,
        range: Range<u64>,
    ) -> Result<Option<(Bytes, Option<String>)>> {
        self.unless_rotten(name, || self.get_range_once(name, range.clone())).await
    }

    /// A store with checksums of its own returns no damaged bytes. It fails each read of that file just as in an outage:
    /// MinIO with 503, and a file system with EIO. So a file is damaged if it fails both before and after its folder is listed.
    async fn unless_rotten<T, F>(&self, name: &str, read: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let outcome = read().await;
        // An overloaded store can fool this, so it is only for files that can be replaced without loss.
        let is_replaceable = (self.suspects_rot)(name);
        let is_suspect = matches!(outcome, Err(Error::Unreadable { .. })) && is_replaceable;
        if !is_suspect || self.folders(folder_of(name)).await.is_err() {
            return outcome;
        }
        read().await.map_err(|error| match error {
            Error::Unreadable { source } => {
                Error::damaged(name, format!("the store works, but cannot read it: {}", with_causes(&source)))
            }
            error => error,
        })
    }

    async fn get_once(&self, name: &str) -> Result<Option<Bytes>> {
        let path = Path::from(name);
        let get = self.call(|objects| async move { objects.get(&path).await?.bytes().await });
        self.traffic.lock().reads += 1;
        let file = found(self.timed_transfer(name, get).await?)?;
        Ok(file.inspect(|bytes| self.traffic.lock().read_bytes += bytes.len() as u64))
    }

    async fn get_range_once(&self, name: &str, range: Range<u64>) -> Result<Option<(Bytes, Option<String>)>> {
        self.traffic.lock().reads += 1;
        let part = match self.directory.as_ref().map(|root| root.join(name)) {
            Some(path) => {
                let read = self.read_briefly(name, move || directory::read_range(&path, range));
                read.await?.map(|bytes| (bytes, None))
            }
            None => self.get_range_of_object(name, range).await?,
        };
        Ok(part.inspect(|(bytes, _)| self.traffic.lock().read_bytes += bytes.len() as u64))
    }

    async fn get_range_of_object(
        &self,
        name: &str,
        range: Range<u64>,
    ) -> Result<Option<(Bytes, Option<String>)>> {
        let (path, start) = (Path::from(name), range.start);
        let same_path = path.clone();
        let get = |objects: Arc<dyn ObjectStore>| async move {
            let part = objects.get_opts(&path, GetOptions::new().with_range(Some(range))).await?;
            let label = part.attributes.get(&LABEL).map(|label| label.to_string());
            Ok((part.bytes().await?, label))
        };
        let result = self.read(name, get).await;
        // Stores refuse a range that starts past the end in the same way as they report an outage.
        if let Err(Error::Unreadable { .. }) = result
            && let Ok(Some(object)) =
                self.read(name, |objects| async move { objects.head(&same_path).await }).await
            && object.size <= start
        {
            return Err(Error::damaged(name, "it is cut short"));
        }
        result
    }

    /// Tells an object from a copy of it, without reading it: a file's tag has its inode, and a copy in S3 has a later time.
    pub(crate) async fn stamp(&self, name: &str) -> Result<Option<String>> {
        let path = Path::from(name);
        self.traffic.lock().reads += 1;
        let object = self.read(name, |objects| async move { objects.head(&path).await }).await?;
        Ok(object.map(|it| format!("{} {}", it.e_tag.unwrap_or_default(), it.last_modified.timestamp())))
    }

    /// Like [`Self::stamp`], but cheaper in a directory. It is in no fixed form, so it must not be stored.
    pub(crate) async fn quick_stamp(&self, name: &str) -> Result<Option<String>> {
        let Some(path) = self.directory.as_ref().map(|root| root.join(name)) else {
            return self.stamp(name).await;
        };
        self.traffic.lock().reads += 1;
        self.read_briefly(name, move || directory::stamp(&path)).await
    }

    async fn read_briefly<T: Send + 'static>(
        &self,
        name: &str,
        read: impl FnOnce() -> std::io::Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        match self.timed(name, self.call(|_| self.short_calls.clone().run(read))).await? {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
            outcome => outcome.map(Some).map_err(Error::unreadable),
        }
    }

    /// Deletes as many of the objects as it can. One that is gone already is no error.
    pub(crate) async fn delete(&self, folder: &str, names: &[String]) -> Result<()> {
        let paths = Vec::from_iter(names.iter().map(|name| Ok(Path::from(format!("{folder}/{name}")))));
        let delete = self.call(|objects| async move {
            objects.delete_stream(futures::stream::iter(paths).boxed()).collect::<Vec<_>>().await
        });
        self.timed(folder, delete).await?.into_iter().try_for_each(|deleted| match deleted {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(source) => Err(Error::Unwritable { source }),
        })
    }

    async fn read<T, F>(&self, name: &str, call: impl FnOnce(Arc<dyn ObjectStore>) -> F) -> Result<Option<T>>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        found(self.timed(name, self.call(call)).await?)
    }

    /// A directory's call counts against its bound until it has really ended, even if the caller has given up.
    async fn call<F>(&self, call: impl FnOnce(Arc<dyn ObjectStore>) -> F) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        if !self.delay.is_zero() {
            sleep(self.delay).await;
        }
        let call = call(self.objects.client());
        let Some(threads) = self.threads.clone() else { return call.await };
        let thread = threads.acquire_owned().await.expect("it is never closed");
        RunsToItsEnd(Some(Box::pin(async move { (call.await, thread).0 }))).await
    }

    /// A segment's size is fixed before its upload. So on a slow link its time limit has to grow, or it would fail for
    /// ever. Each file has a limit of its own, since the success of a small one says nothing about a large one.
    /// It starts from what the last file of its folder needed, so that a backlog does not time out segment by segment.
    async fn timed_transfer<T>(&self, name: &str, call: impl Future<Output = T>) -> Result<T> {
        if !name.ends_with(".parquet") && !Tails::is_file(name) {
            return self.timed(name, call).await;
        }
        let (file, folder) = (exports::without_random_part(name), folder_of(name));
        let [own, last] = [file, folder].map(|key| self.doublings.get(key).map_or(0, |it| *it));
        let (doublings, began) = (own.max(last), Instant::now());
        let result = within(self.limit * (1 << doublings), name, call).await;
        let needed = (0..doublings).find(|it| began.elapsed() < self.limit * (1 << it)).unwrap_or(doublings);
        if result.is_err() {
            self.doublings.insert(file, Arc::new(MAX_DOUBLINGS.min(doublings + 1)), 0);
        } else if needed != last {
            self.doublings.insert(folder, Arc::new(needed), 0);
        }
        result
    }

    async fn timed<T>(&self, name: &str, call: impl Future<Output = T>) -> Result<T> {
        let began = Instant::now();
        within(self.limit, name, call).await.inspect(|_| self.latency.note(began.elapsed()))
    }

    /// The longest that a small call has lately taken.
    pub(crate) fn latency(&self) -> Duration {
        self.latency.lately()
    }
}

/// A call that goes on in a task of its own if its caller gives up.
struct RunsToItsEnd<T: Send + 'static>(Option<BoxFuture<'static, T>>);

impl<T: Send> Future for RunsToItsEnd<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let mut call = self.0.take().expect("it is not polled after its end");
        let polled = call.as_mut().poll(context);
        self.0 = polled.is_pending().then_some(call);
        polled
    }
}

impl<T: Send> Drop for RunsToItsEnd<T> {
    fn drop(&mut self) {
        if let (Some(call), Ok(runtime)) = (self.0.take(), tokio::runtime::Handle::try_current()) {
            runtime.spawn(call);
        }
    }
}

/// Makes a request once the first is late, and replaces it until one succeeds.
async fn repeat_while_late<T, F: Future<Output = Result<T>>>(
    patience: Duration,
    request: &impl Fn() -> F,
) -> T {
    let mut due = Instant::now() + patience;
    loop {
        sleep_until(due).await;
        due = Instant::now() + patience;
        // Most requests are never repeated, so their callers' futures need no room for this.
        if let Ok(Ok(answer)) = timeout_at(due, Box::pin(request())).await {
            return answer;
        }
    }
}

fn folder_of(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(folder, _)| folder)
}

async fn within<T>(limit: Duration, name: &str, call: impl Future<Output = T>) -> Result<T> {
    tokio::time::timeout(limit, call).await.map_err(|_| Error::Slow { name: name.into(), limit })
}

fn found<T>(result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(source) => Err(Error::Unreadable { source }),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use futures::future::join_all;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::time::timeout;

    use super::*;

    const LIMIT: Duration = Duration::from_secs(30);

    fn slow_store() -> (Arc<ThrottledStore<InMemory>>, Store) {
        let link = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
        (link.clone(), Store::new(link).with_time_limit(LIMIT))
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_upload_gets_through_a_slow_link_amid_small_ones() {
        let (link, store) = slow_store();
        let upload = async |name: &str, time| {
            link.config_mut(|config| config.wait_put_per_call = time);
            store.create(name, "rows".into()).await.is_ok()
        };
        let mut outcomes = Vec::new();
        for small in 0..4 {
            outcomes.push(upload("large.parquet", 5 * LIMIT).await);
            assert!(upload(&format!("{small}.parquet"), LIMIT / 2).await);
        }
        assert_eq!(outcomes, [false, false, false, true]);
        assert!(
            !upload("hung.parquet", 2 * LIMIT + LIMIT / 2).await,
            "another file starts from the usual limit"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_first_segment_of_a_backlog_times_out() {
        let (link, store) = slow_store();
        link.config_mut(|config| config.wait_put_per_call = 3 * LIMIT);
        let mut outcomes = Vec::new();
        for segment in [0, 0, 0, 1, 2] {
            outcomes.push(store.create(&format!("stream/{segment}.parquet"), "rows".into()).await.is_ok());
        }
        assert_eq!(outcomes, [false, false, true, true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_file_of_coins_gets_through_a_slow_link_although_each_try_has_a_new_name() {
        let (link, store) = slow_store();
        link.config_mut(|config| config.wait_put_per_call = 3 * LIMIT);
        let (stamp, mut outcomes) =
            (exports::Stamp { epoch: 0, time: 1, stage: exports::Stage::Export }, Vec::new());
        for _ in 0..3 {
            let file = exports::Encoded::coins(tollgate_payment::LedgerId([0; 16]), stamp, &[]);
            outcomes.push(store.replace(file.name(), "rows".into()).await.is_ok());
        }
        assert_eq!(outcomes, [false, false, true]);
    }

    /// A leader must read back a segment that is already there, as after an upload that ended just too late.
    #[tokio::test(start_paused = true)]
    async fn a_large_file_can_be_read_through_a_slow_link() {
        let (link, store) = slow_store();
        store.create("large.parquet", "rows".into()).await.unwrap();
        link.config_mut(|config| config.wait_get_per_call = 3 * LIMIT);
        let mut outcomes = Vec::new();
        for _ in 0..3 {
            assert!(!store.create("large.parquet", "rows".into()).await.unwrap());
            outcomes.push(store.get("large.parquet").await.is_ok());
        }
        assert_eq!(outcomes, [false, false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_time_limit_stops_growing() {
        let (link, store) = slow_store();
        link.config_mut(|config| config.wait_put_per_call = 33 * LIMIT);
        for _ in 0..10 {
            assert!(matches!(store.create("hung.parquet", "rows".into()).await, Err(Error::Slow { .. })));
        }
    }

    #[tokio::test]
    async fn a_backlog_drains_through_a_link_too_slow_for_the_first_time_limit() {
        let (store, mut stored) = (Store::discarding().with_time_limit(Duration::from_millis(10)), 0);
        for _attempt in 0..20 {
            let upload = tokio::time::sleep(5 * store.limit);
            stored += u32::from(store.timed_transfer("segment.parquet", upload).await.is_ok());
        }
        assert!(stored >= 8, "{stored} of 20 attempts succeeded");
    }

    fn s3_at(port: u16, resolve: Resolve) -> Store {
        let endpoint = format!("http://localhost:{port}");
        let options = [("endpoint", &*endpoint), ("allow_http", "true"), ("skip_signature", "true")];
        Store::s3_with_resolver("s3://bucket/ledger", options, resolve).unwrap()
    }

    /// The runtime has an eighth of a node's threads, so that the requests need not hang for long.
    #[test]
    fn requests_that_wait_for_a_silent_name_server_leave_threads_for_a_directory() {
        static IS_SILENT: AtomicBool = AtomicBool::new(true);
        let resolve: Resolve = |host| {
            while IS_SILENT.load(Relaxed) {
                std::thread::sleep(Duration::from_millis(50));
            }
            ask_the_system(host)
        };
        let folder = tempfile::tempdir().unwrap();
        let (store, directory) = (s3_at(1, resolve), Store::directory(folder.path()).unwrap());
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().max_blocking_threads(64).build().unwrap();
        let read = runtime.block_on(async {
            let reads = join_all(
                (0..16).map(|_| store.with_second_request(SECOND_REQUEST_AFTER, || store.get("file"))),
            );
            _ = timeout(Duration::from_secs(2), reads).await;
            directory.get("file").await
        });
        IS_SILENT.store(false, Relaxed);
        assert!(matches!(read, Ok(None)), "{read:?}");
    }
}
