//! Which coins to spend. Fewer inputs mean fewer shards to ask, so the fewest that will do.

use std::cmp::Reverse;

use tollgate_payment::{Amount, Input, MAX_INPUTS};

use super::WalletError;

pub(super) fn total(coins: &[Input]) -> u128 {
    coins.iter().map(value).sum()
}

/// Takes the largest coins until one more will do, and then the smallest that does. Also returns the change.
pub(super) fn choose(coins: &[Input], needed: u128) -> Result<(Vec<Input>, Option<Amount>), WalletError> {
    let mut largest_first = coins.to_vec();
    largest_first.sort_by_key(|coin| Reverse(coin.amount));
    let mut missing = needed;
    for taken in 0..coins.len() {
        if taken == MAX_INPUTS {
            return Err(WalletError::TooManyCoins);
        }
        let (chosen, rest) = largest_first.split_at(taken);
        if let Some(last) = rest.iter().take_while(|coin| value(coin) >= missing).last() {
            let change = Amount::new(last.amount.get() - missing as u64);
            return Ok(([chosen, &[*last]].concat(), change));
        }
        missing -= value(&rest[0]);
    }
    Err(WalletError::TooLittle { needed, held: total(coins) })
}

/// Like [`choose`], but `first` is spent in any case.
pub(super) fn choose_with(
    first: Option<Input>,
    coins: &[Input],
    needed: u128,
) -> Result<(Vec<Input>, Option<Amount>), WalletError> {
    let Some(first) = first.filter(|_| total(coins) >= needed) else { return choose(coins, needed) };
    if value(&first) >= needed {
        return choose(&[first], needed);
    }
    let others = Vec::from_iter(coins.iter().copied().filter(|coin| *coin != first));
    match choose(&others, needed - value(&first))? {
        (chosen, _) if chosen.len() == MAX_INPUTS => Err(WalletError::TooManyCoins),
        (chosen, change) => Ok(([&[first], &chosen[..]].concat(), change)),
    }
}

fn value(coin: &Input) -> u128 {
    coin.amount.get().into()
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{PaymentId, PublicKey};

    use super::*;

    fn choose_from(amounts: &[u64], needed: u128) -> Result<(Vec<u64>, u64), WalletError> {
        let coin = |(index, &amount)| {
            Input::new(PaymentId([0; 32]).coin(index), PublicKey([0; 32]), Amount::new(amount).unwrap())
        };
        let (inputs, change) = choose(&Vec::from_iter((0..).zip(amounts).map(coin)), needed)?;
        Ok((inputs.iter().map(|input| input.amount.get()).collect(), change.map_or(0, Amount::get)))
    }

    #[test]
    fn the_fewest_coins_are_spent_and_the_last_is_the_smallest_that_will_do() {
        let wallet = [5, 50, 20, 10];
        assert_eq!(choose_from(&wallet, 10).unwrap(), (vec![10], 0));
        assert_eq!(choose_from(&wallet, 11).unwrap(), (vec![20], 9));
        assert_eq!(choose_from(&wallet, 53).unwrap(), (vec![50, 5], 2));
        assert_eq!(choose_from(&wallet, 85).unwrap(), (vec![50, 20, 10, 5], 0));
    }

    #[test]
    fn too_little_money_is_told_apart_from_too_many_coins() {
        assert!(matches!(choose_from(&[5, 5], 11), Err(WalletError::TooLittle { needed: 11, held: 10 })));
        assert!(choose_from(&[1; MAX_INPUTS + 1], MAX_INPUTS as u128).is_ok());
        assert!(matches!(
            choose_from(&[1; MAX_INPUTS + 1], MAX_INPUTS as u128 + 1),
            Err(WalletError::TooManyCoins)
        ));
    }
}
