//! An owner's balance, coins and payments.

use axum::{Json, http::StatusCode};
use serde::{Deserialize, Serialize};
use tollgate_api::ApiError;
use tollgate_export::show_time;
use tollgate_index_store::{Listed, Page, Position, Snapshot, Standing};
use tollgate_payment::{Address, Amount, Asset, Input, MAX_INPUTS, MAX_REFERENCE_BYTES};
use utoipa::{IntoParams, ToSchema};

use super::caller::Caller;
use super::cursor::Pages;
use super::replies::{Coin, Complete, Number, Payment};
use super::request::{Order, Query, Time, known, page_size, period};
use super::waiting::{DEFAULT_TIMEOUT_S, MAX_TIMEOUT_S, WaitFor};
use super::{Failures, Reply, database_failed};
use crate::now_us;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct BalanceQuery {
    /// The asset's code, such as `EUR`. It is the founding asset unless given.
    #[param(value_type = Option<String>)]
    #[serde(default)]
    asset: Asset,
    /// Count the payments up to and including this time: a date, an RFC 3339 time or Unix microseconds.
    #[param(value_type = Option<String>)]
    at: Option<Time>,
    /// The ID of a payment that has been acked, or `now` for all of them.
    #[param(value_type = Option<String>)]
    wait_for: Option<WaitFor>,
    /// How long to wait: 10 unless given, and at most 60.
    timeout_s: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Balance {
    /// Absent for the founding asset.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Asset::is_founding")]
    asset: Asset,
    #[schema(value_type = String)]
    owner: Address,
    balance: Number,
    /// How many unspent coins make it up.
    coins: u64,
    /// The time that was asked for, or else `complete_until`.
    at: String,
    #[serde(flatten)]
    complete: Complete,
}

/// The balance, now or at a time
#[utoipa::path(get, path = "/v1/owners/{address}/balance", tag = "money", params(("address" = String, Path), BalanceQuery),
    responses((status = 200, body = Balance, description = "An owner that was never paid has zero."), Failures))]
pub(super) async fn get_balance(mut caller: Caller, Query(query): Query<BalanceQuery>) -> Reply<Balance> {
    let at_us = query.at.map(|it| it.0);
    if at_us > Some(now_us() + MAX_TIMEOUT_S * 1_000_000) {
        return Err(ApiError::bad_request("that time has yet to come").at_field("at"));
    }
    caller.check_asset(query.asset).await?;
    caller.wait(query.wait_for, (0, at_us.unwrap_or(0)), query.timeout_s).await?;
    let standing = caller.database().standing(caller.account(query.asset), at_us.unwrap_or(u64::MAX)).await;
    let Standing { state, complete_until_us, totals } = standing.map_err(database_failed)?;
    caller.check(&state, complete_until_us)?;
    let at_us = known(at_us.unwrap_or(complete_until_us), &state, "at")?;
    let (owner, complete) = (Address(caller.owner), Complete::new(state.epoch, complete_until_us));
    Ok(Json(Balance {
        asset: query.asset,
        owner,
        balance: totals.balance.into(),
        coins: totals.coins,
        at: show_time(at_us),
        complete,
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct BalancesQuery {
    /// The ID of a payment that has been acked, or `now` for all of them.
    #[param(value_type = Option<String>)]
    wait_for: Option<WaitFor>,
    /// How long to wait: 10 unless given, and at most 60.
    timeout_s: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Balances {
    /// In the order of their codes.
    balances: Vec<Holding>,
    #[serde(flatten)]
    complete: Complete,
}

#[derive(Serialize, ToSchema)]
struct Holding {
    /// Absent for the founding asset.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Asset::is_founding")]
    asset: Asset,
    balance: Number,
    coins: u64,
}

/// The balance in each asset that the owner has ever held
#[utoipa::path(get, path = "/v1/owners/{address}/balances", tag = "money", params(("address" = String, Path), BalancesQuery),
    responses((status = 200, body = Balances, description = "All are of one moment."), Failures))]
pub(super) async fn get_balances(mut caller: Caller, Query(query): Query<BalancesQuery>) -> Reply<Balances> {
    caller.wait(query.wait_for, (0, 0), query.timeout_s).await?;
    let mut snapshot = caller.snapshot(Asset::FOUNDING).await?;
    let (all, time_us) =
        (snapshot.totals_by_asset().await.map_err(database_failed)?, snapshot.complete_until_us);
    let balances = all.iter().map(|(it, totals)| Holding {
        asset: it.asset,
        balance: totals.balance.into(),
        coins: totals.coins,
    });
    Ok(Json(Balances { balances: balances.collect(), complete: finish(snapshot, time_us).await? }))
}

/// Ends the reading of an answer about this time.
pub(super) async fn finish(snapshot: Snapshot<'_>, time_us: u64) -> Result<Complete, ApiError> {
    let complete = Complete::new(snapshot.state.epoch, time_us);
    snapshot.close().await.map(|()| complete).map_err(database_failed)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct CoinsQuery {
    /// The asset's code, such as `EUR`. It is the founding asset unless given.
    #[param(value_type = Option<String>)]
    #[serde(default)]
    asset: Asset,
    /// Give few coins that add up to at least this, and no more than one payment can spend.
    #[param(value_type = Option<String>)]
    amount: Option<Amount>,
    /// 100 unless given, and at most 1,000.
    limit: Option<u32>,
    /// The last page's `next_cursor`.
    cursor: Option<String>,
    /// The ID of a payment that has been acked, or `now` for all of them.
    #[param(value_type = Option<String>)]
    wait_for: Option<WaitFor>,
    /// How long to wait: 10 unless given, and at most 60.
    timeout_s: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Coins {
    /// Absent for the founding asset.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Asset::is_founding")]
    asset: Asset,
    /// Largest first.
    coins: Vec<Coin>,
    /// Of these coins.
    total: Number,
    /// Whether they reach `amount`, if that was given.
    #[serde(skip_serializing_if = "Option::is_none")]
    is_enough: Option<bool>,
    /// Null on the last page.
    next_cursor: Option<String>,
    #[serde(flatten)]
    complete: Complete,
}

/// The unspent coins, or enough of them for an amount
#[utoipa::path(get, path = "/v1/owners/{address}/coins", tag = "money", params(("address" = String, Path), CoinsQuery),
    responses((status = 200, body = Coins, description = "Nothing is reserved by asking."), Failures))]
pub(super) async fn get_coins(mut caller: Caller, Query(query): Query<CoinsQuery>) -> Reply<Coins> {
    if query.amount.is_some() && (query.limit.is_some() || query.cursor.is_some()) {
        return Err(ApiError::bad_request("coins for an amount have no pages").at_field("amount"));
    }
    let (limit, pages) =
        (page_size(query.limit)?, Pages::of(caller.account(query.asset), "coins", query.cursor.as_deref())?);
    caller.check_asset(query.asset).await?;
    caller.wait(pages.wait_for(query.wait_for), pages.needed(), query.timeout_s).await?;
    let (mut snapshot, mut next_cursor) = (caller.snapshot(query.asset).await?, None);
    let time_us = pages.time_in(&mut snapshot).await?;
    let coins = if let Some(amount) = query.amount {
        enough(&mut snapshot, amount.get()).await.map_err(database_failed)?
    } else {
        let last = pages.place().map(|(coin, amount)| Input::new(coin, caller.owner, amount).of(query.asset));
        let coins = snapshot.coins_at(time_us, last, limit + 1).await.map_err(database_failed)?;
        let mut coins = coins.ok_or_else(|| {
            let why = "too many of the owner's coins have changed since the first page; start again without a cursor";
            ApiError::new(StatusCode::CONFLICT, "cursor_too_old", why).at_field("cursor")
        })?;
        let place = last_before_more(&mut coins, limit).map(|it| (it.coin, it.amount));
        next_cursor = pages.next(&mut snapshot, time_us, place).await?;
        coins
    };
    let total: u128 = coins.iter().map(|it| u128::from(it.amount.get())).sum();
    Ok(Json(Coins {
        asset: query.asset,
        coins: coins.into_iter().map(Coin::from).collect(),
        total: total.into(),
        is_enough: query.amount.map(|it| total >= it.get().into()),
        next_cursor,
        complete: finish(snapshot, time_us).await?,
    }))
}

/// The smallest coin that is enough by itself, or else the largest ones.
async fn enough(snapshot: &mut Snapshot<'_>, amount: u64) -> anyhow::Result<Vec<Input>> {
    if let Some(coin) = snapshot.smallest_coin_of_at_least(amount).await? {
        return Ok(vec![coin]);
    }
    let (mut coins, mut missing) = (Vec::<Input>::new(), amount);
    // Few coins are mostly enough, so a few are read first.
    for limit in [32, MAX_INPUTS as u32 - 32] {
        for coin in snapshot.coins(coins.last().copied(), limit).await? {
            coins.push(coin);
            missing = missing.saturating_sub(coin.amount.get());
            if missing == 0 {
                return Ok(coins);
            }
        }
    }
    Ok(coins)
}

/// Cuts a list that was read with one item too many. Returns its last item if another page follows.
fn last_before_more<T>(items: &mut Vec<T>, limit: u32) -> Option<&T> {
    let has_more = items.len() > limit as usize;
    items.truncate(limit as usize);
    items.last().filter(|_| has_more)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PaymentsQuery {
    /// The asset's code, such as `EUR`. It is the founding asset unless given.
    #[param(value_type = Option<String>)]
    #[serde(default)]
    asset: Asset,
    /// Only payments with exactly this reference.
    reference: Option<String>,
    /// The same, for one that is not text.
    reference_hex: Option<String>,
    /// Only payments at or after this time: a date, an RFC 3339 time or Unix microseconds.
    #[param(value_type = Option<String>)]
    from: Option<Time>,
    /// Only payments before this time.
    #[param(value_type = Option<String>)]
    to: Option<Time>,
    /// Which come first: `newest` unless given.
    order: Option<Order>,
    /// 100 unless given, and at most 1,000. A page of large payments has fewer, so go by `next_cursor`.
    limit: Option<u32>,
    /// The last page's `next_cursor`.
    cursor: Option<String>,
    /// The ID of a payment that has been acked, or `now` for all of them.
    #[param(value_type = Option<String>)]
    wait_for: Option<WaitFor>,
    /// While no payment matches, wait for one. An empty list counts every payment that was acked before the request.
    wait_for_match: Option<bool>,
    /// Also list the owner's coins that each payment spent.
    with_spent: Option<bool>,
    /// How long to wait: 10 unless given, and at most 60.
    timeout_s: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Payments {
    /// Absent for the founding asset.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Asset::is_founding")]
    asset: Asset,
    payments: Vec<Payment>,
    /// Null on the last page.
    next_cursor: Option<String>,
    /// If the index began from an export, it has no payment at or below this timestamp. Otherwise it is zero.
    start_us: Number,
    /// The payments up to `start_us` were made before this time of the wall clock. Timestamps are early after an outage.
    start_clock_us: Number,
    /// No payment that a restore has lost had a later timestamp. It is zero if none was lost.
    last_loss_us: Number,
    /// A payment that a restore has lost may yet be accepted again, while `complete_until_us` is below this.
    lost_until_us: Number,
    /// A payment up to this timestamp may have a refund that no list shows. It is zero unless an earlier release has covered coins.
    covered_until_us: Number,
    #[serde(flatten)]
    complete: Complete,
}

/// The payments in which the owner has an input or an output
#[utoipa::path(get, path = "/v1/owners/{address}/payments", tag = "money", params(("address" = String, Path), PaymentsQuery),
    responses((status = 200, body = Payments, description = "The pages have each payment once, up to the first one's `complete_until`."), Failures))]
pub(super) async fn get_payments(mut caller: Caller, Query(query): Query<PaymentsQuery>) -> Reply<Payments> {
    let (reference, limit) = (query.reference()?, page_size(query.limit)?);
    let (after_us, until_us) = period(query.from, query.to)?;
    let is_newest_first = query.order.unwrap_or_default() == Order::Newest;
    let question = ("payments", &reference, after_us, until_us, is_newest_first);
    let pages = Pages::of(caller.account(query.asset), question, query.cursor.as_deref())?;
    caller.check_asset(query.asset).await?;
    let deadline = caller.wait(pages.wait_for(query.wait_for), pages.needed(), query.timeout_s).await?;
    let (mut has_waited, mut has_every_ack) = (false, matches!(query.wait_for, Some(WaitFor::Now)));
    loop {
        let mut snapshot = caller.snapshot(query.asset).await?;
        let (state, complete_us) = (snapshot.state, pages.time_in(&mut snapshot).await?);
        let after_us = known(after_us.unwrap_or(state.start_us), &state, "from")?;
        let last_us = known(until_us.min(complete_us), &state, "to")?;
        let mut within = (Position::end_of(after_us), Position::end_of(last_us));
        if let Some((timestamp_us, prefix)) = pages.place() {
            *if is_newest_first { &mut within.1 } else { &mut within.0 } = Position { timestamp_us, prefix };
        }
        let page = Page { within, reference: reference.clone(), is_newest_first, limit };
        let Listed { entries, more_after } = snapshot.entries(&page).await.map_err(database_failed)?;
        // A page includes its upper end, and not its lower one.
        let edge = more_after.map(|last| if is_newest_first { last.previous() } else { last });
        let place = edge.map(|it| (it.timestamp_us, it.prefix));
        let next_cursor = pages.next(&mut snapshot, complete_us, place).await?;
        let start_clock_us = snapshot.start_clock_us().await.map_err(database_failed)?;
        let complete = finish(snapshot, complete_us).await?;
        if entries.is_empty() && query.wait_for_match == Some(true) && until_us > complete_us {
            // An empty list is taken for "not paid".
            if !std::mem::replace(&mut has_every_ack, true) {
                caller.wait(Some(WaitFor::Now), (0, 0), query.timeout_s.max(Some(DEFAULT_TIMEOUT_S))).await?;
                continue;
            }
            has_waited = true;
            if caller.wait_beyond(complete_us, deadline).await? {
                continue;
            }
        }
        if has_waited {
            caller.judge().await?;
        }
        let show = |entry| Payment::listed(entry, query.with_spent == Some(true));
        let payments = entries.iter().map(show).collect();
        return Ok(Json(Payments {
            asset: query.asset,
            payments,
            next_cursor,
            last_loss_us: caller.last_loss_us.unwrap_or(caller.lost_until_us).into(),
            start_us: state.start_us.into(),
            start_clock_us: start_clock_us.into(),
            lost_until_us: caller.lost_until_us.into(),
            covered_until_us: caller.covered_until_us.into(),
            complete,
        }));
    }
}

impl PaymentsQuery {
    fn reference(&self) -> Result<Option<Vec<u8>>, ApiError> {
        let (field, bytes) = match (&self.reference, &self.reference_hex) {
            (None, None) => return Ok(None),
            (Some(text), None) => ("reference", Ok(text.clone().into_bytes())),
            (None, Some(digits)) => ("reference_hex", hex::decode(digits).map_err(ApiError::bad_request)),
            _ => {
                ("reference", Err(ApiError::bad_request("give `reference` or `reference_hex`, and not both")))
            }
        };
        let bytes = bytes.map_err(|error| error.at_field(field))?;
        if !(1..=MAX_REFERENCE_BYTES).contains(&bytes.len()) {
            return Err(ApiError::bad_request(format!("a reference has 1 to {MAX_REFERENCE_BYTES} bytes"))
                .at_field(field));
        }
        Ok(Some(bytes))
    }
}
