// The view of the whole fleet.

/** @import { Column } from "./dom.js" */
/** @import { AttackList, Fleet, Replica, Site, Status, Tone, Traffic, Victim } from "./types.js" */
import { fetchJson } from "./api.js";
import { createAttackTable, createVictimTable } from "./attacks.js";
import {
  createBadge,
  createElement,
  createTable,
  createTile,
  getElement,
  getTypedElement,
  updateChildren,
} from "./dom.js";
import { formatCount, formatInteger, formatNames, formatQuantity } from "./format.js";
import { TrafficPlot } from "./plot.js";
import { createSiteOverview } from "./sites.js";

const MAX_LISTED_ATTACKS = 12;
const PASSING_STATUSES = ["unmitigated", "observed", "suppressed", "allowlisted", "rule_held"];

const plot = new TrafficPlot(getElement("traffic-plot"), getElement("traffic-legend"));
const siteSearch = getTypedElement("site-search", HTMLInputElement);

/**
 * @param {Fleet} fleet
 * @param {Victim[]} victims
 */
function describeAttacks(fleet, victims) {
  const siteCount = fleet.sites.filter((site) => site.reachable && site.attack_count > 0).length;
  const names = formatNames(victims.map((victim) => victim.victim));
  const passingCount = victims.filter(({ status }) => PASSING_STATUSES.includes(status)).length;
  const saturatedCount = victims.filter(({ status }) => status === "saturated").length;
  const limitedCount = victims.filter(({ status }) => status === "rate_limited").length;
  return [
    `${formatCount(fleet.attack_count, "attack")}${names && ` on ${names}`} at ${formatCount(siteCount, "site")}.`,
    passingCount > 0 ? `Not stopped for ${formatCount(passingCount, "victim")}.` : "",
    saturatedCount > 0
      ? `Not stopped for ${formatCount(saturatedCount, "victim")}, because packets are lost before the filter.`
      : "",
    limitedCount > 0
      ? `Not stopped, only limited, for ${formatCount(limitedCount, "victim")}.`
      : "",
    `Dropping ${formatQuantity(fleet.traffic.dropped_pps, "pps")}.`,
  ];
}

/**
 * @param {Fleet} fleet
 * @param {Victim[]} victims
 * @returns {{tone: Tone, text: string}}
 */
function assessFleet(fleet, victims) {
  const sentences = fleet.attack_count > 0 ? describeAttacks(fleet, victims) : [];
  if ("suppressed_flood" in fleet.alerts)
    sentences.push(
      `A flood of ${formatQuantity(fleet.traffic.suppressed_pps, "pps")} passes, because its rule was withdrawn.`,
    );
  const fullSites = fleet.alerts["uplink_full"];
  if (fullSites) sentences.push(`The uplink is full at ${formatNames(fullSites)}.`);
  if ("allowlisted_flood" in fleet.alerts)
    sentences.push("The allowlist has let a flood pass within the last minute.");
  const isCritical = sentences.length > 0;
  if (!isCritical)
    sentences.push(
      fleet.unreachable_site_count > 0 ? "No attack at the reachable sites." : "No attack.",
    );
  const staleCount = fleet.server_count - fleet.current_count;
  const alertCount = Object.keys(fleet.alerts).length;
  const problems = [
    fleet.unreachable_site_count > 0 &&
      `${formatCount(fleet.unreachable_site_count, "site")} unreachable.`,
    staleCount > 0 && `${formatCount(staleCount, "server")} not confirmed current.`,
    !fleet.replicas.some((replica) => replica.is_leader) && "The rule log has no reachable leader.",
    alertCount > 0 && `${formatCount(alertCount, "alert")}.`,
  ].filter(Boolean);
  if (staleCount === 0 && !isCritical) sentences.push("Every server is current.");
  const calmTone = problems.length > 0 ? "warning" : "good";
  return {
    tone: isCritical ? "critical" : calmTone,
    text: [...sentences, ...problems].filter(Boolean).join(" "),
  };
}

/** @param {Fleet} fleet */
function createAlerts(fleet) {
  const siteAlerts = fleet.sites.flatMap((site) => (site.reachable ? site.alerts : []));
  const lines = Object.entries(fleet.alerts).map(([code, siteNames]) => {
    const message = siteAlerts.find((alert) => alert.code === code)?.message ?? "";
    const source = siteNames.length > 1 ? `. At ${siteNames[0]}` : "";
    const text = `${code.replaceAll("_", " ")} at ${formatNames(siteNames)}${source}: ${message}`;
    return createElement("li", code === "uplink_full" ? "critical" : "warning", text);
  });
  for (const { name, alerts = [] } of fleet.replicas)
    lines.push(
      ...alerts.map((alert) => createElement("li", "warning", `${name}: ${alert.message}`)),
    );
  return lines;
}

/**
 * @param {Fleet} fleet
 * @param {Status} status
 */
function createTotals(fleet, status) {
  const { traffic } = fleet;
  return [
    createTile(
      "Dropped",
      formatQuantity(traffic.dropped_pps, "pps"),
      formatQuantity(traffic.dropped_bps, "bit/s"),
      traffic.dropped_pps > 0 ? "critical" : "",
    ),
    createTile(
      "Passed",
      formatQuantity(traffic.passed_pps, "pps"),
      formatQuantity(traffic.passed_bps, "bit/s"),
    ),
    createTile(
      "Current servers",
      `${formatInteger(fleet.current_count)} of ${formatInteger(fleet.server_count)}`,
      `${formatCount(fleet.sites.length, "site")}, ${formatCount(fleet.missing_server_count, "server")} missing`,
      fleet.current_count < fleet.server_count ? "warning" : "",
    ),
    createTile(
      "Replication lag",
      formatCount(fleet.max_lag_revisions, "revision"),
      "at the slowest server",
    ),
    createTile(
      "Global rules",
      formatInteger(status.rule_count - status.local_rule_count),
      `${formatCount(status.local_rule_count, "local rule")} at ${status.site_name}`,
    ),
  ];
}

/** @param {Replica} replica */
function createReplicaBadge(replica) {
  if (!replica.reachable) return createBadge("critical", "unreachable");
  if (!replica.ready) return createBadge("warning", "not ready");
  return replica.is_leader ? createBadge("good", "leader") : createBadge("neutral", "follower");
}

/** @type {Column<Replica>[]} */
const REPLICA_COLUMNS = [
  { title: "Replica", render: (replica) => replica.name },
  { title: "State", render: createReplicaBadge },
  { title: "Revision", className: "number", render: (replica) => formatInteger(replica.revision) },
];

/** @param {Site[]} sites */
function renderSites(sites) {
  const name = siteSearch.value.trim().toLowerCase();
  updateChildren(
    getElement("sites"),
    ...createSiteOverview(sites.filter((site) => site.name.toLowerCase().includes(name))),
  );
  siteSearch.oninput = () => renderSites(sites);
}

/**
 * @param {Traffic} traffic
 * @param {Site[]} sites
 */
function renderTraffic(traffic, sites) {
  plot.drawTraffic(traffic);
  const names = sites.filter((site) => !site.reachable).map((site) => site.name);
  const note = getElement("traffic-note");
  note.hidden = names.length === 0;
  updateChildren(note, `The whole plot omits the unreachable sites: ${formatNames(names)}.`);
}

/** @param {Status} status */
export async function refreshOverview(status) {
  /** @type {[Fleet, AttackList, Traffic, {victims: Victim[]}]} */
  const [fleet, attackList, traffic, { victims }] = await Promise.all([
    fetchJson("v1/fleet"),
    fetchJson("v1/attacks", { limit: String(MAX_LISTED_ATTACKS) }),
    fetchJson("v1/traffic"),
    fetchJson("v1/fleet/victims"),
  ]);
  const { tone, text } = assessFleet(fleet, victims);
  getElement("headline").className = `banner ${tone}`;
  updateChildren(getElement("headline"), text);
  updateChildren(getElement("alerts"), ...createAlerts(fleet));
  const siteNames = new Map(fleet.sites.map(({ site, name }) => [site, name]));
  updateChildren(
    getElement("victims"),
    ...(victims.length > 0 ? [createVictimTable(victims, siteNames)] : []),
  );
  updateChildren(getElement("totals"), ...createTotals(fleet, status));
  updateChildren(getElement("log-revision"), `revision ${formatInteger(fleet.revision)}`);
  updateChildren(
    getElement("replicas"),
    createTable(fleet.replicas, REPLICA_COLUMNS, "The directory lists no replica."),
  );
  const listedText =
    attackList.active_count > attackList.attacks.length
      ? `, the first ${attackList.attacks.length} listed`
      : "";
  updateChildren(
    getElement("attack-count"),
    `${formatInteger(attackList.active_count)} ongoing${listedText}`,
  );
  updateChildren(getElement("attacks"), createAttackTable(attackList.attacks));
  renderSites(fleet.sites);
  renderTraffic(traffic, fleet.sites);
  getElement("overview-view").ariaBusy = null;
}
