//! Whether a file agrees with what the ledger has minted already. A mint cannot be undone, so a conflict is refused.

use std::collections::HashSet;

use anyhow::{Result, bail, ensure};
use rayon::prelude::*;
use sha2::{Digest, Sha256};
use tollgate_payment::{Address, Output};

use super::amount::AmountFormat;
use super::listed;
use crate::once::{ImportRows, SetReference, set_hasher};

/// Each letter doubles the spellings to be tried. This many take about a second of one core.
const MOST_LETTERS: usize = 24;
const LETTERS_PER_TASK: usize = 18;

/// Fails if the set has a coin that the file lacks. `lines` gives the line of each row.
pub(super) fn check_rows(rows: &ImportRows, lines: &[usize], format: AmountFormat) -> Result<()> {
    let describe = |&Output { owner, amount }: &Output| {
        let now = match rows.unminted_of(owner) {
            Some((position, new)) => format!("line {} says {}", lines[position], format.show(new.get())),
            None => "no row has it".into(),
        };
        format!("{} was minted {}, and {now}", Address(owner), format.show(amount.get()))
    };
    ensure!(
        rows.missing().is_empty(),
        "the file lacks {} of the coins that were minted in this set:{}
A mint cannot be undone. Put those rows back, and then add a row for what is short, or redeem what is over.
If this file holds other coins, give it another --set.",
        rows.missing().len(),
        listed(rows.missing().iter().map(describe))
    );
    Ok(())
}

/// Fails if the set is new, and some of its rows were minted under another spelling of its name.
pub(super) fn check_name(name: &str, rows: &ImportRows) -> Result<()> {
    if rows.minted() > 0 {
        return Ok(());
    }
    ensure!(
        rows.other_sets().is_empty()
            || name.chars().filter(|&it| forms(it).len() > 1).count() <= MOST_LETTERS,
        "rows of this file were minted in another set, and a name of over {MOST_LETTERS} letters cannot be compared with that one's. \
        Give just that name, or for other coins a shorter one"
    );
    if let Some(earlier) = find_spelling(name.trim(), rows.other_sets()) {
        bail!(
            "rows of this file were minted in the set {earlier:?}. Give just that name, or for other coins a different one"
        );
    }
    ensure!(name == name.trim(), "the set's name begins or ends with a space");
    Ok(())
}

/// The ledger has only the hashes of names, so every spelling is tried.
fn find_spelling(name: &str, sets: &HashSet<SetReference>) -> Option<String> {
    let mut sets = Vec::from_iter(sets.iter().copied());
    sets.sort_unstable();
    sets.first()?;
    find_ending(set_hasher(), &Vec::from_iter(name.chars().map(forms)), &sets)
}

fn find_ending(beginning: Sha256, rest: &[Vec<String>], sets: &[SetReference]) -> Option<String> {
    let Some((forms, rest)) = rest.split_first() else {
        return sets.binary_search(&beginning.finalize().into()).is_ok().then(String::new);
    };
    let with = |form: &String| {
        find_ending(beginning.clone().chain_update(form), rest, sets).map(|end| format!("{form}{end}"))
    };
    if rest.len() < LETTERS_PER_TASK {
        forms.iter().find_map(with)
    } else {
        forms.par_iter().find_map_any(with)
    }
}

/// A character in lower case and in upper case, if those differ.
fn forms(character: char) -> Vec<String> {
    let mut forms = vec![character.to_lowercase().collect(), character.to_uppercase().collect()];
    forms.dedup();
    forms
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::once::set_reference;

    #[test]
    fn a_name_is_found_from_its_hash_and_another_spelling() {
        let long = "Opening Balances of McKay, 2027";
        for earlier in ["oPeNiNg", "Zürich-Q1", long, &long.to_uppercase(), &long.to_lowercase()] {
            let sets = HashSet::from([set_reference(earlier)]);
            assert_eq!(find_spelling(&earlier.to_lowercase(), &sets).as_deref(), Some(earlier));
            assert_eq!(find_spelling("closing", &sets), None);
        }
    }
}
