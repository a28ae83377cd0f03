# The Rust client's payments expired after its machine had slept

Subject: SDKs and the wallet

- **Found by:** a reviewer (a model), after an independent tester had shown the same of TypeScript.
- **Outcome:** Fixed.
- **Test:** `a_node_is_asked_again_after_this_machine_has_slept`.
- **Cost:** One call to a node after a sleep.

The client carried a node's time forward on the monotonic clock, which stands still during a sleep. It now asks again once the wall clock has gained a second on the monotonic one.
