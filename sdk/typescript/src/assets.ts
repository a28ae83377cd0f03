// An asset is named by its code, such as `EUR`. The ledger's founding asset has none.

/** An asset that the ledger has registered. */
export interface Asset {
  /** Empty for the founding asset. */
  readonly code: string;
  /** Only for display. Amounts are whole minor units. */
  readonly decimals: number;
  readonly issuer: string;
  readonly redeemer: string;
  /** Who freezes and thaws its owners. It is absent if nobody can. */
  readonly authority?: string;
  /** Whether that authority may spend a frozen owner's coins. */
  readonly maySeize?: boolean;
}

export const ASSET_RULE = "an asset's code is 1 to 8 capital letters and digits, and begins with a letter";

export const isAsset = (code = "") => /^([A-Z][A-Z0-9]{0,7})?$/.test(code);

/** To spread into an object, which leaves out the founding asset. */
export const ofAsset = (asset?: string): { asset?: string } => (asset ? { asset } : {});

export const show = (amount: bigint | string, asset = "") => `${amount} ${asset}`.trimEnd();

/** What these coins or outputs add up to, in each asset. */
export function sums(items: readonly { amount: bigint; asset?: string }[]): Map<string, bigint> {
  const totals = new Map<string, bigint>();
  for (const { amount, asset = "" } of items) totals.set(asset, (totals.get(asset) ?? 0n) + amount);
  return totals;
}
