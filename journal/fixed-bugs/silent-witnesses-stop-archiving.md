# One silent zone of witnesses stopped all archiving in a large cluster

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `many_silent_witnesses_delay_the_others_little_and_none_is_asked_needlessly`.
- **Cost:** While the first three witnesses settle nothing within 0.5 s, more are asked at once.

An independent tester of the operator's tools (a model) listed 144 witnesses zone by zone, and paused the first zone. Payments went on, and nothing was archived. So it was with 42 witnesses that answered, but whose route to the stores hung.

[Each check of a store asks the witnesses](nodes-on-clones.md). It took them in the order of their list, three at a time, and each silent one cost seconds. The node's leave to write lasts 25 s from before that, so it had ended when it was given.

The node now takes the zones in turn, so two of the first three outlive any zone. It also asks twice as many more every 0.5 s, whatever the earlier ones do. So 48 silent witnesses in front cost 2 s.
