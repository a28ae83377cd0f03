//! Statements: the payments of a period, between an opening and a closing balance.

use axum::body::Body;
use axum::http::Version;
use axum::http::header::{CONNECTION, CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tollgate_api::{AnonymousConnection, ApiError};
use tollgate_export::show_time;
use tollgate_index_store::{Entry, Listed, Page, Position, Totals};
use tollgate_payment::{Address, Asset};
use utoipa::{IntoParams, ToSchema};

use super::caller::Caller;
use super::cursor::{Pages, restored};
use super::money::finish;
use super::replies::{Complete, Number, Payment};
use super::request::{MAX_LIMIT, Query, Time, known, page_size, period};
use super::waiting::WaitFor;
use super::{Failures, Reply, database_failed, unavailable};
use crate::now_us;

/// It begins with a byte order mark, without which Excel does not read UTF-8.
const CSV_HEADER: &str =
    "\u{feff}time,kind,payment,received,sent,change,covered,balance,reference,counterparties,asset\r\n";

#[derive(Clone, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StatementQuery {
    /// The asset's code, such as `EUR`. It is the founding asset unless given.
    #[param(value_type = Option<String>)]
    #[serde(default)]
    asset: Asset,
    /// The period begins at this time: a date, an RFC 3339 time or Unix microseconds.
    #[param(value_type = Option<String>)]
    from: Option<Time>,
    /// It ends just before this one. If that has yet to come, it ends at `complete_until`.
    #[param(value_type = Option<String>)]
    to: Option<Time>,
    /// 100 unless given, and at most 1,000. A page of large payments has fewer, so go by `next_cursor`. CSV has no pages.
    limit: Option<u32>,
    /// The last page's `next_cursor`.
    cursor: Option<String>,
    /// The ID of a payment that has been acked, or `now` for all of them.
    #[param(value_type = Option<String>)]
    wait_for: Option<WaitFor>,
    /// How long to wait: 10 unless given, and at most 60.
    timeout_s: Option<u64>,
}

/// `opening + received - sent + covered = closing`, for the whole period, on every page.
#[derive(Serialize, ToSchema)]
pub(super) struct Statement {
    /// Absent for the founding asset.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Asset::is_founding")]
    asset: Asset,
    #[schema(value_type = String)]
    owner: Address,
    from: String,
    to: String,
    opening: Number,
    received: Number,
    sent: Number,
    /// Zero, unless the owner spent coins whose parents the ledger then lost.
    covered: Number,
    closing: Number,
    /// Oldest first.
    payments: Vec<Payment>,
    /// Null on the last page.
    next_cursor: Option<String>,
    #[serde(flatten)]
    complete: Complete,
}

struct Sheet {
    asset: Asset,
    /// The period has the timestamps above the first, up to and including the second.
    period_us: (u64, u64),
    opening: Totals,
    closing: Totals,
    entries: Vec<Entry>,
    next_cursor: Option<String>,
    complete: Complete,
}

/// A statement, in pages
#[utoipa::path(get, path = "/v1/owners/{address}/statement", tag = "money", params(("address" = String, Path), StatementQuery),
    responses((status = 200, body = Statement, description = "Later pages keep the first one's period."), Failures))]
pub(super) async fn get_statement(
    mut caller: Caller,
    Query(query): Query<StatementQuery>,
) -> Reply<Statement> {
    let limit = page_size(query.limit)?;
    query.wait(&mut caller).await?;
    let Sheet { asset, period_us, opening, closing, entries, next_cursor, complete } =
        query.read(&caller, limit).await?;
    Ok(Json(Statement {
        asset,
        owner: Address(caller.owner),
        from: show_time(period_us.0 + 1),
        to: show_time(period_us.1 + 1),
        opening: opening.balance.into(),
        received: (closing.received - opening.received).into(),
        sent: (closing.sent - opening.sent).into(),
        covered: covered(&opening, &closing),
        closing: closing.balance.into(),
        payments: entries.iter().map(Payment::from).collect(),
        next_cursor,
        complete,
    }))
}

/// A whole statement, for a spreadsheet
///
/// The first row is `opening`, and the last is `closing`. An apostrophe precedes each reference, so that it stays text.
/// The last column is the asset, which is empty for the founding one.
#[utoipa::path(get, path = "/v1/owners/{address}/statement.csv", tag = "money", params(("address" = String, Path), StatementQuery),
    responses((status = 200, body = String, content_type = "text/csv", description = "In UTF-8, with a byte order mark.",
        headers(("Tollgate-Complete-Until" = String))), Failures))]
pub(super) async fn get_statement_csv(
    mut caller: Caller,
    version: Version,
    anonymous: Option<Extension<AnonymousConnection>>,
    Query(query): Query<StatementQuery>,
) -> Result<Response, ApiError> {
    if query.limit.is_some() || query.cursor.is_some() {
        return Err(ApiError::bad_request("CSV has no pages, so it takes no `limit` or `cursor`"));
    }
    query.wait(&mut caller).await?;
    let first = query.read(&caller, MAX_LIMIT).await?;
    let name =
        if query.asset.is_founding() { "statement".into() } else { format!("statement-{}", query.asset) };
    let headers = [
        (CONTENT_TYPE.as_str(), "text/csv; charset=utf-8".into()),
        (CONTENT_DISPOSITION.as_str(), format!("attachment; filename={name}.csv")),
        ("tollgate-complete-until", first.complete.complete_until.clone()),
    ];
    let mut before = first.opening;
    let head = [
        CSV_HEADER.into(),
        csv(vec![balance_row("opening", first.asset, first.period_us.0, &before)]),
        rows(&first, &mut before),
    ]
    .concat();
    let rest = LaterRows { query: StatementQuery { cursor: first.next_cursor, ..query }, before };
    // An error breaks the connection. In HTTP/1.0, which nginx speaks by default, only a length tells that from the end.
    let length = match version {
        Version::HTTP_10 => Some([(CONTENT_LENGTH, head.len() + rest.clone().length(&caller).await?)]),
        _ => None,
    };
    let rest = stream::try_unfold((caller, rest), async |(caller, mut rest)| {
        // A read takes one of the database's connections, and a body is polled only while its client takes data.
        let read =
            async move { Ok::<_, ApiError>(rest.next(&caller).await?.map(|rows| (rows, (caller, rest)))) };
        tokio::spawn(read).await.expect("reading a page does not panic")
    });
    let body = stream::iter([Ok(head)]).chain(rest).map(|it| it.map_err(|error| format!("{error:?}")));
    // A token's first request comes on an anonymous connection, which could be displaced amid a long download.
    let close = anonymous.inspect(|it| it.lift()).map(|_| [(CONNECTION, "close")]);
    Ok((headers, length, close, Body::from_stream(body)).into_response())
}

/// What is left of a statement's CSV. The cursor fixes its moment, so it is the same each time that it is read.
#[derive(Clone)]
struct LaterRows {
    query: StatementQuery,
    before: Totals,
}

impl LaterRows {
    async fn next(&mut self, caller: &Caller) -> Result<Option<Vec<u8>>, ApiError> {
        if self.query.cursor.is_none() {
            return Ok(None);
        }
        caller.judge().await?;
        let sheet = self.query.read(caller, MAX_LIMIT).await?;
        self.query.cursor.clone_from(&sheet.next_cursor);
        Ok(Some(rows(&sheet, &mut self.before)))
    }

    async fn length(mut self, caller: &Caller) -> Result<usize, ApiError> {
        let mut bytes = 0;
        while let Some(rows) = self.next(caller).await? {
            bytes += rows.len();
        }
        Ok(bytes)
    }
}

impl StatementQuery {
    /// A period that is over is never given in part.
    async fn wait(&self, caller: &mut Caller) -> Result<(), ApiError> {
        let (after_us, until_us) = period(self.from, self.to)?;
        if after_us > Some(now_us()) {
            return Err(ApiError::bad_request("that time has yet to come").at_field("from"));
        }
        caller.check_asset(self.asset).await?;
        let needed_us = if until_us < now_us() { until_us } else { after_us.unwrap_or(0) };
        let pages = self.pages(caller)?;
        let (epoch, time_us) = pages.needed();
        caller
            .wait(pages.wait_for(self.wait_for), (epoch, time_us.max(needed_us)), self.timeout_s)
            .await
            .map(drop)
    }

    /// A place is the end of the period, the last position, and the closing totals.
    fn pages(&self, caller: &Caller) -> Result<Pages<(u64, u64, u32, Totals)>, ApiError> {
        Pages::of(
            caller.account(self.asset),
            ("statement", period(self.from, self.to)?),
            self.cursor.as_deref(),
        )
    }

    async fn read(&self, caller: &Caller, limit: u32) -> Result<Sheet, ApiError> {
        let (after_us, until_us) = period(self.from, self.to)?;
        let pages = self.pages(caller)?;
        let mut snapshot = caller.snapshot(self.asset).await?;
        let (state, complete_us) = (snapshot.state, pages.time_in(&mut snapshot).await?);
        let after_us = known(after_us.unwrap_or(state.start_us), &state, "from")?;
        let place = pages.place();
        let until_us = known(place.map_or(until_us.min(complete_us), |it| it.0), &state, "to")?;
        if !(after_us..=complete_us).contains(&until_us) {
            return Err(unavailable("not_complete", "the index has just gone back"));
        }
        let after = place.map_or(Position::end_of(after_us), |(_, timestamp_us, prefix, _)| Position {
            timestamp_us,
            prefix,
        });
        let page = Page {
            within: (after, Position::end_of(until_us)),
            reference: None,
            is_newest_first: false,
            limit,
        };
        let opening = snapshot.totals(after_us).await.map_err(database_failed)?;
        let closing = snapshot.totals(until_us).await.map_err(database_failed)?;
        if place.is_some_and(|it| it.3 != closing) {
            return Err(restored());
        }
        let Listed { entries, more_after } = snapshot.entries(&page).await.map_err(database_failed)?;
        let place = more_after.map(|it| (until_us, it.timestamp_us, it.prefix, closing));
        let next_cursor = pages.next(&mut snapshot, complete_us, place).await?;
        Ok(Sheet {
            asset: self.asset,
            period_us: (after_us, until_us),
            opening,
            closing,
            entries,
            next_cursor,
            complete: finish(snapshot, complete_us).await?,
        })
    }
}

fn covered(before: &Totals, after: &Totals) -> Number {
    let unexplained = |it: &Totals| (it.balance + it.sent) as i128 - it.received as i128;
    Number(unexplained(after) - unexplained(before))
}

type Row = [String; 11];

fn rows(sheet: &Sheet, before: &mut Totals) -> Vec<u8> {
    let rows = sheet.entries.iter().map(|Entry { posting, after }| {
        let reference = match std::str::from_utf8(&posting.reference) {
            Ok("") => String::new(),
            // Otherwise a spreadsheet would run `=1+1`, and make a number of `007`.
            Ok(text) if !text.contains(char::is_control) => format!("'{text}"),
            _ => format!("hex:{}", hex::encode(&posting.reference)),
        };
        [
            show_time(posting.timestamp_us),
            format!("{:?}", posting.kind()).to_lowercase(),
            posting.id.to_string(),
            posting.received().to_string(),
            posting.sent().to_string(),
            posting.change().to_string(),
            covered(&std::mem::replace(before, *after), after).0.to_string(),
            after.balance.to_string(),
            reference,
            Vec::from_iter(posting.counterparties.iter().map(|it| Address(*it).to_string())).join(" "),
            sheet.asset.to_string(),
        ]
    });
    let closing = sheet
        .next_cursor
        .is_none()
        .then(|| balance_row("closing", sheet.asset, sheet.period_us.1, &sheet.closing));
    csv(rows.chain(closing).collect())
}

/// `time_us` is the last timestamp that the balance counts.
fn balance_row(kind: &str, asset: Asset, time_us: u64, totals: &Totals) -> Row {
    let mut row = Row::default();
    (row[0], row[1], row[7]) = (show_time(time_us + 1), kind.into(), totals.balance.to_string());
    row[10] = asset.to_string();
    row
}

/// All text is quoted, since some spreadsheets also split a row at semicolons.
fn csv(rows: Vec<Row>) -> Vec<u8> {
    let mut builder = csv::WriterBuilder::new();
    let mut writer = builder
        .quote_style(csv::QuoteStyle::NonNumeric)
        .terminator(csv::Terminator::CRLF)
        .from_writer(Vec::new());
    rows.iter().for_each(|row| writer.write_record(row).expect("a vector takes any write"));
    writer.into_inner().expect("a vector takes any write")
}
