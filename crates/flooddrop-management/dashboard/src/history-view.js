// The view that searches every site's attacks and this server's history.

/** @import { AttackList, HistoryPage } from "./types.js" */
import { ApiError, fetchJson } from "./api.js";
import { createAttackTable } from "./attacks.js";
import { createElement, createListNotes } from "./dom.js";
import { formatDateTime, formatNames } from "./format.js";
import { createHistoryTable } from "./history.js";
import { createPager, getPageParameters } from "./pager.js";
import { getParameter } from "./route.js";

const MAX_LISTED_ATTACKS = 200;
/** Leaves room for the history below. */
const MAX_PREVIEWED_ATTACKS = 10;

function getConditions() {
  const [since, until] = [getParameter("since"), getParameter("until")];
  if (since && until && since > until) throw new ApiError(400, "From is later than To.");
  const convertToUnixMs = (/** @type {string} */ text, offsetMs = 0) =>
    text && String(Math.max(0, Date.parse(`${text}Z`) + offsetMs));
  // The interval includes the whole of its last minute, or second.
  const resolutionMs = until.split(":").length > 2 ? 1000 : 60_000;
  return {
    address: getParameter("address").trim(),
    since_unix_ms: convertToUnixMs(since),
    until_unix_ms: convertToUnixMs(until, resolutionMs - 1),
  };
}

export async function searchAttacks() {
  const category = getParameter("category");
  if (category && category !== "attack") return [];
  const limit = String(category ? MAX_LISTED_ATTACKS : MAX_PREVIEWED_ATTACKS);
  const conditions = getConditions();
  conditions.since_unix_ms ||= "0";
  /** @type {AttackList} */
  const list = await fetchJson("v1/attacks", { ...conditions, limit });
  const notes = createListNotes(list);
  if (list.incomplete_sites.length > 0) {
    const names = formatNames(list.incomplete_sites.map((site) => site.name));
    const unixMs = Math.max(...list.incomplete_sites.map((site) => site.complete_since_unix_ms));
    notes.push(
      createElement(
        "p",
        "note",
        `Attacks before ${formatDateTime(unixMs)} UTC may be missing from the records of ${names}.`,
      ),
    );
  }
  return [
    createElement("h2", "", "Attacks at every site"),
    createAttackTable(list.attacks, "No matching attack is on record."),
    ...notes,
  ];
}

export async function searchHistory() {
  const category = getParameter("category");
  if (category === "attack") return [];
  /** @type {HistoryPage} */
  const page = await fetchJson("v1/history", {
    ...getConditions(),
    ...getPageParameters(),
    category,
  });
  const content = [
    createElement("h2", "", "Changes at this server"),
    createHistoryTable(page.entries),
    createPager(page.next_cursor),
  ];
  if (page.live_rules.length === 0) return content;
  const creations = page.live_rules.map((rule) => ({
    type: "create",
    time_unix_ms: rule.created_at_unix_ms,
    rule,
  }));
  return [
    ...content,
    createElement("h2", "", "Rules that were live throughout"),
    createHistoryTable(creations),
    ...createListNotes({ is_truncated: page.has_more_live_rules, unreachable_sites: [] }),
  ];
}
