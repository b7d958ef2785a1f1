// The overview for a token with prefixes: the attacks on them, and nothing of the fleet.

/** @import { AttackList, Token } from "./types.js" */
import { fetchJson } from "./api.js";
import { createAttackTable } from "./attacks.js";
import { getElement, updateChildren } from "./dom.js";
import { formatCount, formatInteger, formatNames } from "./format.js";

const MAX_LISTED_ATTACKS = 12;
/** Each refresh searches every site. */
const REFRESH_INTERVAL_MS = 2500;

let lastRefresh = { tokenName: "", timeMs: 0 };

/**
 * @param {Token} token
 * @param {AttackList} list
 */
function describeAttacks(token, { active_count, unreachable_sites }) {
  const attacks = active_count > 0 ? formatCount(active_count, "attack") : "No attack";
  const sentences = [`${attacks} on ${formatNames(token.prefixes)}.`];
  if (unreachable_sites.length > 0)
    sentences.push(`These sites did not answer: ${formatNames(unreachable_sites)}.`);
  return sentences.join(" ");
}

/** @param {Token} token */
export async function refreshTokenOverview(token) {
  const isRecent = performance.now() - lastRefresh.timeMs < REFRESH_INTERVAL_MS;
  const view = getElement("overview-view");
  if (token.name === lastRefresh.tokenName && isRecent && !view.ariaBusy) return;
  /** @type {AttackList} */
  const list = await fetchJson("v1/attacks", { limit: String(MAX_LISTED_ATTACKS) });
  lastRefresh = { tokenName: token.name, timeMs: performance.now() };
  const calmTone = list.unreachable_sites.length > 0 ? "warning" : "good";
  getElement("headline").className = `banner ${list.active_count > 0 ? "critical" : calmTone}`;
  updateChildren(getElement("headline"), describeAttacks(token, list));
  updateChildren(getElement("attack-count"), `${formatInteger(list.active_count)} ongoing`);
  updateChildren(getElement("attacks"), createAttackTable(list.attacks));
  view.ariaBusy = null;
}
