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
} from "./dom.js";
import {
  formatDateTime,
  formatDuration,
  formatFieldValue,
  formatInteger,
  formatNames,
  formatQuantity,
} from "./format.js";
import { createHistoryTable } from "./history.js";
import { buildLink } from "./route.js";
import { loadRuleTable } from "./rules.js";

const MAX_LISTED_MATCHES = 3;
const MAX_LISTED_HEADERS = 5;

/** @param {Attack} attack */
function getSiteName(attack) {
  return attack.site_name ?? `site ${attack.site}`;
}

/** @param {Attack} attack */
function formatDroppedPackets({ dropped_packets: count }) {
  return count === null ? "unknown" : formatQuantity(count, "");
}

/** @param {{active?: boolean, status: string}} attack */
function createStatusBadge({ active = true, status }) {
  if (!active && status === "suppressed")
    return createBadge("neutral", "suppressed, no longer measured");
  if (!active) return createBadge("neutral", `ended, ${status}`);
  if (status === "mitigated") return createBadge("good", status);
  return createBadge(status === "unmitigated" ? "critical" : "warning", status);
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
      { title: "Victim", render: (attack) => attack.victim },
      { title: "Site", render: getSiteName },
      {
        title: "Peak",
        className: "number",
        render: (attack) => formatQuantity(attack.peak_pps, "pps"),
      },
      { title: "Dropped", className: "number", render: formatDroppedPackets },
      { title: "Start (UTC)", render: (attack) => formatDateTime(attack.started_at_unix_ms) },
      {
        title: "Duration",
        className: "number",
        render: (attack) => formatDuration(attack.duration_ms),
      },
      { title: "Signature", className: "text", render: createSignature },
      {
        title: "Attack",
        render: ({ id }) => createLink(buildLink({ attack: id }), createElement("code", "", id)),
      },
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
    const href = URL.createObjectURL(await (await sendRequest(`v1/attacks/${id}/pcap`)).blob());
    Object.assign(createElement("a", ""), { href, download: `attack-${id}.pcap` }).click();
    URL.revokeObjectURL(href);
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
    createTile("Packets dropped", formatDroppedPackets(attack), "estimated from samples"),
  ];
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

/** @param {string} id */
export async function loadAttack(id) {
  /** @type {Attack} */
  const attack = await fetchJson(`v1/attacks/${encodeURIComponent(id)}`);
  /** @type {HistoryPage} */
  const timeline = await fetchJson("v1/history", { attack: id, category: "attack" });
  // The rules that are in force now may belong to a later attack on the same victim.
  const rules = attack.active
    ? await loadRuleTable({ address: attack.victim, origin: "automatic", limit: "20" })
    : null;
  const createLine = (/** @type {string} */ text) => createElement("p", "", text);
  const factors = (attack.evidence.factors ?? []).map(({ name, points }) =>
    createLine(`${name.replaceAll("_", " ")}: ${points > 0 ? "+" : ""}${points} points`),
  );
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
      ` ${attack.victim} at ${getSiteName(attack)}. ${attack.active ? "Now" : "When last measured"}: ${attack.status_reason}.`,
    ),
    createLine(
      `Started ${formatDateTime(attack.started_at_unix_ms)} UTC, duration ${formatDuration(attack.duration_ms)}`,
    ),
    createAttackTiles(attack),
    createSection("Evidence", factors),
    createSection("Missing evidence", attack.missing_evidence.map(createLine)),
    createSection("A rule that you could add", suggestion),
    createSection("Matches", attack.matches.map(createMatch)),
    createSection("This server's automatic rules for the victim", rules ? [rules.table] : []),
    createSection("Sampled packets", [
      createHeaderTable(attack.evidence),
      createButton("", () => downloadEvidence(attack.id), "Download pcap"),
    ]),
    createSection("Timeline", [createHistoryTable(timeline.entries)]),
  ];
}
