# After a restore or an upgrade, one store's outage stopped every new reader of the feed

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `a_follower_goes_on_in_a_restored_cluster_with_one_store_down`
- **Cost:** One more small read for each segment of a past epoch that the feed opens.

## How it showed

An independent tester of the operator's tools (a model), and one of the index, took one store of two away. The feed gave the 100 payments of epoch 0 and no more, and a new follower stored none.

## The cause

An old stream ended only once no store had a further segment, which a store that is down cannot say.

## The fix

An idle mark at the reader's place that reaches the cut proves the end by itself, from any one store. The feed asks for both at once.
