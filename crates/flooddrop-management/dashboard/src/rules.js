// The table of rules, and the view that searches them.

/** @import { Column } from "./dom.js" */
/** @import { Author, Rule, Status } from "./types.js" */
import { fetchJson } from "./api.js";
import { confirmDeletion } from "./confirmation.js";
import {
  createBadge,
  createButton,
  createElement,
  createListNotes,
  createMatch,
  createTable,
} from "./dom.js";
import { formatExpiry, formatNames, formatQuantity } from "./format.js";
import { createPager, getPageParameters } from "./pager.js";
import { getParameter } from "./route.js";

const MAX_REMOTE_RULES = 100;

/** @type {Map<number, string>} */
const siteNames = new Map();

/** @param {Author} author */
export function describeAuthor(author) {
  const claimedName = author.user && `${author.user} (unverified)`;
  const name = author.token ?? claimedName;
  return [name || "operator", author.reason].filter(Boolean).join(": ");
}

/** @param {Rule} rule */
export function describeCause({ origin, evidence, author }) {
  if (origin !== "automatic" || !evidence) return describeAuthor(author);
  if (evidence.rate_pps === null) return "detector";
  return `detector: ${formatQuantity(evidence.rate_pps, "pps")} to ${evidence.victim}, normally ${formatQuantity(evidence.baseline_pps, "pps")}`;
}

/** @param {Rule} rule */
export function createActionBadge({ action, mode, rule_mode: ruleMode, pps = 0, per_source }) {
  if (ruleMode === "observe") return createBadge("neutral", `${action}, only counting`);
  if (mode === "observe") return createBadge("neutral", `${action}, observed here`);
  if (mode === "mixed") return createBadge("warning", `${action}, partly observed here`);
  const limit = `limit ${formatQuantity(pps, "pps")}${per_source ? " per source" : ""}`;
  if (action === "rate_limit") return createBadge("warning", limit);
  return createBadge(action === "allow" ? "good" : "critical", action);
}

/** @param {Rule} rule */
function describeScope({ scope, copy_id: copyId, sites, feed }) {
  if (copyId) return "local and global";
  if (sites?.length)
    return `only ${formatNames(sites.map((site) => siteNames.get(site) ?? `site ${site}`))}`;
  return feed ? `feed ${feed}` : scope;
}

/** @param {Rule} rule */
function describeWithdrawal(rule) {
  if (rule.origin === "automatic")
    return "Every automatic rule that overlaps this match ends too. Matching packets will pass unless an operator's rule drops them, and detection will ignore them until the suppression ends.";
  return rule.action === "allow"
    ? "Other rules will be able to drop matching packets."
    : "Matching packets will pass, unless another rule drops them.";
}

/**
 * Returns the rule's current version, unless more than its expiry differs from `rule`.
 * @param {Rule} rule
 */
async function fetchEqualVersion(rule) {
  /** @type {Rule} */
  const current = await fetchJson(`v1/rules/${rule.id}`);
  const keys = /** @type {const} */ ([
    "origin",
    "action",
    "pps",
    "per_source",
    "match",
    "rule_mode",
    "sites",
  ]);
  const isEqual = keys.every((key) => JSON.stringify(current[key]) === JSON.stringify(rule[key]));
  return isEqual ? current.version : null;
}

/** @param {Rule} rule */
function confirmWithdrawal(rule) {
  const precondition = { version: rule.version, fetchEqualVersion: () => fetchEqualVersion(rule) };
  confirmDeletion({
    path: `v1/rules/${rule.id}`,
    // A local rule never changes.
    ...(rule.scope === "local" ? {} : { precondition }),
    title: `Withdraw rule ${rule.id}`,
    match: rule.match,
    effect: describeWithdrawal(rule),
    buttonText: "Withdraw on every server",
  });
}

/** @type {Column<Rule>} */
const PACKET_COLUMN = {
  title: "Packets here",
  className: "number",
  render: (rule) => formatQuantity(rule.counters.packets, ""),
};

/** @type {Column<Rule>[]} */
const COLUMNS = [
  { title: "ID", render: (rule) => createElement("code", "", rule.id) },
  { title: "Action", render: createActionBadge },
  { title: "Match", className: "text", render: (rule) => createMatch(rule.match) },
  { title: "Who and why", className: "text", render: describeCause },
  { title: "Scope", render: describeScope },
  PACKET_COLUMN,
  { title: "Expires in", className: "number", render: formatExpiry },
  {
    title: "",
    className: "number",
    render: (rule) => createButton("", () => confirmWithdrawal(rule), "Withdraw"),
  },
];

/**
 * Returns a table of this server's matching rules, and the cursor of the next page.
 * @param {Record<string, string>} conditions
 */
export async function loadRuleTable(conditions) {
  /** @type {{rules: Rule[], next_cursor: string | null}} */
  const page = await fetchJson("v1/rules", { ...conditions, group: "true" });
  if (siteNames.size === 0 && page.rules.some((rule) => rule.sites?.length)) {
    /** @type {{sites: {id: number, name: string}[]}} */
    const directory = await fetchJson("v1/directory");
    for (const { id, name } of directory.sites) siteNames.set(id, name);
  }
  return {
    table: createTable(page.rules, COLUMNS, "No matching rules on this server."),
    nextCursor: page.next_cursor,
  };
}

function getConditions() {
  return Object.fromEntries(
    ["search", "action", "origin"].map((name) => [name, getParameter(name)]),
  );
}

export async function searchRules() {
  const { table, nextCursor } = await loadRuleTable({ ...getConditions(), ...getPageParameters() });
  return [table, createPager(nextCursor)];
}

export async function searchRemoteRules() {
  /** @type {[Status, {rules: (Rule & {site_name: string})[], is_truncated: boolean, unreachable_sites: string[]}]} */
  const [status, list] = await Promise.all([
    fetchJson("v1/status"),
    fetchJson("v1/fleet/rules", { ...getConditions(), limit: String(MAX_REMOTE_RULES) }),
  ]);
  const rows = list.rules
    .filter((rule) => rule.site_name !== status.site_name)
    .map((rule) => ({ id: `${rule.site_name} ${rule.id}`, rule }));
  /** @type {Column<(typeof rows)[number]>[]} */
  const columns = [{ title: "Site", render: ({ rule }) => rule.site_name }];
  for (const column of COLUMNS.filter((column) => column !== PACKET_COLUMN))
    columns.push({ ...column, render: ({ rule }) => column.render(rule) });
  return [
    createTable(rows, columns, "No matching local rules at other sites."),
    ...createListNotes(list),
  ];
}
