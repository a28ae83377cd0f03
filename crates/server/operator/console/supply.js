// The money supply. It comes from an audit, which holds up each lane while it counts, so it is taken only on request.

import { get } from "./api.js";
import { counted, make, whole } from "./dom.js";

export async function countSupply() {
  const { minted, redeemed, unspent, assets = {}, coins, problems, unsettled } = await get("/v1/admin/audit");
  const faults = problems.slice(0, problems.length - unsettled);
  const normal = problems.length === 0 ? "passed" : "payments are under way, so the sums are of slightly different moments";
  const others = Object.entries(assets).map(([code, it]) => [
    code,
    `${whole(BigInt(it.unspent))} in circulation: ${whole(BigInt(it.minted))} minted, ${whole(BigInt(it.redeemed))} redeemed`,
  ]);
  return {
    "in circulation": make("b", whole(BigInt(minted) - BigInt(redeemed))),
    minted: whole(BigInt(minted)),
    redeemed: whole(BigInt(redeemed)),
    ...(others.length === 0
      ? { unspent: `${whole(BigInt(unspent))}, in ${counted(coins, "coin")}` }
      : { ...Object.fromEntries(others), unspent: `${counted(coins, "coin")} of all assets` }),
    audit: faults.length > 0 ? `failed: ${faults.slice(0, 3).join("; ")}` : normal,
    "counted at": new Date().toISOString(),
  };
}
