// @ts-check
// Draws time series as SVG.

import { createBox, createElement, createSvgElement } from "./dom.js";

const MAX_SPAN_MINUTES = 10;
const MINUTE_MILLIS = 60_000;
const WINDOW_MILLIS = 5000;
const DECADE_COUNT = 4;
const HEIGHT = 100;

/** @typedef {import("./panels.js").Message} Message */

/**
 * `linesByLabel` names the field of each line. A negative value is absent.
 * @typedef {object} Plot
 * @property {string} title
 * @property {Record<string, string>} linesByLabel
 * @property {(value: number) => string} format
 * @property {(maxValue: number) => Axis} createAxis
 */

/**
 * `ticks` are the values at the top, the middle and the bottom. `getHeight` returns a share of the plot's height.
 * @typedef {{ticks: number[], getHeight: (value: number) => number}} Axis
 */

/** @type {(maxValue: number) => Axis} */
export function createLinearAxis(maxValue) {
  const power = 10 ** Math.floor(Math.log10(maxValue));
  const top = power * ([1, 2, 5].find((factor) => factor * power >= maxValue) ?? 10);
  return { ticks: [top, top / 2, 0], getHeight: (value) => value / top };
}

/**
 * On a linear axis, one latency of seconds would hide all changes of milliseconds.
 * @type {(maxValue: number) => Axis}
 */
export function createLogarithmicAxis(maxValue) {
  const top = 10 ** Math.max(DECADE_COUNT + 1, Math.ceil(Math.log10(maxValue)));
  return {
    ticks: [0, DECADE_COUNT / 2, DECADE_COUNT].map((decades) => top / 10 ** decades),
    getHeight: (value) => Math.max(0, 1 + Math.log10(value / top) / DECADE_COUNT),
  };
}

/** @type {(plot: Plot, allPoints: Message[], endMillis: number) => HTMLElement} */
export function renderPlot({ title, linesByLabel, format, createAxis }, allPoints, endMillis) {
  const points = allPoints.filter((point) => endMillis - point.endMillis <= MAX_SPAN_MINUTES * MINUTE_MILLIS);
  const spanMinutes = Math.max(1, Math.ceil((endMillis - (points[0]?.endMillis ?? endMillis)) / MINUTE_MILLIS));
  const width = (spanMinutes * MINUTE_MILLIS) / WINDOW_MILLIS;
  const lines = Object.entries(linesByLabel);
  const axis = createAxis(Math.max(1, ...points.flatMap((point) => lines.map(([, field]) => point[field]))));
  /** @type {(point: Message) => number} */
  const getX = (point) => width - (endMillis - point.endMillis) / WINDOW_MILLIS;
  /** @type {(point: Message | undefined, field: string) => string} */
  const formatValue = (point, field) => (point && point[field] >= 0 ? format(point[field]) : "-");
  const paths = lines.map(([, field], lineIndex) => {
    const steps = points.map((point, index) => {
      if (point[field] < 0) return "";
      const previous = points[index - 1];
      const continues = previous?.[field] >= 0 && point.endMillis - previous.endMillis <= 2 * WINDOW_MILLIS;
      // The line of length 0 shows an isolated point.
      return `${continues ? "L" : "M"}${getX(point)} ${HEIGHT * (1 - axis.getHeight(point[field]))}h0`;
    });
    return createSvgElement("path", { class: `line${lineIndex}`, d: steps.join("") });
  });
  const tooltips = points.map((point) => {
    const values = lines.map(([label, field]) => `${label} ${formatValue(point, field)}`);
    const text = `${new Date(point.endMillis).toLocaleTimeString()}: ${values.join(", ")}`;
    const bounds = { x: String(getX(point) - 0.5), width: "1", height: String(HEIGHT) };
    return createSvgElement("rect", bounds, createSvgElement("title", {}, text));
  });
  const grid = createSvgElement("path", { class: "grid", d: [0, 0.5, 1].map((y) => `M0 ${y * HEIGHT}h${width}`).join("") });
  const attributes = { viewBox: `0 0 ${width} ${HEIGHT}`, preserveAspectRatio: "none", role: "img", "aria-label": title };
  const legend = lines.map(([label, field], index) =>
    createElement("span", { class: `line${index}` }, `${label} `, createElement("b", {}, formatValue(points.at(-1), field))),
  );
  return createElement(
    "div",
    { class: "plot", "data-key": title },
    createElement("h3", {}, title),
    createBox("legend", ...legend),
    createBox("value-axis note", ...axis.ticks.map((tick) => createBox("", format(tick)))),
    createSvgElement("svg", attributes, grid, ...paths.reverse(), ...tooltips),
    createBox("time-axis note", createBox("", `${spanMinutes} min ago`), createBox("", "now")),
  );
}
