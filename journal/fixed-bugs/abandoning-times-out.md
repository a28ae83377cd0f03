# `witness abandon` timed out beside a silent store and a silent node

Subject: Witnesses

- **Outcome:** Fixed.
- **Test:** `an_abandonment_is_answered_in_time_beside_a_silent_store_and_silent_nodes`.
- **Cost:** None.

An independent tester of [the notes](../decisions/notes-in-the-stores.md) (a model) took a whole site away. The command waited 8 s for the store when it looked, and again when it wrote. With 6 s for the node, that passed the API's 20 s at every try.

It now writes only to the stores that answered the look.
