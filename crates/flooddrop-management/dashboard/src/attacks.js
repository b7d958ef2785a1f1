// The table of attacks, and one attack's evidence, rules and timeline.

/** @import { Column, Content } from "./dom.js" */
/** @import { Attack, Evidence, HistoryPage, Victim } from "./types.js" */
import { describeError, fetchJson, sendRequest } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createLink,
  createMatch,
  createTable,
  createTile,
  saveFile,
} from "./dom.js";
import {
  formatDateTime,
  formatDuration,
  formatFieldValue,
  formatInteger,
  formatNames,
  formatQuantity,
} from "./format.js";
import { createHistoryTable, listCreations } from "./history.js";
import { buildLink } from "./route.js";
import { loadRuleTable } from "./rules.js";
import { createScoreTable } from "./signals.js";

const MAX_LISTED_MATCHES = 3;
const MAX_LISTED_HEADERS = 5;
const MAX_LISTED_RULES = 20;
/** A rule that ends the measurement of an attack can follow the last one by this long. */
const MEASUREMENT_DELAY_MS = 3000;
const CRITICAL_STATUSES = ["unmitigated", "saturated"];

/** @param {Attack} attack */
function getSiteName(attack) {
  return attack.site_name ?? `site ${attack.site}`;
}

/** @param {number | null} count */
function formatPackets(count) {
  return formatQuantity(count, "");
}

/** @param {{active?: boolean, status: string}} attack */
export function createStatusBadge({ active = true, status }) {
  if (!active && status === "allowlisted")
    return createBadge("neutral", `${status}, no longer measured`);
  if (!active)
    return createBadge(
      CRITICAL_STATUSES.includes(status) ? "warning" : "neutral",
      `ended, ${status}`,
    );
  if (status === "mitigated") return createBadge("good", status);
  return createBadge(CRITICAL_STATUSES.includes(status) ? "critical" : "warning", status);
}

/** @param {{id: string, victim: string}} attack */
export function createVictimLink({ id, victim }) {
  const link = createLink(buildLink({ attack: id }), createElement("code", "", id));
  return createElement("div", "", createElement("div", "", victim), link);
}

/** @param {Victim} victim */
function createVictimBadge({ status, sites, status_sites: statusSites }) {
  const badge = createStatusBadge({ status });
  if (statusSites.length < sites.length)
    badge.append(` at ${String(statusSites.length)} of ${String(sites.length)} sites`);
  return badge;
}

/** @param {Attack} attack */
function createSignature({ matches }) {
  if (matches.length === 0) return createElement("span", "muted", "no automatic rule");
  const omittedCount = matches.length - MAX_LISTED_MATCHES;
  return createElement(
    "div",
    "",
    ...matches.slice(0, MAX_LISTED_MATCHES).map(createMatch),
    omittedCount > 0 ? `and ${omittedCount} more` : "",
  );
}

/** @param {Attack[]} attacks */
export function createAttackTable(attacks, emptyText = "No recent attack.") {
  return createTable(
    attacks,
    [
      { title: "Status", render: createStatusBadge },
      { title: "Victim and attack", className: "text", render: createVictimLink },
      { title: "Site", render: getSiteName },
      {
        title: "Peak",
        className: "number",
        render: (attack) => formatQuantity(attack.peak_pps, "pps"),
      },
      {
        title: "Dropped",
        className: "number",
        render: (attack) => formatPackets(attack.dropped_packets),
      },
      {
        title: "Passed",
        className: "number",
        render: (attack) => formatPackets(attack.passed_packets),
      },
      { title: "Start (UTC)", render: (attack) => formatDateTime(attack.started_at_unix_ms) },
      {
        title: "Duration",
        className: "number",
        render: (attack) => formatDuration(attack.duration_ms),
      },
      { title: "Signature", className: "text", render: createSignature },
    ],
    emptyText,
  );
}

/**
 * @param {Victim[]} victims
 * @param {Map<number, string>} siteNames
 */
export function createVictimTable(victims, siteNames) {
  /** @type {(title: string, key: "excess_pps" | "passed_pps" | "dropped_pps") => Column<Victim>} */
  const createRateColumn = (title, key) => ({
    title,
    className: "number",
    render: (victim) => formatQuantity(victim[key], "pps"),
  });
  return createTable(
    victims.map((victim) => ({ ...victim, id: victim.victim })),
    [
      {
        title: "Victim",
        className: "text",
        render: (victim) => createLink(buildLink({ attack: victim.attack_id }), victim.victim),
      },
      { title: "Status", render: createVictimBadge },
      {
        title: "Sites",
        className: "text",
        render: ({ sites }) =>
          formatNames(sites.map((site) => siteNames.get(site) ?? `site ${site}`)),
      },
      createRateColumn("Above normal", "excess_pps"),
      createRateColumn("Dropped", "dropped_pps"),
      createRateColumn("Passed", "passed_pps"),
    ],
    "",
  );
}

/** @param {string} id */
async function downloadEvidence(id) {
  try {
    saveFile(await (await sendRequest(`v1/attacks/${id}/pcap`)).blob(), `attack-${id}.pcap`);
  } catch (error) {
    alert(describeError(error));
  }
}

/**
 * @param {string} title
 * @param {number} matchedCount
 * @param {number} sampleCount
 * @param {string} population The traffic that was sampled.
 */
function createShareTile(title, matchedCount, sampleCount, population) {
  const share =
    sampleCount > 0 ? `${Number(((100 * matchedCount) / sampleCount).toPrecision(3))}%` : "unknown";
  return createTile(
    title,
    share,
    `${formatInteger(matchedCount)} of ${formatInteger(sampleCount)} samples of ${population}`,
  );
}

/** @param {Evidence} evidence */
function createHeaderTable(evidence) {
  const headers = evidence.example_headers.slice(0, MAX_LISTED_HEADERS);
  const fields = [...new Set(headers.flatMap(Object.keys))];
  return createTable(
    headers,
    fields.map((field) => ({
      title: field,
      render: (header) => createElement("code", "", formatFieldValue(field, header[field] ?? "")),
    })),
    "No header was kept.",
  );
}

/** @param {Attack} attack */
function createAttackTiles(attack) {
  const { evidence } = attack;
  const tiles = [
    createTile(
      "Peak above normal",
      formatQuantity(attack.peak_pps, "pps"),
      formatQuantity(attack.peak_bps, "bit/s"),
    ),
    createTile(
      "Normal rate",
      formatQuantity(evidence.baseline_pps, "pps"),
      `threshold ${formatQuantity(evidence.threshold_pps, "pps")} above it`,
    ),
    createTile("Packets dropped", formatPackets(attack.dropped_packets), "estimated from samples"),
    createTile(
      "Attack packets passed",
      formatPackets(attack.passed_packets),
      attack.observed_packets
        ? `rules would have dropped ${formatPackets(attack.observed_packets)}`
        : "above the normal rate",
    ),
  ];
  if (attack.lost_packets)
    tiles.push(
      createTile(
        "Packets lost",
        formatPackets(attack.lost_packets),
        "before the filter",
        "critical",
      ),
    );
  if (attack.shed_packets)
    tiles.push(
      createTile(
        "Packets shed",
        formatPackets(attack.shed_packets),
        "of those that no rule dropped",
      ),
    );
  if (attack.matches.length > 0)
    tiles.push(
      createShareTile(
        "Matched at detection",
        evidence.matched_sample_count,
        evidence.sample_count,
        "the attacked service",
      ),
      createShareTile(
        "Matched before the attack",
        evidence.matched_baseline_sample_count,
        evidence.baseline_sample_count,
        "the site",
      ),
    );
  return createElement("dl", "tiles", ...tiles);
}

/**
 * Returns an empty section if there is no `content`, so that the other sections keep their indexes.
 * @param {string} title
 * @param {Content[]} content
 */
function createSection(title, content) {
  const children = content.length > 0 ? [createElement("h3", "", title), ...content] : [];
  return createElement("section", "", ...children);
}

/**
 * Returns a table of the operators' rules for the victim during `attack`, if there were any.
 * @param {Attack} attack
 */
async function loadOperatorRules(attack) {
  /** @type {HistoryPage} */
  const page = await fetchJson("v1/history", {
    category: "operator",
    address: attack.victim,
    since_unix_ms: String(attack.started_at_unix_ms),
    until_unix_ms: String(attack.started_at_unix_ms + attack.duration_ms + MEASUREMENT_DELAY_MS),
    limit: String(MAX_LISTED_RULES),
  });
  const entries = [...page.entries, ...listCreations(page.live_rules)];
  return entries.length > 0 ? [createHistoryTable(entries)] : [];
}

/** @param {string} id */
export async function loadAttack(id) {
  /** @type {Attack} */
  const attack = await fetchJson(`v1/attacks/${encodeURIComponent(id)}`);
  /** @type {HistoryPage} */
  const timeline = await fetchJson("v1/history", { attack: id, category: "attack" });
  // The rules that are in force now may belong to a later attack on the same victim.
  const rules = attack.active
    ? await loadRuleTable({ address: attack.victim, limit: String(MAX_LISTED_RULES) })
    : null;
  const operatorRules = attack.active ? [] : await loadOperatorRules(attack);
  const createLine = (/** @type {string} */ text) => createElement("p", "", text);
  const suggestion = attack.suggested_match
    ? [
        createMatch(attack.suggested_match),
        createLine(
          "It may drop legitimate traffic: try it with flooddrop rule add --dry-run first.",
        ),
      ]
    : [];
  return [
    createElement(
      "p",
      "",
      createStatusBadge(attack),
      ` ${attack.victim} at ${getSiteName(attack)}. ${attack.active ? "Now" : "Overall"}: ${attack.status_reason}.`,
    ),
    createLine(
      `Started ${formatDateTime(attack.started_at_unix_ms)} UTC, duration ${formatDuration(attack.duration_ms)}`,
    ),
    createAttackTiles(attack),
    createSection("Evidence", createScoreTable(attack.evidence.factors ?? [])),
    createSection("Missing evidence", attack.missing_evidence.map(createLine)),
    createSection("A rule that you could add", suggestion),
    createSection("Matches", attack.matches.map(createMatch)),
    createSection("This server's rules for the victim", rules ? [rules.table] : []),
    createSection("Operators' rules for the victim during the attack", operatorRules),
    createSection("Sampled packets", [
      createHeaderTable(attack.evidence),
      createButton("", () => downloadEvidence(attack.id), "Download pcap"),
      createElement(
        "p",
        "muted",
        "The pcap is rebuilt from sampled header fields: only the fields that a rule can match are real. A capture has real bytes.",
      ),
      createLink(
        `#top?${new URLSearchParams({ match: `dst_addr=${attack.victim}`, site_name: attack.site_name ?? "" })}`,
        "Show or capture the victim's traffic now",
      ),
    ]),
    createSection("Timeline", [createHistoryTable(timeline.entries)]),
  ];
}
