# Signature arithmetic of our own

Subject: Speed

- **Decision:** Signatures stay with the libraries: `commonware` with IFMA, and `ed25519-zebra` without.
- **Status:** Our own verifier is complete in dcbba07b, and b3e84174 removes it.
- **Key figure:** It takes 12 to 13 µs a signature with AVX2, where `ed25519-zebra` takes 23 to 25. With IFMA it takes 4.2 to 4.4.
- **What lost:** That verifier, on risk and not on speed. Nobody has audited it, and it alone would stand between a forger and money.

## The problem

The aim without IFMA is 58 µs of CPU a payment. On such a machine signatures alone [took 41](fallback-verifier.md) in a loaded cluster, and nearly all of that is inside the library.
So no other single change could gain as much.

## The floor

In multiplications modulo 2²⁵⁵ − 19, with a squaring as 0.6, a signature in a batch needs about 340 for two square roots, and 580 for 71 additions of points. A batch adds 253 doublings.
We estimated 85 cycles for four multiplications with AVX2, and 35 for eight with IFMA. With hashing, look-ups and forgeries that is about 9 and 3 µs.

The libraries miss this for two reasons. `curve25519-dalek` takes its square roots with no vectors, and uses a vector for the four coordinates of one point, which needs many shuffles.
`commonware` builds 10 kB of tables for each signature.

## What we built

It has about 700 lines besides tests, and one equation for both instruction sets.

1. **Each place of a vector has a point of its own,** so square roots and additions need no shuffles.
2. **Any place adds any signature's term.** The terms are sorted by bit, and the places are summed at the end. So the vectors are full although the digits are sparse. Fixed windows would need about 107 additions.
3. **Weights are sparse.** The equation doubles 253 times anyway, so 17 digits that are spread over that length give 2¹³⁰ weights. A number of 128 bits has 26.
4. **A forgery is found by subtraction.** Points and tables are kept, and the sum of a second half is the total less the first.
5. **It never rejects.** Whatever a batch cannot show to be valid goes to `ed25519-zebra` alone.

Its tests hold each operation to big integers at the edges of its bounds, and each verdict to the library, with flipped bits and points of small order.

## What it gained

These are from `batch_sizes`, with a warm cache, on a busy EPYC with IFMA. Each is one run, of the best of five timings for each batch. The AVX2 code never ran on a processor that has nothing more.

| µs a signature, one in 1,000 forged | batches of 8 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- |
| `ed25519-zebra`, two runs | 24.8, 35.0 | 33.9, 27.1 | 34.1, 24.6 | 35.1, 22.8 |
| AVX2, as first written | 23.3 | 18.0 | 15.0 | 15.0 |
| AVX2, with the sums pinned to registers and squaring in place | 25.6 | 13.7 | 13.2 | 12.5 |
| IFMA | 9.0 | 4.8 | 4.4 | 4.2 |

With no forgeries the library took 21 to 23 in most columns, so its 34 is probably noise. With every signature forged, ours cost 75 to 174 µs and the library 111 to 166.
`commonware` had [taken 7.0 to 7.7](batches.md). On three nodes with IFMA at 150,000 a second, the signature threads took 8.4 µs a payment, where earlier runs had 12.6. Those were not run in turns.

**The compiler was the surprise.** It regrouped the hundred products of a multiplication until it ran out of registers, and turned each multiplication by 19 into five instructions. Empty `asm!` statements cut 375 instructions to about 290.

## Why it lost

Most mistakes in such code make a valid batch fail, and the library's last word would hide those. A mistake that makes a forged batch pass needs a crafted input, which random tests do not find.
It would let anybody spend any coin, on every node at once. On the machines that have IFMA it gains only 3 to 4 µs.

So machines without IFMA pay about 12 µs a payment for this choice, and perhaps 20 when both threads of each core are busy. An outside audit, or the same methods in a library, would win that back.

## What the libraries' own interfaces allow

We built neither of these. Both would put the batch equation in our code, for about 1 µs each by a count of additions.

- Sparse weights through `vartime_multiscalar_mul` would save 6 additions of about 80.
- Decoding once and subtracting would halve the search for a forgery, which is about a twentieth of `retail`'s signature time.

The square roots cannot be moved to vectors from outside, since `curve25519-dalek` makes no point from coordinates.
