# Takes about 12 s.
"""balances.md: the index takes a PostgreSQL URL, and checks the server's certificate. It is given `sslmode=verify-full`, and then
PostgreSQL's other form, `host=... password=...`. Refusing the second is right. The control gives the URL with `sslmode=require`."""

from labs.services import *

c, pg, faults = Cluster().init().start(), Postgres(), []
sp.run(
    "openssl req -x509 -newkey rsa:2048 -nodes -days 1 -subj /CN=authority -keyout ca.key -out ca.pem && "
    "openssl req -x509 -newkey rsa:2048 -nodes -days 1 -subj /CN=localhost -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE "
    f"-CA ca.pem -CAkey ca.key -keyout {pg.dir}/server.key -out {pg.dir}/server.crt && chown 65534 {pg.dir}/server.* && "
    f"echo ssl=on >> {pg.dir}/postgresql.conf",
    shell=True,
    check=True,
    capture_output=True,
)
pg.start()
url = "postgres://postgres@localhost:5432/postgres?sslmode=" + ("require" if CONTROL else "verify-full")
need(
    lambda: (
        not sp.run(
            [PG + "/psql", url, "-c", "select 1"], env={"PGSSLROOTCERT": "ca.pem"}, capture_output=True
        ).returncode
    ),
    0,
    "login by psql",
)


def serves(index):
    index.start(wait=False, env={"SSL_CERT_FILE": DIR + "/ca.pem"})
    until(lambda: index.p.poll() is not None or call(index.port, "/readyz")[0] == 200, 30)
    is_ready = call(index.port, "/readyz")[0] == 200
    index.kill()
    return is_ready


if not serves(index := Server(url)):
    faults.append("psql takes the URL, and the index says: " + index.log().strip()[-200:])
if not CONTROL and serves(Server("host=localhost user=postgres password=dummy dbname=postgres", port=11500)):
    faults += [
        f"the index is ready, on an SQLite file named {it!r}" for it in glob.glob("*password=dummy*postgres")
    ]
for it in faults:
    say(it)
verdict(faults, "the index misreads PostgreSQL's usual settings")
