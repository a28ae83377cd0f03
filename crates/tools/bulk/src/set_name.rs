//! The names of sets. Two names are spellings of one if they differ only by case, or by how their accents are encoded.
//!
//! The ledger has only the hash of a name as it was given. So an earlier spelling is found by trying each.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Result, ensure};
use rayon::prelude::*;
use sha2::{Digest, Sha256};
use unicode_normalization::UnicodeNormalization;

/// Changing this would make every earlier import unsafe to repeat.
const SET_DOMAIN: &[u8] = b"tollgate/import/v2";
/// Each letter about doubles the spellings. This many take a few seconds of one core.
const MOST_SPELLINGS: u64 = 1 << 27;
const SPELLINGS_PER_TASK: u64 = 1 << 18;

/// The reference of all the mints of one set.
pub(crate) type SetReference = [u8; 32];

pub(crate) fn set_reference(name: &str) -> SetReference {
    Sha256::new_with_prefix(SET_DOMAIN).chain_update(name).finalize().into()
}

/// The same for every spelling of a name.
pub(crate) fn in_capitals(name: &str) -> String {
    fold(&String::from_iter(name.trim().nfd())).to_uppercase().replace("I\u{307}", "I").nfc().collect()
}

fn fold(text: &str) -> String {
    caseless::default_case_fold_str(text)
}

/// Turkish pairs `I` with `ı`, and `İ` with `i`.
fn fold_turkish(text: &str) -> String {
    fold(&text.replace('I', "ı").replace('İ', "i"))
}

/// The spelling of `name` that one of the sets has. Fails if there are too many to try.
pub(crate) fn find_spelling(name: &str, sets: &HashSet<SetReference>) -> Result<Option<String>> {
    if sets.is_empty() {
        return Ok(None);
    }
    let (sets, mut tried) = (BTreeSet::from_iter(sets.iter().copied()), HashSet::new());
    for fold in [fold, fold_turkish] {
        let unfolded = unfolded(fold);
        for encoded in [name.to_owned(), name.nfc().collect(), name.nfd().collect()] {
            let spellings = Spellings::of(&fold(&encoded), &unfolded);
            ensure!(
                spellings.counts[0] <= MOST_SPELLINGS,
                "the name is too long to be compared with that set's"
            );
            if tried.insert(spellings.steps.clone())
                && let Some(spelling) = spellings.find(Sha256::new_with_prefix(SET_DOMAIN), 0, &sets)
            {
                return Ok(Some(spelling));
            }
        }
    }
    Ok(None)
}

/// The other characters that fold to each text, as `ß` does to `ss`. Those that nobody types are left out, such as ligatures.
fn unfolded(fold: fn(&str) -> String) -> BTreeMap<String, Vec<char>> {
    let mut unfolded = BTreeMap::<_, Vec<_>>::new();
    for character in ('\0'..=char::MAX).filter(|it| it.is_lowercase() || it.is_uppercase()) {
        let folded = fold(&String::from(character));
        if character.nfkc().eq([character]) && folded.chars().ne([character]) {
            unfolded.entry(folded).or_default().push(character);
        }
    }
    unfolded
}

/// Every way to write a folded name.
struct Spellings {
    /// For each place in it, the characters that can stand there, each with the place that follows.
    steps: Vec<Vec<(String, usize)>>,
    /// For each place, how many endings there are.
    counts: Vec<u64>,
}

impl Spellings {
    fn of(folded: &str, unfolded: &BTreeMap<String, Vec<char>>) -> Self {
        let (mut steps, mut counts) = (vec![Vec::new(); folded.len()], vec![1; folded.len() + 1]);
        for (at, character) in folded.char_indices().rev() {
            steps[at].push((character.into(), at + character.len_utf8()));
            for (text, others) in unfolded.iter().filter(|(text, _)| folded[at..].starts_with(*text)) {
                steps[at].extend(others.iter().map(|&other| (String::from(other), at + text.len())));
            }
            counts[at] = steps[at].iter().map(|&(_, next)| counts[next]).fold(0, u64::saturating_add);
        }
        Self { steps, counts }
    }

    fn find(&self, beginning: Sha256, at: usize, sets: &BTreeSet<SetReference>) -> Option<String> {
        let Some(steps) = self.steps.get(at) else {
            return sets.contains(&SetReference::from(beginning.finalize())).then(String::new);
        };
        let with = |(character, next): &(String, usize)| {
            let ending = self.find(beginning.clone().chain_update(character), *next, sets)?;
            Some(format!("{character}{ending}"))
        };
        if self.counts[at] < SPELLINGS_PER_TASK {
            steps.iter().find_map(with)
        } else {
            steps.par_iter().find_map_any(with)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(name: &str, earlier: &str) -> Option<String> {
        find_spelling(name, &HashSet::from([set_reference(earlier)])).unwrap()
    }

    #[test]
    fn a_name_is_found_from_its_hash_and_another_spelling() {
        let long = "Opening Balances of McKay, 2027";
        for earlier in ["oPeNiNg", "Zürich-Q1", long, &long.to_uppercase(), &long.to_lowercase()] {
            assert_eq!(find(&earlier.to_lowercase(), earlier).as_deref(), Some(earlier));
            assert_eq!(find("closing", earlier), None);
        }
    }

    #[test]
    fn spellings_need_not_match_letter_by_letter() {
        let pairs = [
            ["Großkunden", "GROSSKUNDEN"],
            ["GROẞ", "gross"],
            ["Été", "e\u{301}te\u{301}"],
            ["ΟΔΟΣ", "οδος"],
            ["Işık", "IŞIK"],
            ["İzmir", "izmir"],
        ];
        for [one, other] in pairs {
            assert_eq!(find(one, other).as_deref(), Some(other));
            assert_eq!(find(other, one).as_deref(), Some(one));
            assert_eq!(in_capitals(one), in_capitals(other));
        }
        assert_eq!(find("ete", "été"), None);
        assert_eq!(find("initial-distribution-ii", "other"), None);
    }
}
