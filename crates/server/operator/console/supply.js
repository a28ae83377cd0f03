// The money supply. It comes from an audit, which holds up each lane while it counts, so it is taken only on request.

import { get } from "./api.js";
import { counted, make, money } from "./dom.js";

export async function countSupply() {
  const { minted, redeemed, unspent, assets = {}, coins, problems, unsettled } = await get("/v1/admin/audit");
  const faults = problems.slice(0, problems.length - unsettled);
  const [hasOthers, passed] = [Object.keys(assets).length > 0, problems.length === 0];
  const apart = hasOthers ? ", for all assets together. `tollgate audit --offline` checks each by itself" : "";
  const normal = passed ? `passed${apart}` : "payments are under way, so the sums are of slightly different moments";
  const books = (it, code) =>
    `${money(BigInt(it.minted) - BigInt(it.redeemed), code)} in circulation: ${money(it.minted)} minted, ${money(it.redeemed)} redeemed`;
  const ofEach = {
    "the founding asset": books({ minted, redeemed }),
    ...Object.fromEntries(Object.entries(assets).map(([code, it]) => [code, books(it, code)])),
    unspent: `${counted(coins, "coin")} of all assets`,
  };
  const ofOne = {
    "in circulation": make("b", money(BigInt(minted) - BigInt(redeemed))),
    minted: money(minted),
    redeemed: money(redeemed),
    unspent: `${money(unspent)}, in ${counted(coins, "coin")}`,
  };
  return {
    ...(hasOthers ? ofEach : ofOne),
    audit: faults.length > 0 ? `failed: ${faults.slice(0, 3).join("; ")}` : normal,
    "counted at": new Date().toISOString(),
  };
}
