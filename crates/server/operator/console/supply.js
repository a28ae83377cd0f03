// The money supply. It comes from an audit, which holds up each lane while it counts, so it is taken only on request.

import { get } from "./api.js";
import { counted, make, whole } from "./dom.js";

export async function countSupply() {
  const { minted, redeemed, unspent, coins, problems, unsettled } = await get("/v1/admin/audit");
  const faults = problems.slice(0, problems.length - unsettled);
  const normal = problems.length === 0 ? "passed" : "payments are under way, so the sums are of slightly different moments";
  return {
    "in circulation": make("b", whole(BigInt(minted) - BigInt(redeemed))),
    minted: whole(BigInt(minted)),
    redeemed: whole(BigInt(redeemed)),
    unspent: `${whole(BigInt(unspent))}, in ${counted(coins, "coin")}`,
    audit: faults.length > 0 ? `failed: ${faults.slice(0, 3).join("; ")}` : normal,
    "counted at": new Date().toISOString(),
  };
}
