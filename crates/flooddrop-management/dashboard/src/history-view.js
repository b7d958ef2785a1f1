// The view that searches every site's attacks and this server's history.

/** @import { AttackList, HistoryPage } from "./types.js" */
import { ApiError, fetchJson } from "./api.js";
import { createAttackTable } from "./attacks.js";
import { createElement, createListNotes } from "./dom.js";
import { formatDateTime, formatNames } from "./format.js";
import { createHistoryTable, listCreations } from "./history.js";
import { createPager, getPageParameters } from "./pager.js";
import { getParameter } from "./route.js";

const MAX_LISTED_ATTACKS = 200;
/** Leaves room for the history below. */
const MAX_PREVIEWED_ATTACKS = 10;

const TIME_PATTERN = /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d)(:\d\d)?)?$/;
const [DAY_MS, MINUTE_MS, SECOND_MS] = [86_400_000, 60_000, 1000];

/**
 * Returns the first and the last millisecond of the day, minute or second in a parameter.
 * @param {string} name
 */
export function parseInterval(name) {
  const text = getParameter(name).trim();
  if (!text) return null;
  const [, date, minute, second] = TIME_PATTERN.exec(text) ?? [];
  const firstMs = Date.parse(`${date ?? ""}T${minute ?? "00:00"}${second ?? ":00"}Z`);
  // Date.parse reads 30 February as a day of March.
  if (!(firstMs >= 0) || !formatDateTime(firstMs).startsWith(date ?? ""))
    throw new ApiError(400, `"${text}" is not a time such as 2026-03-14 or 2026-03-14 09:30.`);
  const lengthMs = second ? SECOND_MS : minute ? MINUTE_MS : DAY_MS;
  return { firstMs, lastMs: firstMs + lengthMs - 1 };
}

export function getConditions() {
  const [sinceMs, untilMs] = [parseInterval("since")?.firstMs, parseInterval("until")?.lastMs];
  if ((sinceMs ?? 0) > (untilMs ?? Infinity)) throw new ApiError(400, "From is later than To.");
  return {
    address: getParameter("address").trim(),
    since_unix_ms: String(sinceMs ?? ""),
    until_unix_ms: String(untilMs ?? ""),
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
  const conditions = getConditions();
  /** @type {HistoryPage} */
  const page = await fetchJson("v1/history", {
    ...conditions,
    ...getPageParameters(),
    category,
  });
  const content = [
    createElement("h2", "", "Changes at this server"),
    createHistoryTable(page.entries),
    createPager(page.next_cursor),
  ];
  const startMs = page.recorded_since_unix_ms ?? 0;
  if (page.next_cursor === null && startMs > Number(conditions.since_unix_ms))
    content.push(
      createElement(
        "p",
        "note",
        `This server's records start at ${formatDateTime(startMs)} UTC. Another server may have earlier changes.`,
      ),
    );
  if (page.live_rules.length === 0) return content;
  return [
    ...content,
    createElement("h2", "", "Rules that were live throughout"),
    createHistoryTable(listCreations(page.live_rules)),
    ...createListNotes({ is_truncated: page.has_more_live_rules, unreachable_sites: [] }),
  ];
}
