//! The answer to any question that is put to several stores.
//!
//! A store that fails or is silent may hold what the others lack. So one store is enough to find a thing, but it takes all of
//! them to say that it is absent.

use futures::stream::{FuturesUnordered, StreamExt};

use crate::{Error, Result};

#[derive(Debug)]
#[must_use]
pub enum Finding<T> {
    Found(T),
    /// Every store that was asked has said that it has none.
    AbsentInAll,
    /// No store has shown it, and this is why one could not tell.
    Unknown(Error),
}

impl<T> Finding<T> {
    /// Asks all stores at once. It returns as soon as one has found it, and otherwise waits for the last.
    pub async fn ask_all(asks: impl IntoIterator<Item: Future<Output = Result<Option<T>>>>) -> Self {
        let (mut asked, mut finding) = (FuturesUnordered::from_iter(asks), Self::AbsentInAll);
        while !finding.is_found()
            && let Some(answer) = asked.next().await
        {
            finding = finding.or(answer.into());
        }
        finding
    }

    /// Asks one store after another, for a file that is too large to read twice. It reports damage only if every store has
    /// answered, since one that is down may have a sound copy.
    pub async fn ask_in_turn(asks: impl IntoIterator<Item: Future<Output = Result<Option<T>>>>) -> Self {
        let mut errors = Vec::new();
        for ask in asks {
            match ask.await {
                Ok(Some(it)) => return Self::Found(it),
                answer => errors.extend(answer.err()),
            }
        }
        errors
            .into_iter()
            .min_by_key(|it| matches!(it, Error::Damaged { .. }))
            .map_or(Self::AbsentInAll, Self::Unknown)
    }

    /// What two stores say together. Of two errors it keeps one that needs an operator, and otherwise the first.
    pub fn or(self, other: Self) -> Self {
        match (self, other) {
            (Self::Found(it), _) | (_, Self::Found(it)) => Self::Found(it),
            (Self::Unknown(first), Self::Unknown(next)) if first.is_transient() && !next.is_transient() => {
                Self::Unknown(next)
            }
            (Self::Unknown(error), _) | (_, Self::Unknown(error)) => Self::Unknown(error),
            (Self::AbsentInAll, Self::AbsentInAll) => Self::AbsentInAll,
        }
    }

    pub fn is_found(&self) -> bool {
        matches!(self, Self::Found(_))
    }

    /// For a caller that fails when it cannot know. `None` means absent in all.
    pub fn known(self) -> Result<Option<T>> {
        match self {
            Self::Found(it) => Ok(Some(it)),
            Self::AbsentInAll => Ok(None),
            Self::Unknown(error) => Err(error),
        }
    }
}

/// One store's answer.
impl<T> From<Result<Option<T>>> for Finding<T> {
    fn from(answer: Result<Option<T>>) -> Self {
        answer.map_or_else(Self::Unknown, |it| it.map_or(Self::AbsentInAll, Self::Found))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{FutureExt, pending, ready};

    use super::*;

    fn together<const N: usize>(answers: [Result<Option<u8>>; N]) -> Finding<u8> {
        Finding::ask_all(answers.map(ready)).now_or_never().unwrap()
    }

    #[test]
    fn absence_takes_every_store() {
        assert!(matches!(together([Ok(None), Ok(None)]), Finding::AbsentInAll));
        assert!(matches!(together([Ok(None), Err(Error::Busy)]), Finding::Unknown(Error::Busy)));
        assert!(matches!(together([Err(Error::Busy), Ok(None)]), Finding::Unknown(Error::Busy)));
        assert!(matches!(together([Err(Error::Busy), Ok(None), Ok(Some(1))]), Finding::Found(1)));
    }

    #[test]
    fn damage_is_reported_before_an_outage() {
        let finding = together([Err(Error::Busy), Err(Error::damaged("file", "torn")), Err(Error::Busy)]);
        assert!(matches!(finding, Finding::Unknown(Error::Damaged { .. })));
    }

    #[test]
    fn a_silent_store_delays_only_absence() {
        let beside_silence =
            |answer| Finding::ask_all([pending().boxed(), ready(Ok(answer)).boxed()]).now_or_never();
        assert!(matches!(beside_silence(Some(1)), Some(Finding::Found(1))));
        assert!(beside_silence(None).is_none());
    }
}
