// What the rules did with a packet at a given time.

/** @import { Column } from "./dom.js" */
/** @import { Rule } from "./types.js" */
import { postJson } from "./api.js";
import { createElement, createLink, createMatch, createTable } from "./dom.js";
import { formatDateTime } from "./format.js";
import { parseInterval } from "./history-view.js";
import { getParameter } from "./route.js";
import { createActionBadge, describeCause } from "./rules.js";
import { parseMatch } from "./top.js";

/**
 * @typedef {object} Explanation
 * @property {string} reason
 * @property {Rule | null} rule
 * @property {Rule[]} other_rules
 * @property {number} at_unix_ms
 * @property {string} site_name
 * @property {string[]} warnings
 */

const MAX_LISTED_RULES = 50;

/** @type {Record<string, string>} */
const OUTCOMES = {
  drop_rule: "was dropped by a rule",
  allowlisted: "passed through the allowlist",
  rate_limited: "passed up to a rate limit",
  challenged: "passed if its sender answered a challenge",
  observed: "passed, because its rule only observed",
  no_rule: "passed, because no rule matched",
};

/** @type {Column<Rule>[]} */
const COLUMNS = [
  {
    title: "ID",
    render: ({ id }) => createLink(`#report?rule=${id}`, createElement("code", "", id)),
  },
  { title: "Action", render: createActionBadge },
  { title: "Match", className: "text", render: ({ match }) => createMatch(match) },
  { title: "Who and why", className: "text", render: describeCause },
];

export async function explainPacket() {
  const packet = parseMatch();
  if (Object.keys(packet).length === 0)
    return [createElement("p", "empty", "Enter a packet's fields. An omitted one is zero.")];
  const body = {
    packet,
    at_unix_ms: parseInterval("at")?.firstMs ?? Date.now(),
    site: getParameter("site_name").trim() || null,
  };
  /** @type {Explanation} */
  const reply = await (await postJson("v1/explain", body)).json();
  const outcome = `At ${formatDateTime(reply.at_unix_ms)} UTC in ${reply.site_name}, this packet ${OUTCOMES[reply.reason] ?? reply.reason}.`;
  return [
    createElement("p", "", outcome),
    ...reply.warnings.map((warning) => createElement("p", "note", warning)),
    ...(reply.rule ? [createTable([reply.rule], COLUMNS, "")] : []),
    createElement("h2", "", "Other rules of that time for its addresses"),
    createTable(reply.other_rules.slice(0, MAX_LISTED_RULES), COLUMNS, "There was none."),
  ];
}
