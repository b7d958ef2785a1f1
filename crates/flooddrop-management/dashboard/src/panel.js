// A part of the page that refreshes by itself, so that a slow one delays no other.

/** @import { Content } from "./dom.js" */
import { describeError } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatDuration } from "./format.js";

/**
 * @typedef {object} Panel
 * @property {string} id
 * @property {() => Promise<Content[]>} loadContent
 * @property {number} intervalMs
 * @property {boolean} [hasFixedCost] Its duration is network delay, so a slow reply causes no backoff.
 */

/** A search that is left open uses at most this share of one of the agent's cores. */
const MAX_BUSY_SHARE = 0.05;
const MAX_INTERVAL_MS = 30_000;
export const MAX_DATA_AGE_MS = 2500;

/** @param {number} durationMs */
export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/**
 * Fills the element `panel.id` again and again, until `signal` aborts.
 * @param {Panel} panel
 * @param {AbortSignal} signal
 */
export async function runPanel({ id, loadContent, intervalMs, hasFixedCost = false }, signal) {
  const container = getElement(id);
  let previousDurationMs = 0;
  while (!signal.aborted) {
    const startTime = performance.now();
    const warning = createElement(
      "p",
      "error",
      "This is out of date: the agent has not answered yet.",
    );
    const warningTimer = setTimeout(() => container.before(warning), MAX_DATA_AGE_MS);
    const content = await loadContent().catch((error) => [
      createElement("p", "error", `Cannot show this: ${describeError(error)}`),
    ]);
    clearTimeout(warningTimer);
    warning.remove();
    if (signal.aborted) return;
    updateChildren(container, ...content);
    container.ariaBusy = null;
    // One slow reply may be a pause of the agent, and not the cost of the search.
    const durationMs = hasFixedCost ? 0 : performance.now() - startTime;
    const backoffMs = Math.min(
      Math.min(durationMs, previousDurationMs) / MAX_BUSY_SHARE,
      MAX_INTERVAL_MS,
    );
    previousDurationMs = durationMs;
    if (backoffMs > intervalMs + MAX_DATA_AGE_MS)
      container.append(
        createElement(
          "p",
          "note",
          `This is slow, so it refreshes only every ${formatDuration(backoffMs)}.`,
        ),
      );
    do await sleep(Math.max(intervalMs, backoffMs));
    while (document.hidden);
  }
}
