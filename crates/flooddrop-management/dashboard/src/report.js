// The incidents and the rules' packets of an interval, over all sites.

/** @import { Column } from "./dom.js" */
/** @import { Incident, PacketTotals, Report, RuleTotals } from "./types.js" */
import { fetchJson } from "./api.js";
import { createStatusBadge, createVictimLink } from "./attacks.js";
import { createElement, createLink, createMatch, createTable, getElement } from "./dom.js";
import {
  formatCount,
  formatDateTime,
  formatDuration,
  formatNames,
  formatQuantity,
} from "./format.js";
import { getConditions } from "./history-view.js";
import { TrafficPlot } from "./plot.js";
import { buildLink, getParameter } from "./route.js";

const MAX_LISTED_INCIDENTS = 200;
const DEFAULT_INTERVAL_MS = 7 * 86_400_000;
/** A server records an attack's last sources up to this long after its end. */
const RECORDING_DELAY_MS = 6000;

const plot = new TrafficPlot(getElement("report-plot"), getElement("report-legend"));

/**
 * @template {keyof PacketTotals} Key
 * @param {string} title
 * @param {Key} key
 * @returns {Column<Record<Key, number | null>>}
 */
function createPacketColumn(title, key) {
  return { title, className: "number", render: (row) => formatQuantity(row[key], "") };
}

const DROPPED = createPacketColumn("Dropped", "dropped_packets");
const PASSED = createPacketColumn("Passed", "passed_packets");
const WOULD_DROP = createPacketColumn("Would drop", "would_drop_packets");
/** @type {Column<{sites: string[]}>} */
const SITES = { title: "Sites", className: "text", render: ({ sites }) => formatNames(sites) };

/**
 * Returns the start of an incident, as a link to the report of that incident alone.
 * @param {Incident} incident
 */
function createIncidentLink({ victim, started_at_unix_ms: startMs, ended_at_unix_ms: endMs }) {
  const since = formatDateTime(startMs);
  const until = endMs === null ? "" : formatDateTime(endMs + RECORDING_DELAY_MS);
  return createLink(buildLink({ address: victim, since, until }), since);
}

/** @type {Column<Incident>[]} */
const INCIDENT_COLUMNS = [
  { title: "Status", render: createStatusBadge },
  {
    title: "Victim and attack",
    className: "text",
    render: ({ attack_id: id, victim, has_other_victims: isShared }) =>
      createVictimLink({ id, victim: isShared ? `${victim} and others` : victim }),
  },
  SITES,
  { title: "Start (UTC)", render: createIncidentLink },
  { title: "Duration", className: "number", render: (row) => formatDuration(row.duration_ms) },
  { title: "Peak", className: "number", render: (row) => formatQuantity(row.peak_pps, "pps") },
  DROPPED,
  PASSED,
  WOULD_DROP,
];

/** @type {Column<RuleTotals>[]} */
const RULE_COLUMNS = [
  {
    title: "Rule",
    render: ({ id }) => createLink(buildLink({ rule: id }), createElement("code", "", id)),
  },
  { title: "Origin", render: ({ origin }) => origin ?? "" },
  { title: "Action", render: ({ action }) => action?.replace("_", " ") ?? "" },
  { title: "Match", className: "text", render: ({ match }) => (match ? createMatch(match) : "") },
  SITES,
  { title: "Last match (UTC)", render: (row) => formatDateTime(row.last_matched_at_unix_ms) },
  DROPPED,
  PASSED,
  WOULD_DROP,
];

/** @param {Report["series"]} series */
function drawSeries(series) {
  getElement("report-series").hidden = series === null;
  if (series === null) return;
  const { start_unix_ms: startMs, interval_ms: intervalMs } = series;
  /** @param {number[]} counts */
  const listRates = (counts) => counts.map((count) => (1000 * count) / intervalMs);
  plot.drawTraffic({
    end_unix_ms: startMs + (series.passed_packets.length - 1) * intervalMs,
    interval_ms: intervalMs,
    passed_pps: listRates(series.passed_packets),
    dropped_pps: listRates(series.dropped_packets),
    would_drop_pps: listRates(series.would_drop_packets),
  });
}

/** @param {Report} report */
function createIncidentSections({ incidents, incident_count: count, total, ...report }) {
  const [dropped, passed, wouldDrop] = [DROPPED, PASSED, WOULD_DROP].map((column) =>
    String(column.render(total)),
  );
  const summary = `${formatCount(count, "incident")}: ${dropped} packets were dropped, and ${passed} packets of the floods passed. Rules that were not enforced would have dropped ${wouldDrop} of those.`;
  const sections = [
    createElement("h2", "", "Incidents"),
    createTable(incidents, INCIDENT_COLUMNS, "No incident is on record."),
  ];
  if (count === 0) return sections;
  const omission = count > incidents.length ? ` The latest ${incidents.length} are listed.` : "";
  return [
    createElement("p", "", summary + omission),
    ...sections,
    createElement("h2", "", "Top sources of the victims' traffic"),
    createTable(
      report.top_sources,
      [{ title: "Source", render: (row) => row.src_addr }, DROPPED, PASSED],
      "No source is on record.",
    ),
    createElement("h2", "", "What passed to the victims, legitimate packets included"),
    createTable(
      report.top_passed,
      [{ title: "Port", className: "text", render: (row) => createMatch(row.match) }, PASSED],
      "No sampled packet passed.",
    ),
  ];
}

export async function loadReport() {
  getElement("report-series").hidden ||= getElement("report-list").ariaBusy === "true";
  const { address: prefix, since_unix_ms: since, until_unix_ms: until } = getConditions();
  const rule = getParameter("rule").trim();
  const defaultSinceMs = Math.max(0, Number(until || Date.now()) - DEFAULT_INTERVAL_MS);
  /** @type {Report} */
  const report = await fetchJson("v1/report", {
    prefix,
    rule,
    since_unix_ms: since || String(defaultSinceMs),
    until_unix_ms: until,
    limit: String(MAX_LISTED_INCIDENTS),
  });
  drawSeries(report.series);
  return [
    ...report.warnings.map((warning) => createElement("p", "note", warning)),
    ...(rule ? [] : createIncidentSections(report)),
    createElement("h2", "", "Packets of rules, live or ended"),
    createTable(report.rules, RULE_COLUMNS, "No packet of a rule is on record."),
  ];
}
