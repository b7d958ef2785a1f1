// The plot of passed and dropped traffic.

/** @import { Traffic } from "./types.js" */
import { createElement, updateChildren } from "./dom.js";
import { formatDateTime, formatQuantity, formatTime } from "./format.js";

const MARGIN = { left: 66, right: 4, top: 8, bottom: 20 };
const MIN_POINT_COUNT = 30;
const DAY_MS = 86_400_000;
const TIME_STEPS_MS = [5, 10, 15, 30, 60, 120, 300, 900, 1800, 3600, 10_800, 21_600, 43_200].map(
  (seconds) => 1000 * seconds,
);
const MIN_TIME_LABEL_WIDTH = 90;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * Returns up to six round values from 0 to at least `maximum`.
 * @param {number} maximum
 */
function listRateTicks(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / 5));
  const step = magnitude * ([1, 2, 5].find((factor) => 5 * factor * magnitude >= maximum) ?? 10);
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

export class TrafficPlot {
  /** @type {Traffic} */
  #traffic = { end_unix_ms: Date.now(), interval_ms: 1000, passed_pps: [], dropped_pps: [] };
  /** @type {number | null} */
  #pointerX = null;
  #container;
  #legend;

  /**
   * @param {HTMLElement} container
   * @param {HTMLElement} legend
   */
  constructor(container, legend) {
    this.#container = container;
    this.#legend = legend;
    container.onpointermove = container.onpointerleave = (event) => {
      this.#pointerX =
        event.type === "pointermove"
          ? event.clientX - container.getBoundingClientRect().left
          : null;
      this.drawTraffic();
    };
    new ResizeObserver(() => this.drawTraffic()).observe(container);
  }

  drawTraffic(traffic = this.#traffic) {
    this.#traffic = traffic;
    const [right, bottom] = [
      this.#container.clientWidth - MARGIN.right,
      this.#container.clientHeight - MARGIN.bottom,
    ];
    if (right <= MARGIN.left) return;
    const series = Object.entries({ passed: traffic.passed_pps, dropped: traffic.dropped_pps });
    if (traffic.would_drop_pps) series.push(["would-drop", traffic.would_drop_pps]);
    const lastIndex = traffic.passed_pps.length - 1;
    const pointWidth = (right - MARGIN.left) / Math.max(lastIndex, MIN_POINT_COUNT);
    const ticks = listRateTicks(Math.max(1000, ...traffic.passed_pps, ...traffic.dropped_pps));
    const getX = (/** @type {number} */ index) => right - (lastIndex - index) * pointWidth;
    const getY = (/** @type {number} */ rate) =>
      bottom - (rate / Math.max(...ticks)) * (bottom - MARGIN.top);

    const shapes = ticks.flatMap((rate) => [
      createShape("line", { x1: MARGIN.left, x2: right, y1: getY(rate), y2: getY(rate) }),
      createShape(
        "text",
        { x: MARGIN.left - 8, y: getY(rate) + 4, "text-anchor": "end" },
        formatQuantity(rate, "pps"),
      ),
    ]);
    shapes.push(...this.#createTimeLabels(right, bottom, pointWidth / traffic.interval_ms));
    for (const [name, rates] of series) {
      const points = rates.map((rate, index) => `${getX(index)},${getY(rate)}`).join(" ");
      shapes.push(
        createShape("polygon", {
          class: name,
          points: `${getX(0)},${bottom} ${points} ${right},${bottom}`,
        }),
      );
      shapes.push(createShape("polyline", { class: name, points }));
    }
    const age = Math.max(
      0,
      Math.min(lastIndex, Math.round((right - (this.#pointerX ?? right)) / pointWidth)),
    );
    if (this.#pointerX !== null) {
      const x = getX(lastIndex - age);
      shapes.push(
        createShape("line", { class: "cursor", x1: x, x2: x, y1: MARGIN.top, y2: bottom }),
      );
    }
    this.#container.replaceChildren(
      createShape(
        "svg",
        { role: "img", "aria-label": "Passed and dropped packets per second" },
        ...shapes,
      ),
    );
    const formatInstant = traffic.would_drop_pps ? formatDateTime : formatTime;
    updateChildren(
      this.#legend,
      ...series.map(([name, rates]) =>
        createElement(
          "span",
          `series ${name}`,
          `${formatQuantity(rates[lastIndex - age] ?? 0, "pps")} ${name}`,
        ),
      ),
      createElement(
        "span",
        "muted",
        `${formatInstant(traffic.end_unix_ms - age * traffic.interval_ms)} UTC`,
      ),
    );
  }

  /**
   * @param {number} right
   * @param {number} bottom
   * @param {number} pixelsPerMs
   */
  *#createTimeLabels(right, bottom, pixelsPerMs) {
    const endMs = this.#traffic.end_unix_ms;
    const stepMs =
      TIME_STEPS_MS.find((step) => step * pixelsPerMs >= MIN_TIME_LABEL_WIDTH) ??
      DAY_MS * Math.ceil(MIN_TIME_LABEL_WIDTH / (DAY_MS * pixelsPerMs));
    for (let ageMs = endMs % stepMs; right - ageMs * pixelsPerMs >= MARGIN.left; ageMs += stepMs) {
      const x = right - ageMs * pixelsPerMs;
      if (x < right - MIN_TIME_LABEL_WIDTH / 3) {
        yield createShape(
          "text",
          { x, y: bottom + 16, "text-anchor": "middle" },
          (endMs - ageMs) % DAY_MS === 0
            ? formatDateTime(endMs - ageMs).slice(0, 10)
            : formatTime(endMs - ageMs),
        );
      }
    }
  }
}
