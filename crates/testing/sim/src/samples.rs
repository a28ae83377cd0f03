//! Collects a few of the messages that runs send, as the golden bytes of a format.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fmt::Debug;

use borsh::BorshSerialize;

/// Longer ones show nothing that a short one does not.
const MOST_BYTES: usize = 4096;

thread_local! {
    static SAMPLER: RefCell<Option<Sampler>> = const { RefCell::new(None) };
}

pub struct Sample {
    /// The name of its type.
    pub kind: &'static str,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
struct Sampler {
    /// Each type or variant that some sample has, with the name before it.
    seen: BTreeSet<(String, String)>,
    samples: Vec<Sample>,
}

/// Messages that together have every variant that `run` sends on this thread.
pub fn sample_messages(run: impl FnOnce()) -> Vec<Sample> {
    SAMPLER.set(Some(Sampler::default()));
    run();
    SAMPLER.take().expect("it was set").samples
}

pub(crate) fn offer(kind: &'static str, message: &(impl Debug + BorshSerialize)) {
    SAMPLER.with_borrow_mut(|sampler| {
        let Some(Sampler { seen, samples }) = sampler else { return };
        let bytes = borsh::to_vec(message).expect("writing to memory cannot fail");
        if bytes.len() > MOST_BYTES {
            return;
        }
        let (text, before) = (format!("{message:?}"), seen.len());
        // Strings, numbers, hashes and the names of nodes are left out.
        let text = String::from_iter(text.replace(r"\\", "").replace(r#"\""#, "").split('"').step_by(2));
        let is_name = |word: &&str| word.len() > 2 && !word.chars().all(|it| it.is_ascii_hexdigit());
        let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
        let names = Vec::from_iter(words.filter(is_name).filter(|it| !it.contains(char::is_numeric)));
        let variants = names.windows(2).filter(|pair| pair[1].starts_with(char::is_uppercase));
        seen.extend(variants.map(|pair| (pair[0].to_owned(), pair[1].to_owned())));
        if seen.len() > before {
            samples.push(Sample { kind, bytes });
        }
    });
}
