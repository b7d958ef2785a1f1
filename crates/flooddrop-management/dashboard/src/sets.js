// The named sets of source addresses.

/** @import { Column } from "./dom.js" */
/** @import { Author } from "./types.js" */
import { fetchJson } from "./api.js";
import { confirmDeletion } from "./confirmation.js";
import { createButton, createElement, createLink, createTable } from "./dom.js";
import { formatDateTime, formatInteger } from "./format.js";
import { buildLink } from "./route.js";
import { describeAuthor } from "./rules.js";

/**
 * @typedef {object} AddressSet
 * @property {string} name
 * @property {number} entry_count
 * @property {number} rule_count
 * @property {number} updated_at_unix_ms
 * @property {Author | null} author Null for a token with prefixes, which cannot remove a set.
 */

/** @param {AddressSet} set */
function createRemovalButton({ name, rule_count: ruleCount, author }) {
  if (ruleCount > 0 || !author) return "";
  const confirmRemoval = () => {
    confirmDeletion({
      path: `v1/sets/${name}`,
      title: `Remove set ${name}`,
      match: { src_addr: `@${name}` },
      effect: "No rule uses this set, so no verdict changes.",
      buttonText: "Remove on every server",
    });
  };
  return createButton("", confirmRemoval, "Remove");
}

/** @type {Column<AddressSet>[]} */
const COLUMNS = [
  {
    title: "Name",
    render: ({ name }) =>
      createLink(buildLink({ search: `src_addr=@${name}` }), createElement("code", "", name)),
  },
  { title: "Entries", className: "number", render: (set) => formatInteger(set.entry_count) },
  { title: "Rules", className: "number", render: (set) => formatInteger(set.rule_count) },
  { title: "Updated", render: (set) => formatDateTime(set.updated_at_unix_ms) },
  {
    title: "Who and why",
    className: "text",
    render: ({ author }) => (author ? describeAuthor(author) : ""),
  },
  { title: "", className: "number", render: createRemovalButton },
];

export async function loadSets() {
  /** @type {{sets: AddressSet[]}} */
  const { sets } = await fetchJson("v1/sets");
  return [createTable(sets, COLUMNS, "No set. Create one with flooddrop set import.")];
}
