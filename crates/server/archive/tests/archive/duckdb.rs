//! DuckDB reads the files as they are, with the SQL that `docs/archive.md` gives.

use std::process::Command;

use tollgate_archive::*;
use tollgate_payment::{Amount, Draft, Ledger, Output, SecretKey};
use tollgate_topology::IdRange;

use crate::support::*;

const SCRIPT: &str = "
import duckdb, sys
duckdb.execute(sys.argv[1])
for query in sys.argv[2:]:
    for row in duckdb.sql(query).fetchall():
        print(*row)

# The hash chain, written from the document alone.
import hashlib, struct
digest = lambda *parts: hashlib.sha256(b''.join(parts)).digest()
chain = digest(b'tollgate archive 1', bytes([7] * 16), struct.pack('<IIIQ', 0, 0, 2**32 - 1, 0))
rows = duckdb.sql('SELECT unhex(id), serial, epoch_us(timestamp), signed FROM payments ORDER BY serial')
for id, serial, timestamp, signed in rows.fetchall():
    chain = digest(chain, bytes([0]), id, struct.pack('<QQ', serial, timestamp), signed)
print(chain.hex())
";

#[tokio::test]
async fn duckdb_says_who_paid_whom_how_much() {
    let python = &*DUCKDB_PYTHON;
    let [issuer, alice, bob] = [1, 2, 3].map(|seed| SecretKey::from_seed(&[seed; 32]));
    let ledger = Ledger { id: LEDGER, issuer: issuer.public() };
    let to = |key: &SecretKey, amount| Output::new(key.public(), Amount::new(amount).unwrap());
    let mint = Draft::mint(0, vec![to(&alice, u64::MAX - 5), to(&alice, 5)]).seal().unwrap();
    let euro = "EUR".parse().unwrap();
    let pay = Draft::repeatable_transfer(
        vec![mint.spend(0), mint.spend(1).of(euro)],
        vec![to(&bob, 30), to(&alice, u64::MAX - 35), to(&bob, 5).of(euro)],
    );
    let pay =
        Draft { reference: b"invoice 7".into(), ..pay }.seal().unwrap().sign(&ledger, &[&alice]).unwrap();
    let mint = mint.sign(&ledger, &[&issuer]).unwrap();

    // Enough mints for several row groups, then the transfer, and a segment with no rows.
    let record = |serial| {
        let signed = if serial <= 5000 { &mint } else { &pay };
        Record::Payment(Accepted {
            id: signed.id(),
            serial,
            timestamp: serial,
            signed: signed.bytes().clone(),
        })
    };
    let site = TestArchive::directory().await;
    let archive = site.open().await;
    let end = upload(&archive, origin(), &(1..=5001).map(record).collect::<Vec<_>>(), 0).await;
    upload(&archive, end, &[Record::Split(Split { at: HALF, watermark: 0 })], 0).await;
    let row = AcceptedId { id: id(1, 1, EXPIRY), serial: 9, outputs: 2 };
    archive.seal(IdRange::ALL, EXPIRY - PERIOD..EXPIRY + PERIOD, vec![row]).await.unwrap();

    let document = include_str!("../../../../../docs/archive.md");
    let views = document.split("```sql").nth(1).unwrap().split("```").next().unwrap();
    let printed = run(Command::new(python).current_dir(&site.root).args(["-c", SCRIPT, views]).args([
        "SELECT count(*) FROM payments",
        "SELECT lower(hex(signed)), epoch_us(timestamp) FROM payments WHERE serial = 5001",
        "SELECT payer, owner, amount || asset FROM outputs JOIN (SELECT DISTINCT id, owner AS payer FROM inputs) USING (id)
         ORDER BY amount",
        "SELECT string_agg(n || asset, ' ' ORDER BY n), (SELECT count(*) FROM outputs WHERE asset = '') FROM inputs",
        "SELECT lower(hex(id)), serial, outputs FROM 'epochs/000000/ids/*/*/*.parquet'",
    ]));
    let (alice, bob, change) = (alice.public(), bob.public(), u64::MAX - 35);
    let signed = hex::encode(pay.bytes());
    let transfers = format!("{alice} {bob} 5EUR\n{alice} {bob} 30\n{alice} {alice} {change}");
    let hash = hex::encode(end.hash);
    assert_eq!(printed, format!("5001\n{signed} 5001\n{transfers}\n0 1EUR 10002\n{} 9 2\n{hash}\n", row.id));
}
