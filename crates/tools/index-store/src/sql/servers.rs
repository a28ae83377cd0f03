//! Reaching the PostgreSQL server that a URL means, and noticing that it has stopped.
//!
//! A statement may rightly take hours, and a frozen server's kernel still answers TCP. So no fixed limit will do. While a
//! statement waits, a new connection asks whether the server is still working on it. A server that refuses to say is alive, so the
//! statement goes on.

use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};
use tokio_postgres::{Client, Config, SimpleQueryMessage};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::Misfit;

/// For each address of a host, and for the whole host with its login.
const ADDRESS_WITHIN: Duration = Duration::from_secs(2);
const HOST_WITHIN: Duration = Duration::from_secs(6);
const DOUBT_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Servers {
    /// One for each host.
    configs: Vec<Config>,
    /// Which of them is tried first.
    first: AtomicUsize,
    /// The server of the newest session, unless it has fallen silent since.
    in_use: Mutex<Option<ServerId>>,
    tls: MakeRustlsConnect,
    sessions_last: OnceCell<()>,
}

pub(super) struct Session {
    pub client: Client,
    /// The server's process for it.
    backend: u32,
    server: ServerId,
    socket: AbortHandle,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct ServerId {
    /// Which of the URL's hosts it is at.
    host: usize,
    /// When it started, in Unix seconds. Another may take over its address.
    started_s: u32,
}

impl Drop for Session {
    fn drop(&mut self) {
        self.socket.abort();
    }
}

impl Servers {
    pub fn new(url: &str) -> Result<Self> {
        let config: Config = url.parse().context("a database is a postgres:// URL or a file")?;
        let _already_installed = Arc::unwrap_or_clone(tollgate_pki::provider()).install_default();
        let (tls, _unreadable) = MakeRustlsConnect::with_native_certs()
            .map_err(|errors| anyhow!("cannot read the system's certificates: {errors:?}"))?;
        Ok(Self {
            configs: by_host(&config),
            first: AtomicUsize::new(0),
            in_use: Mutex::default(),
            tls,
            sessions_last: OnceCell::new(),
        })
    }

    /// A session that `writes` passes over standbys, and so does any other if the URL names several hosts.
    pub async fn connect(&self, writes: bool) -> Result<Session> {
        let session = self.connect_to_any(writes).await?;
        self.sessions_last.get_or_try_init(|| self.refuse_pooler(&session)).await?;
        Ok(session)
    }

    /// Whether an idle session may be used again. One at a server that has been left may work, and yet lack all that is written since.
    pub fn is_current(&self, session: &Session) -> bool {
        !session.client.is_closed() && *self.in_use.lock() == Some(session.server)
    }

    /// Waits for `work` for as long as the server is at it.
    pub async fn watch<T>(
        &self,
        session: &Session,
        work: impl Future<Output = Result<T, tokio_postgres::Error>>,
    ) -> Result<T> {
        let (mut work, mut was_doubted) = (pin!(work), false);
        loop {
            let check = async {
                sleep(DOUBT_AFTER).await;
                Box::pin(self.check_busy(session)).await
            };
            tokio::select! {
                biased;
                done = &mut work => return Ok(done?),
                // One look may fall between two statements.
                busy = check => if std::mem::replace(&mut was_doubted, busy.is_err()) {
                    busy.context("it does not answer")?;
                },
            }
        }
    }

    async fn check_busy(&self, session: &Session) -> Result<()> {
        match self.inspect(session).await {
            Ok(true) => Ok(()),
            Ok(false) => Err(anyhow!("the server is not working on the statement")),
            Err(error) if is_refusal(&error) => Ok(()),
            Err(error) => {
                self.in_use.lock().take_if(|it| *it == session.server);
                self.pass_over(session.server.host);
                Err(error)
            }
        }
    }

    /// Whether the session's backend may be at work. Only its own host is asked, since another's refusal would say nothing.
    async fn inspect(&self, session: &Session) -> Result<bool> {
        let other = timeout(HOST_WITHIN, self.connect_to(session.server.host, false))
            .await
            .context("cannot connect")??;
        // A role to which the login has switched may not see the state of the login's sessions.
        let sql = format!(
            "SET LOCAL ROLE NONE; SELECT count(*) FROM pg_stat_activity WHERE pid = {} AND coalesce(state, '') NOT LIKE 'idle%'",
            session.backend
        );
        Ok(other.server == session.server && timeout(HOST_WITHIN, number(&other.client, &sql)).await?? > 0)
    }

    /// A pooler of transactions lends one backend to several sessions, which would lose their settings and statements.
    async fn refuse_pooler(&self, session: &Session) -> Result<()> {
        let other = self.connect_to_any(false).await?;
        ensure!(
            other.backend != session.backend && timeout(HOST_WITHIN, backend_of(&session.client)).await?? == session.backend,
            Misfit("its connections share sessions, as in PgBouncer's transaction mode; use pool_mode = session, or the server itself".into())
        );
        Ok(())
    }

    async fn connect_to_any(&self, writes: bool) -> Result<Session> {
        let (first, count, mut error) =
            (self.first.load(Relaxed), self.configs.len(), anyhow!("its URL names no host"));
        for number in (first..first + count).map(|it| it % count) {
            match timeout(HOST_WITHIN, self.connect_to(number, writes))
                .await
                .context("cannot connect")
                .flatten()
            {
                Ok(session) if self.first.load(Relaxed) == number => {
                    *self.in_use.lock() = Some(session.server);
                    return Ok(session);
                }
                // A frozen server that wakes ends the logins that were waiting for it.
                Ok(_) => error = anyhow!("the host was passed over meanwhile"),
                // A server that refuses a login is alive, and the next host may be the primary that it has replaced.
                Err(cause)
                    if is_refusal(&cause) && self.in_use.lock().is_some_and(|it| it.host == number) =>
                {
                    return Err(cause);
                }
                Err(cause) => error = cause,
            }
            // The caller may give up before the next host has answered.
            self.pass_over(number);
        }
        Err(error)
    }

    fn pass_over(&self, host: usize) {
        _ = self.first.compare_exchange(host, (host + 1) % self.configs.len(), Relaxed, Relaxed);
    }

    async fn connect_to(&self, number: usize, writes: bool) -> Result<Session> {
        let mut config = self.configs[number].clone();
        if writes || self.configs.len() > 1 {
            config.target_session_attrs(TargetSessionAttrs::ReadWrite);
        }
        let (client, socket) = config.connect(self.tls.clone()).await?;
        let mut session = Session {
            client,
            backend: 0,
            server: ServerId { host: number, started_s: 0 },
            socket: tokio::spawn(socket).abort_handle(),
        };
        (session.backend, session.server.started_s) =
            tokio::try_join!(backend_of(&session.client), start_of(&session.client))?;
        Ok(session)
    }
}

async fn backend_of(client: &Client) -> Result<u32> {
    number(client, "SELECT pg_backend_pid()").await
}

async fn start_of(client: &Client) -> Result<u32> {
    number(client, "SELECT extract(epoch FROM pg_postmaster_start_time())::bigint").await
}

/// Whether a running server has said no. Class 08 is also a pooler's word that it has lost the server, and 57P is a shutdown.
fn is_refusal(error: &anyhow::Error) -> bool {
    let code = error.downcast_ref().and_then(tokio_postgres::Error::code);
    code.is_some_and(|it| !["08", "57P"].iter().any(|class| it.code().starts_with(class)))
}

/// It prepares no statement, so it works through any pooler.
async fn number(client: &Client, sql: &str) -> Result<u32> {
    let read = |it: &SimpleQueryMessage| {
        if let SimpleQueryMessage::Row(row) = it { row.get(0)?.parse().ok() } else { None }
    };
    client.simple_query(sql).await?.iter().find_map(read).context("it gave no number")
}

/// The library tries the next host only if TCP fails, and would wait for ever for the login at a frozen one.
fn by_host(all: &Config) -> Vec<Config> {
    let hosts = Vec::from_iter(all.get_hosts().iter().flat_map(|host| match host {
        Host::Tcp(names) => Vec::from_iter(names.split(',').map(String::from)),
        Host::Unix(path) => vec![path.display().to_string()],
    }));
    let of_host = |number: usize| {
        let mut one = Config::new();
        one.application_name("tollgate index").keepalives_idle(Duration::from_secs(10));
        one.tcp_user_timeout(Duration::from_secs(30)).connect_timeout(ADDRESS_WITHIN);
        let is_here = |name: &String| name.starts_with('/') || name == "localhost";
        let address = all.get_hostaddrs().get(number).copied().or_else(|| hosts.get(number)?.parse().ok());
        let is_local = address.map_or(hosts.get(number).is_some_and(is_here), |it: IpAddr| it.is_loopback());
        // Whoever is on the way can say that the server has no TLS, and then read the webhooks' secrets.
        let mode = match all.get_ssl_mode() {
            SslMode::Prefer if !is_local => SslMode::Require,
            mode => mode,
        };
        one.ssl_mode(mode).ssl_negotiation(all.get_ssl_negotiation());
        one.channel_binding(all.get_channel_binding()).target_session_attrs(all.get_target_session_attrs());
        all.get_user().map(|it| one.user(it));
        all.get_password().map(|it| one.password(it));
        all.get_dbname().map(|it| one.dbname(it));
        all.get_options().map(|it| one.options(it));
        hosts.get(number).map(|it| one.host(it));
        all.get_hostaddrs().get(number).map(|it| one.hostaddr(*it));
        all.get_ports().get(number).or(all.get_ports().first()).map(|it| one.port(*it));
        one
    };
    (0..hosts.len().max(all.get_hostaddrs().len())).map(of_host).collect()
}

#[cfg(test)]
mod tests {
    use super::{SslMode::*, by_host};

    #[test]
    fn a_server_on_another_machine_needs_tls_unless_the_url_says_otherwise() {
        for (url, modes) in [
            ("postgres://db1,127.0.0.1,[::1],localhost/index", &[Require, Prefer, Prefer, Prefer][..]),
            ("postgres://192.0.2.1/index?sslmode=prefer", &[Require]),
            ("postgres://localhost/index?hostaddr=192.0.2.1", &[Require]),
            ("postgres://db1/index?sslmode=disable", &[Disable]),
            ("postgres:///index?host=/run/postgresql", &[Prefer]),
        ] {
            let configs = by_host(&url.parse().unwrap());
            assert_eq!(Vec::from_iter(configs.iter().map(|it| it.get_ssl_mode())), modes, "{url}");
        }
    }
}
