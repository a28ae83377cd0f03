# An index that was built beside another missed changes of webhooks for an hour

Subject: The index and webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed. It follows within about 5 s, during which it may still send to a removed URL.
- **Test:** `an_index_takes_up_the_changes_that_are_made_at_another_beside_it`.
- **Cost:** Each process that sends lists one folder in each store every 5 s, and less often beyond 10,000 owners.

An index read the copies only at its start, hourly, and for an owner's own request. A listing now gives a stamp with each key, and the index merges the copies whose stamps have changed.

Reading the copy before every round would close the last seconds too, but would put a store on the path of each delivery.
