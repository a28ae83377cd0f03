# A wallet with 500,000 coins never got a balance

Subject: SDKs and the wallet

- **Found by:** an independent tester of the clients (a model).
- **Outcome:** Fixed.
- **Test:** `a_complete_search_needs_no_look_up_for_each_coin`.
- **Cost:** None.

## How it showed

With the default rate limit, every `balance` and `pay` failed with "no answer in time", and saved no progress.

## The cause

The search looked up all its coins at once, under one deadline, before it saved.

## The fix

A complete search looks up no coin of the main key. An incomplete one saves first, and then looks up 1,024 at a time.
