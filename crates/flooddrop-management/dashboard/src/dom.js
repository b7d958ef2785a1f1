// Builds elements. Strings always become text nodes, so no value from the API is parsed as markup.

/** @import { Match, Tone } from "./types.js" */
import { formatFieldValue, formatNames } from "./format.js";

/** @typedef {Node | string} Content */

/**
 * @template {Element} Type
 * @param {string} id
 * @param {new () => Type} type
 */
export function getTypedElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new TypeError(`#${id} is not a ${type.name}`);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return getTypedElement(id, HTMLElement);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {Content[]} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} className
 * @param {() => unknown} handleClick
 * @param {Content[]} children
 */
export function createButton(className, handleClick, ...children) {
  return Object.assign(createElement("button", className, ...children), {
    type: "button",
    onclick: handleClick,
  });
}

/**
 * @param {string} href
 * @param {Content[]} children
 */
export function createLink(href, ...children) {
  return Object.assign(createElement("a", "", ...children), { href });
}

/**
 * @param {Blob} content
 * @param {string} name
 */
export function saveFile(content, name) {
  const href = URL.createObjectURL(content);
  Object.assign(createElement("a", ""), { href, download: name }).click();
  URL.revokeObjectURL(href);
}

/**
 * Makes the children of `parent` equal to `children`, keeping the existing elements where possible,
 * so that a refresh disturbs neither the focus, a text selection nor a scroll position.
 * @param {Element} parent
 * @param {Content[]} children
 */
export function updateChildren(parent, ...children) {
  const newNodes = children.map((child) => (typeof child === "string" ? new Text(child) : child));
  alignKeyedChildren(parent, newNodes);
  const oldNodes = [...parent.childNodes];
  newNodes.forEach((newNode, index) => {
    const oldNode = oldNodes[index];
    if (!oldNode) {
      parent.append(newNode);
    } else if (!oldNode.cloneNode().isEqualNode(newNode.cloneNode())) {
      oldNode.replaceWith(newNode);
    } else if (
      oldNode !== newNode &&
      oldNode instanceof HTMLElement &&
      newNode instanceof HTMLElement
    ) {
      oldNode.onclick = newNode.onclick;
      updateChildren(oldNode, ...newNode.childNodes);
    }
  });
  oldNodes.slice(children.length).forEach((node) => node.remove());
}

/** @param {Node} node */
function getKey(node) {
  return node instanceof HTMLElement ? node.dataset["key"] : undefined;
}

/**
 * Gives the children of `parent` the keys of `newNodes`, in order, so that the focus stays with its row.
 * @param {Element} parent
 * @param {Node[]} newNodes
 */
function alignKeyedChildren(parent, newNodes) {
  const oldNodes = [...parent.children];
  if (!newNodes.every(getKey) || oldNodes.map(getKey).join() === newNodes.map(getKey).join())
    return;
  const oldNodesByKey = new Map(oldNodes.map((node) => [getKey(node), node]));
  const nodes = newNodes.map((node) => oldNodesByKey.get(getKey(node)) ?? node);
  const focused = oldNodes.find(
    (node) => node.contains(document.activeElement) && nodes.includes(node),
  );
  if (!focused) return parent.replaceChildren(...nodes);
  // Moving an element takes the focus from it, so the others move around this one.
  oldNodes.filter((node) => node !== focused).forEach((node) => node.remove());
  focused.before(...nodes.slice(0, nodes.indexOf(focused)));
  focused.after(...nodes.slice(nodes.indexOf(focused) + 1));
}

/**
 * @template Row
 * @typedef {{title: string, className?: "number" | "text", render: (row: Row) => Content}} Column
 */

/**
 * @template {object} Row
 * @param {Row[]} rows
 * @param {Column<Row>[]} columns
 * @param {string} emptyText
 */
export function createTable(rows, columns, emptyText) {
  if (rows.length === 0) return createElement("p", "empty", emptyText);
  const headers = columns.map(({ title, className = "" }) => createElement("th", className, title));
  const bodyRows = rows.map((row) => {
    const cells = columns.map(({ title, render, className = "" }) => {
      const cell = createElement("td", className, render(row));
      cell.dataset["title"] = title;
      return cell;
    });
    const element = createElement("tr", "", ...cells);
    if ("id" in row) element.dataset["key"] = String(row.id);
    return element;
  });
  const head = createElement("thead", "", createElement("tr", "", ...headers));
  return createElement(
    "div",
    "table",
    createElement("table", "", head, createElement("tbody", "", ...bodyRows)),
  );
}

/**
 * @param {Tone} tone
 * @param {string} text
 */
export function createBadge(tone, text) {
  return createElement("span", `badge ${tone}`, text.replaceAll("_", " "));
}

/**
 * @param {string} title
 * @param {string} value
 * @param {string} detail
 * @param {Tone | ""} tone
 */
export function createTile(title, value, detail, tone = "") {
  return createElement(
    "div",
    "",
    createElement("dt", "", title),
    createElement("dd", `value ${tone}`, value),
    createElement("dd", "muted", detail),
  );
}

/** @param {Match} match */
export function createMatch(match) {
  const terms = Object.entries(match).map(([field, value]) =>
    createElement(
      "code",
      "",
      createElement("span", "muted", `${field}=`),
      `${formatFieldValue(field, value)} `,
    ),
  );
  return createElement("div", "match", ...(terms.length > 0 ? terms : ["every packet"]));
}

/**
 * Returns a paragraph for each reason why a list is incomplete.
 * @param {{unreachable_sites: string[], is_truncated: boolean}} list
 */
export function createListNotes(list) {
  const notes = [];
  if (list.is_truncated) notes.push("There are more: narrow the search.");
  if (list.unreachable_sites.length > 0)
    notes.push(`These sites did not answer: ${formatNames(list.unreachable_sites, 10)}.`);
  return notes.map((note) => createElement("p", "note", note));
}
