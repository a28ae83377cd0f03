//! Refuses a workload that cannot be sent as it is written, and names the key.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use tollgate_payment::{MAX_INPUTS, MAX_OUTPUTS};

use super::{Arrivals, Chains, Gateways, Impatience, MAIN_GROUP, Workload, a_million};

const MOST_GROUPS: usize = 32;
const LONGEST_MS: f64 = 600_000.0;

pub(super) fn whole(main: &Workload) -> Result<()> {
    ensure!(
        main.share.is_none() && main.per_s.is_none() && main.threads.is_none(),
        "`share`, `per_s` and `threads` belong under [groups.NAME]; the main group follows --rate and --threads"
    );
    ensure!(main.owners >= 2, "`owners` is at least 2");
    ensure!(main.groups.len() <= MOST_GROUPS, "there are at most {MOST_GROUPS} `groups`");
    any_group(main)?;
    main.groups.iter().try_for_each(|(name, group)| {
        other_group(name, group).with_context(|| format!("in the group {name:?}"))
    })
}

fn other_group(name: &str, group: &Workload) -> Result<()> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    ensure!(is_plain && (1..=24).contains(&name.len()), "a name has 1 to 24 letters, digits, `-` and `_`");
    ensure!(name != MAIN_GROUP, "that is the name of the group that the top-level keys describe");
    ensure!(
        group.groups.is_empty() && group.owners == a_million(),
        "`groups` and `owners` belong at the top"
    );
    ensure!(group.share.is_some() != group.per_s.is_some(), "give either `share` or `per_s`");
    within("share", group.share, 1e-6..=1000.0)?;
    within("per_s", group.per_s, 0.001..=1e8)?;
    within("threads", group.threads, 1.0..=64.0)?;
    any_group(group)
}

fn any_group(group: &Workload) -> Result<()> {
    payments(group)?;
    clients(group)?;
    timing(group)
}

fn payments(group: &Workload) -> Result<()> {
    let Workload { inputs, outputs, shapes, extra, .. } = group;
    ensure!(
        inputs.is_empty() != shapes.is_empty() && outputs.is_empty() != shapes.is_empty(),
        "give either `inputs` and `outputs`, or `shapes`"
    );
    if shapes.is_empty() {
        inputs.check("inputs", MAX_INPUTS)?;
        outputs.check("outputs", MAX_OUTPUTS)?;
    } else {
        shapes.check()?;
    }
    for (key, value, most) in [
        ("two_owners", group.two_owners, 1.0),
        ("merchant_zipf", group.merchant_zipf, 10.0),
        ("payer_zipf", group.payer_zipf, 10.0),
        ("fresh_spends", group.fresh_spends, 1.0),
        ("hot_shard", group.hot_shard, 1.0),
        ("status_queries", extra.status_queries, 1000.0),
        ("status_of_old", extra.status_of_old, 1.0),
        ("status_of_unknown", extra.status_of_unknown, 1.0 - extra.status_of_old),
        ("status_at_ack", extra.status_at_ack, 1000.0),
        ("resubmissions", extra.resubmissions, 1000.0),
        ("rivals", extra.rivals, 1.0),
        ("forgeries", extra.forgeries, 1000.0),
    ] {
        within(key, Some(value), 0.0..=most)?;
    }
    within("rivals_each", extra.rivals_each, 1.0..=100_000.0)?;
    ensure!(extra.rivals_each.is_none() || extra.rivals > 0.0, "`rivals_each` needs a share of `rivals`");
    if let Some(Chains { share, children_first, late_ms }) = group.chains {
        within("chains.share", Some(share), 0.0..=1.0)?;
        within("children_first", Some(children_first), 0.0..=1.0)?;
        within("late_ms", Some(late_ms), 0.0..=LONGEST_MS)?;
        ensure!((children_first > 0.0) == (late_ms > 0), "`children_first` and `late_ms` need each other");
    }
    Ok(())
}

fn clients(group: &Workload) -> Result<()> {
    if let Some(Gateways { count, spread }) = group.gateways {
        within("gateways.count", Some(count), 1.0..=100_000.0)?;
        within("spread", Some(spread), 1.0..=1e9)?;
    }
    let clients = group.gateways.map_or(1, |gateways| gateways.count);
    ensure!(group.tokens.unwrap_or(1) <= clients, "there are more `tokens` than `gateways` to use them");
    within("tokens", group.tokens, 1.0..=10_000.0)?;
    if let Some(Impatience { poll_ms, resend_ms, for_ms }) = group.impatience {
        ensure!(poll_ms.or(resend_ms).is_some(), "`impatience` needs `poll_ms` or `resend_ms`");
        within("for_ms", Some(for_ms), 1.0..=LONGEST_MS)?;
        within("poll_ms", poll_ms, 1.0..=for_ms.into())?;
        within("resend_ms", resend_ms, 1.0..=for_ms.into())?;
    }
    Ok(())
}

fn timing(group: &Workload) -> Result<()> {
    if let Some(Arrivals { period_ms, burst_ms, factor }) = group.arrivals {
        ensure!(burst_ms < period_ms, "`burst_ms` is less than `period_ms`");
        within("factor", Some(factor), 1.0..=1000.0)?;
    }
    for point in &group.ramp {
        within("at_s", Some(point.at_s), 0.0..=86_400.0)?;
        within("level", Some(point.level), 0.0..=1000.0)?;
    }
    ensure!(group.ramp.is_sorted_by_key(|point| point.at_s), "the times in `ramp` run backwards");
    ensure!(group.top_level() > 0.0, "every level in `ramp` is zero");
    Ok(())
}

/// Passes a key that is left out.
fn within(key: &str, value: Option<impl Into<f64>>, range: RangeInclusive<f64>) -> Result<()> {
    let (value, least, most) = (value.map_or(*range.start(), Into::into), range.start(), range.end());
    ensure!(range.contains(&value), "`{key}` is from {least} to {most}, not {value}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::BUILT_IN;
    use super::*;

    #[test]
    fn a_mistake_in_a_workload_is_named() {
        for (name, old, new, complaint) in [
            ("retail", "share = 0.50", "share = 0.75", "the shares in `inputs` add up to 1.25"),
            ("retail", "[3, 30]", "[30, 3]", "a range in `outputs` runs backwards"),
            ("retail", "[6, 20]", "[6, 5000]", "a count in `inputs` is from 1 to 2048"),
            ("retail", "rivals = 0.001", "rivals = 2.0", "`rivals` is from 0 to 1, not 2"),
            ("retail", "two_owners", "too_owners", "unknown field `too_owners`"),
            ("retail", "two_owners = 0.2", "per_s = 5", "belong under [groups.NAME]"),
            ("retail", "two_owners = 0.2", "hot_shard = nan", "`hot_shard` is from 0 to 1, not NaN"),
            ("retail", "two_owners = 0.2", "tokens = 2", "more `tokens` than `gateways`"),
            ("retail", "two_owners = 0.2", "ramp = [{ at_s = 1, level = 0 }]", "every level"),
            ("retail", "two_owners = 0.2", "impatience = { for_ms = 9 }", "needs `poll_ms`"),
            ("retail", "two_owners = 0.2", "chains = { share = 1, late_ms = 9 }", "need each other"),
            ("retail", "rivals = 0.001", "rivals_each = 9", "needs a share of `rivals`"),
            ("pairs", "\ninputs", "\n# inputs", "either `inputs` and `outputs`, or `shapes`"),
            ("payday", "outputs = 2000", "outputs = 3000", "\"payroll\": a count in `shapes` is from 1"),
            ("payday", "groups.payroll", "groups.main", "the top-level keys describe"),
            ("payday", "groups.payroll", "groups.\"pay roll\"", "a name has 1 to 24 letters"),
            ("ticket-sale", "\nper_s = 0.2", "", "either `share` or `per_s`"),
            ("after-outage", "at_s = 0,", "at_s = 900,", "the times in `ramp` run backwards"),
            ("after-outage", "poll_ms = 100", "poll_ms = 0", "`poll_ms` is from 1 to"),
        ] {
            let (_, text) = BUILT_IN.iter().find(|(built_in, _)| *built_in == name).unwrap();
            let error = format!("{:#}", Workload::parse(&text.replace(old, new)).expect_err(new));
            assert!(error.contains(complaint), "{error}");
        }
    }
}
