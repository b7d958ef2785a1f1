// The table of history entries.

/** @import { Column } from "./dom.js" */
/** @import { HistoryEntry, Rule, Tone } from "./types.js" */
import { createBadge, createElement, createLink, createMatch, createTable } from "./dom.js";
import { formatDateTime, formatQuantity } from "./format.js";
import { buildLink } from "./route.js";
import { createActionBadge, describeAuthor, describeCause } from "./rules.js";

/** @type {Record<string, Tone>} */
const TONES = {
  attack_started: "critical",
  refuse: "critical",
  withdraw: "warning",
  override: "warning",
};

/** @param {HistoryEntry} entry */
function describeSubject({ type, rule, attack, message, policy = {} }) {
  if (attack)
    return createLink(
      buildLink({ attack: attack.id }),
      `${attack.victim}: ${attack.status.replace("_", " ")}, peak ${formatQuantity(attack.peak_pps, "pps")}`,
    );
  if (!rule) {
    const settings = Object.entries(policy)
      .filter(([, value]) => value !== null && String(value) !== "")
      .map(([key, value]) => `${key}=${JSON.stringify(value).replaceAll('"', "")}`);
    return [settings.join(" "), message].filter(Boolean).join("; ") || type;
  }
  const subject = createMatch(rule.match);
  subject.prepend(createElement("code", "", rule.id), createActionBadge(rule));
  return subject;
}

/** @param {HistoryEntry} entry */
function describeOrigin({ type, rule, author, message }) {
  if (!rule) return author ? describeAuthor(author) : "";
  return message ?? (type === "withdraw" ? describeAuthor(rule.author) : describeCause(rule));
}

/** @type {Column<HistoryEntry>[]} */
const COLUMNS = [
  { title: "Time (UTC)", render: (entry) => formatDateTime(entry.time_unix_ms) },
  { title: "Event", render: (entry) => createBadge(TONES[entry.type] ?? "neutral", entry.type) },
  { title: "Subject", className: "text", render: describeSubject },
  { title: "Who and why", className: "text", render: describeOrigin },
];

/** @param {HistoryEntry[]} entries */
export function createHistoryTable(entries) {
  // The entries of an attack have no author.
  const columns = entries.every((entry) => entry.attack) ? COLUMNS.slice(0, -1) : COLUMNS;
  return createTable(entries, columns, "No matching entries.");
}

/**
 * Returns the entries that created `rules`.
 * @param {Rule[]} rules
 * @returns {HistoryEntry[]}
 */
export function listCreations(rules) {
  return rules.map((rule) => ({ type: "create", time_unix_ms: rule.created_at_unix_ms, rule }));
}
