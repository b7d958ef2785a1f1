// The heaviest traffic, and captures of it.

/** @import { Column } from "./dom.js" */
/** @import { Top, TopRow } from "./types.js" */
import { ApiError, describeError, postJson } from "./api.js";
import {
  createElement,
  createLink,
  createTable,
  getElement,
  getTypedElement,
  saveFile,
  updateChildren,
} from "./dom.js";
import { formatCount, formatFieldValue, formatQuantity } from "./format.js";
import { buildLink, getParameter } from "./route.js";

/** The block types and the option code of pcapng. */
const [PACKET_BLOCK, STATISTICS_BLOCK, COMMENT_OPTION] = [6, 5, 1];
const BYTE_ORDER_MAGIC = 0x1a2b3c4d;
/** The offset of the options in a statistics block. */
const STATISTICS_BYTES = 20;

function listTerms() {
  return getParameter("match").match(/\S+/g) ?? [];
}

/** Returns the fields of the parameter `match`. */
export function parseMatch() {
  /** @type {Map<string, string>} */
  const match = new Map();
  for (const term of listTerms()) {
    const [, field = "", value = ""] = /^([^=]+)=(.+)$/.exec(term) ?? [];
    if (!field) throw new ApiError(400, `"${term}" is not a condition such as dst_port=53.`);
    if (match.has(field)) throw new ApiError(400, `The match has ${field} twice.`);
    match.set(field, value);
  }
  return Object.fromEntries(match);
}

/** Returns the packets and the servers that the form selects. */
function buildScope() {
  const site = getParameter("site_name").trim() || null;
  const isFleet = site === null && getParameter("scope") !== "server";
  return { match: parseMatch(), site, all_sites: isFleet };
}

/**
 * Returns a key's value, as a link that adds it to the match if a match can have it.
 * @param {string} name
 * @param {string | number | null} value
 */
function createKeyValue(name, value) {
  if (value === null) return "none";
  const code = createElement("code", "", formatFieldValue(name, value));
  const field = name === "src_prefix" ? "src_addr" : name;
  const otherTerms = listTerms().filter((term) => !term.startsWith(`${field}=`));
  // In a DNS name, a space would end the term and an asterisk would be read as a wildcard.
  const text = code.textContent.replaceAll("\\ ", "\\032").replaceAll("*", "\\042");
  return createLink(buildLink({ match: [...otherTerms, `${field}=${text}`].join(" ") }), code);
}

/** @type {Column<TopRow>[]} */
const RATE_COLUMNS = [
  { title: "Packets", className: "number", render: ({ pps }) => formatQuantity(pps, "pps") },
  { title: "Bits", className: "number", render: ({ bps }) => formatQuantity(bps, "bit/s") },
  {
    title: "Dropped",
    className: "number",
    render: ({ dropped_pps }) => formatQuantity(dropped_pps, "pps"),
  },
];

export async function loadTop() {
  const by = getParameter("by").match(/[^\s,]+/g);
  /** @type {Top} */
  const { rows, total, warnings } = await (
    await postJson("v1/top", { ...buildScope(), by })
  ).json();
  /** @type {Column<TopRow>[]} */
  const keyColumns = Object.keys(rows[0]?.key ?? {}).map((name) => ({
    title: name,
    className: "text",
    render: ({ key }) => createKeyValue(name, key[name] ?? null),
  }));
  const summary = `Matching traffic: ${formatQuantity(total.pps, "pps")} and ${formatQuantity(total.bps, "bit/s")}, of which ${formatQuantity(total.dropped_pps, "pps")} are dropped.`;
  return [
    createElement("p", "muted", summary),
    ...warnings.map((warning) => createElement("p", "note", warning)),
    createTable(rows, [...keyColumns, ...RATE_COLUMNS], "No packet has this key, or none arrived."),
  ];
}

/**
 * Returns the number of packets in a capture, and the warnings in its last block.
 * @param {ArrayBuffer} file
 */
function summarizeCapture(file) {
  const view = new DataView(file);
  const isLittleEndian = view.getUint32(8, true) === BYTE_ORDER_MAGIC;
  const summary = { packetCount: 0, warnings: /** @type {string[]} */ ([]) };
  for (let start = 0, end; start < file.byteLength; start = end) {
    const type = view.getUint32(start, isLittleEndian);
    end = start + view.getUint32(start + 4, isLittleEndian);
    if (type === PACKET_BLOCK) summary.packetCount++;
    if (type !== STATISTICS_BLOCK) continue;
    for (let offset = start + STATISTICS_BYTES; offset < end - 4;) {
      const length = view.getUint16(offset + 2, isLittleEndian);
      if (view.getUint16(offset, isLittleEndian) === COMMENT_OPTION)
        summary.warnings.push(new TextDecoder().decode(new DataView(file, offset + 4, length)));
      offset += 4 + 4 * Math.ceil(length / 4);
    }
  }
  return summary;
}

/** @param {SubmitEvent} event */
export async function downloadCapture(event) {
  event.preventDefault();
  const [button, status] = [
    getTypedElement("capture", HTMLButtonElement),
    getElement("capture-status"),
  ];
  /** @param {string} name */
  const getInput = (name) => getTypedElement(`capture-${name}`, HTMLInputElement);
  const durationMs = Math.round(1000 * getInput("seconds").valueAsNumber);
  button.disabled = true;
  updateChildren(status, createElement("p", "muted", "Capturing…"));
  try {
    const body = {
      ...buildScope(),
      count: getInput("count").valueAsNumber,
      duration_ms: durationMs,
    };
    const parameters = { reason: getInput("reason").value };
    const file = await (await postJson("v1/captures", body, parameters, durationMs)).arrayBuffer();
    const { packetCount, warnings } = summarizeCapture(file);
    if (packetCount > 0) saveFile(new Blob([file]), "capture.pcapng");
    updateChildren(
      status,
      createElement("p", "muted", `Captured ${formatCount(packetCount, "packet")}.`),
      ...warnings.map((warning) => createElement("p", "note", warning)),
    );
  } catch (error) {
    updateChildren(status, createElement("p", "error", `Cannot capture: ${describeError(error)}`));
  }
  button.disabled = false;
}
