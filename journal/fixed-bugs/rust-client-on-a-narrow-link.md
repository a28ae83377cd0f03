# The Rust client's large batches never passed a narrow link

Subject: SDKs and the wallet

- **Found by:** a reviewer (a model), after an independent tester had shown the same of Go and TypeScript.
- **Outcome:** Fixed.
- **Test:** `many_large_payments_pass_a_narrow_link`.
- **Cost:** A node that fell silent with over 16 KiB of payments open starts again with a smaller window.

A node answers nothing until a whole batch has arrived, and the client gives up a link after 4 s. It then sent the same 256 KiB again. Each such silence now cuts the endpoint's window to a quarter.

These are single runs on a busy machine, of 512 payments of 1 kB over 400 kbit/s, which needs 11 s.

| endpoints | before | after |
| --- | --- | --- |
| 1 | 128 accepted after 60 s | 14 s |
| 3 | 57 s | 21 s |
| 9 | 42 s | 23 s |

At 2 Mbit/s, where the other SDKs had failed, the old client took 20 s for 2,048 such payments, and gave none up.
