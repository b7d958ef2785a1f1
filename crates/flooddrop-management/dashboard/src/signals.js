// The detector's signals, which docs/detection.md defines.

import { createElement, createTable } from "./dom.js";

const FLOOD_POINTS = 12;

/** @type {Record<string, string>} */
const MEANINGS = {
  no_connection: "The port is closed, or TCP packets have no connection.",
  no_session: "UDP packets neither have nor open a session.",
  established: "The host is serving the senders.",
  new_shape: "Many senders use header values that the service's clients rarely use.",
  out_of_range: "The lengths or payloads are outside the service's range.",
  mix_change: "The rest of the service changed too, as in a surge of clients.",
  separate_senders: "The rest of the service changed through other senders.",
  malformed: "No real client sends such packets.",
  reflection: "These are replies that the victim did not request.",
  orphan_fragments: "Fragments come from servers that the victim has not queried.",
  port_scatter: "The destination ports are random or swept.",
  portless: "Many sources send ICMP or a tunnel protocol.",
  stream_data: "The packets carry data of a transfer or a stream.",
  one_sided: "The rest of these conversations is missing.",
  flow_churn: "A few new sources use a new port for every packet.",
  random_ports: "Many sources use a new port for every packet.",
  generated_fields: "Fields are constant or random where the clients' are not.",
  unroutable_sources: "The source addresses are reserved or private.",
  impossible_ttl: "The TTLs do not fit real paths.",
  ttl_mismatch: "The TTLs differ from those of the sources' networks.",
  unused_destinations: "The destinations are in IPv6 networks that no client uses.",
  unrepeated_sources: "No source address repeats.",
  unusual_stacks: "All senders have one initial TTL, and unusual ports.",
  long_flows: "The flows repeat, as those of clients do.",
  small_sample: "There were few samples.",
  refuses_new_clients: "The rule also refuses every new client of this UDP service.",
  no_baseline: "The site had not yet learned its normal traffic.",
};

/**
 * Returns a table of `factors` and their total, or nothing if there are none.
 * @param {{name: string, points: number}[]} factors
 */
export function createScoreTable(factors) {
  if (factors.length === 0) return [];
  const total = factors.reduce((sum, { points }) => sum + points, 0);
  return [
    createTable(
      factors,
      [
        { title: "Signal", render: ({ name }) => name.replaceAll("_", " ") },
        { title: "Points", className: "number", render: ({ points }) => String(points) },
        { title: "Meaning", className: "text", render: ({ name }) => MEANINGS[name] ?? "" },
      ],
      "",
    ),
    createElement("p", "", `Total: ${total} points. A flood has ${FLOOD_POINTS} or more.`),
  ];
}
