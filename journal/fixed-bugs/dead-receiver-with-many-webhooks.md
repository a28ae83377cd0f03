# A dead receiver with thousands of webhooks delayed other merchants

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `a_hung_receiver_with_thousands_of_webhooks_delays_no_other`.
- **Cost:** One receiver has at most about 400 rounds under way from one database. Its other hooks wait for up to 2 s, or 10 s if they are failing.

## How it showed

An independent tester of the index (a model) found it. With 4,500 hooks at one receiver that hung, another shop's delivery took 30 s, and its retry two minutes.

## The cause

The rounds were shared out by hook, so one receiver could hold them all.

## The fix

A receiver, which is a scheme, host and port, holds at most a quarter of as many rounds as are free. Its other hooks are put off without using an attempt. Thousands of different hosts that all hang can still fill a share.
