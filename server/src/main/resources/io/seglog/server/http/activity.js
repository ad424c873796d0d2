// @ts-check
// Renders the recent latency and rates, and the causes of slow teams.

import { describeDegradation, isDegraded } from "./cluster.js";
import {
  createBox,
  createElement,
  createError,
  createLink,
  createNote,
  createTable,
  formatBytes,
  formatCount,
  formatIds,
  formatMicros,
} from "./dom.js";
import { fetchJson, getSelection } from "./panels.js";
import { createLinearAxis, createLogarithmicAxis, renderPlot } from "./plot.js";

const SLOWEST_BROKER_COUNT = 5;

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {import("./panels.js").Message} Message */

/** @type {(value: number) => string} */
const formatNumber = (value) => value.toLocaleString("en", { maximumSignificantDigits: 3 });

/** @type {import("./plot.js").Plot[]} */
const PLOTS = [
  {
    title: "Append latency",
    linesByLabel: { p99: "appendTailMicros", p50: "appendMedianMicros" },
    format: formatMicros,
    createAxis: createLogarithmicAxis,
  },
  {
    title: "Fetch latency",
    linesByLabel: { p99: "fetchTailMicros", p50: "fetchMedianMicros" },
    format: formatMicros,
    createAxis: createLogarithmicAxis,
  },
  {
    title: "Throughput",
    linesByLabel: { appended: "appendedBytesPerSecond", fetched: "fetchedBytesPerSecond" },
    format: (value) => `${formatBytes(value)}/s`,
    createAxis: createLinearAxis,
  },
  {
    title: "Errors and throttling",
    linesByLabel: { "errors/s": "errorsPerSecond", "delayed connections": "throttledConnectionCount" },
    format: formatNumber,
    createAxis: createLinearAxis,
  },
];

/** @type {(activity: Message) => Child} */
const renderOmissions = ({ missingBrokerIds }) =>
  missingBrokerIds.length ? createError(`The figures omit brokers ${formatIds(missingBrokerIds)}, which did not answer.`) : "";

/** @type {(activity: Message) => Child} */
function renderIncompleteHistory({ points, completeSinceMillis }) {
  if (!(points[0]?.endMillis < completeSinceMillis)) return "";
  const time = new Date(completeSinceMillis).toLocaleTimeString();
  return createNote(`Before ${time}, the plots omit the brokers that have since stopped or started.`);
}

/**
 * Plots the selected broker, or else the whole cluster.
 * @type {(clusterActivity: Promise<Message>) => Promise<Child[]>}
 */
export async function loadPlots(clusterActivity) {
  const { broker } = getSelection();
  const activity = await (broker ? fetchJson("activity", { broker }) : clusterActivity);
  if (!activity.showsCluster) return [createNote("The plots need the describe permission on the cluster.")];
  return [
    broker
      ? createBox("pager row", createNote(`Only broker ${broker}.`, ""), createLink("Show all brokers", { broker: "" }))
      : "",
    createBox("plots", ...PLOTS.map((plot) => renderPlot(plot, activity.points, activity.endMillis))),
    renderOmissions(activity),
    renderIncompleteHistory(activity),
  ];
}

/** @type {(title: string, headings: string[], rows: Child[][], omission?: string) => HTMLElement} */
function createRanking(title, headings, rows, omission = "") {
  const content = rows.length ? createTable(headings, rows, "named ranking") : createNote(omission ? "Unknown." : "None.");
  return createElement("div", { "data-key": title }, createElement("h3", {}, title), content, omission && createNote(omission));
}

/** @type {(name: Child, detail: string) => HTMLElement} */
const addDetail = (name, detail) => createBox("", name, createBox("note", detail));

/**
 * Shows two lines of a name, and all of it as a tooltip.
 * @type {(name: string) => HTMLElement}
 */
const createName = (name) => createElement("div", { class: "name", title: name }, name);

/** @type {(group: string) => HTMLElement} */
function createGroupLink(group) {
  const link = createLink(group, { group }, group === getSelection().group, "chip name");
  link.title = group;
  return link;
}

/** @type {(id: string) => HTMLElement} */
const createBrokerLink = (id) => createLink(`Broker ${id}`, { broker: id }, getSelection().broker === id);

/** @type {(activity: Message, brokers: Message[]) => Child[][]} */
function listSlowBrokers({ appendLatencies }, brokers) {
  const microsById = new Map(/** @type {Message[]} */ (appendLatencies).map(({ labels, value }) => [labels[0], value]));
  const degradedById = new Map(brokers.filter(isDegraded).map((broker) => [String(broker.info.brokerId), broker]));
  return [...new Set([...degradedById.keys(), ...[...microsById.keys()].slice(0, SLOWEST_BROKER_COUNT)])].map((id) => {
    const degraded = degradedById.get(id);
    const badge = createElement("span", { class: "badge slow" }, "Slow");
    return [
      degraded ? addDetail(createBox("", createBrokerLink(id), " ", badge), describeDegradation(degraded)) : createBrokerLink(id),
      microsById.has(id) ? formatMicros(Number(microsById.get(id))) : "-",
    ];
  });
}

/** @type {(activity: Message, cluster: Message) => Child[]} */
export function renderCauses(activity, { brokers }) {
  const throttles = /** @type {Message[]} */ (activity.throttles).map(({ labels: [principal, clientId, quota], value }) => [
    addDetail(createName(principal || clientId), `${principal ? "principal" : "client id"}, ${quota}`),
    formatMicros(Number(value)),
  ]);
  const lags = /** @type {Message[]} */ (activity.lags).map(({ labels: [group], value }) => [
    createGroupLink(group),
    formatCount(value),
  ]);
  const errors = /** @type {Message[]} */ (activity.errors).map(({ labels: [protocol, api, error], value }) => [
    addDetail(createName(error), `${protocol} ${api}`),
    formatCount(value),
  ]);
  const isLagPartial = activity.isLagPartial || activity.missingBrokerIds.length > 0;
  return [
    createBox(
      "plots",
      createRanking("Slowest brokers", ["Broker", "Append p99"], listSlowBrokers(activity, brokers)),
      createRanking("Throttled teams", ["Name", "Delay"], throttles),
      createRanking(
        "Lagging groups",
        ["Group", "Records"],
        lags,
        isLagPartial ? "Some ranges or groups are omitted, so a lag can be greater." : "",
      ),
      activity.showsCluster ? createRanking("Errors", ["Error", "Count"], errors) : "",
    ),
    createNote("Latency, delay and errors are those of the last minute. A delay is the sum over a team's connections."),
  ];
}
