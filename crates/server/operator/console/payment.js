// Reads a payment's encoding, as docs/protocol.md describes it. It comes from the ledger, so it is not checked.

const KINDS = ["transfer", "mint", "redeem", "seize"];

/** Keys stay in hexadecimal, amounts are BigInts, and the founding asset's code is empty. */
export function decode(id, encoded) {
  let at = 0;
  const take = (bytes) => encoded.slice(at, (at += 2 * bytes));
  const [version, kind, , referenceBytes, inputCount, outputCount] = [1, 1, 1, 1, 2, 2, 8, 4].map((it) => parseInt(take(it), 16));
  const holding = (coin) => ({ coin, owner: take(32), amount: BigInt(`0x${take(8)}`) });
  const inputs = Array.from({ length: inputCount }, () => holding(`${take(32)}:${parseInt(take(2), 16)}`));
  const outputs = Array.from({ length: outputCount }, (_, index) => holding(`${id}:${index}`));
  const reference = Uint8Array.from({ length: referenceBytes }, () => parseInt(take(1), 16));
  take(16); // The transfer key. Version 1 has neither that nor assets.
  const code = () => String.fromCharCode(...Array.from({ length: 8 }, () => parseInt(take(1), 16)).filter(Boolean));
  for (const it of [...inputs, ...outputs]) it.asset = version === 1 ? "" : code();
  return { kind: KINDS[kind], inputs, outputs, reference: new TextDecoder().decode(reference) };
}
