// @ts-check
// Renders the overall status, the health, the brokers and the shards.

import { createBox, createElement, createError, createLink, createNote, formatBytes, formatCount, formatIds } from "./dom.js";
import { getSelection } from "./panels.js";

const MAX_LABELED_BROKER_COUNT = 150;
const MAX_LOAD_LEVEL = 5;
const FALLBACK_LINKS_PER_DATACENTER = 3;

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {import("./panels.js").Message} Message */

/** @type {(state: string, text: string) => Child[]} */
export const createStatus = (state, text) => [createElement("b", { class: `badge ${state}` }, text)];

/** @type {(health: Message) => Child[]} */
export function renderStatus({ problems, unavailableShardIds }) {
  if (unavailableShardIds.length || problems.some((/** @type {Message} */ problem) => problem.unavailable)) {
    return createStatus("unavailable", "Partly unavailable");
  }
  return problems.length ? createStatus("degraded", "Degraded") : createStatus("healthy", "Healthy");
}

/** @type {(health: Message) => Child[]} */
export function renderHealth({ counts = {}, problems, unavailableShardIds }) {
  const isPartial = unavailableShardIds.length > 0;
  const sealedCount = Number(counts.sealedCount ?? 0);
  const completeCount = sealedCount - Number(counts.underReplicatedCount ?? 0) - Number(counts.unreadableCount ?? 0);
  const figures = Object.entries({
    topics: counts.topicCount,
    ranges: counts.rangeCount,
    "active segments": counts.activeCount,
    "awaiting recovery": counts.stalledCount,
    "awaiting repair": sealedCount - completeCount,
  }).map(([label, value]) =>
    createBox("figure", createElement("b", {}, `${isPartial ? "at least " : ""}${formatCount(value ?? 0)}`), label),
  );
  const progress = createElement("progress", { value: String(sealedCount ? completeCount / sealedCount : 1) });
  const progressText = `${formatCount(completeCount)} of ${formatCount(sealedCount)} sealed segments have three copies`;
  return [
    createBox(
      "columns",
      ...figures,
      isPartial ? "" : createBox("figure", createElement("b", {}, progress), progressText),
    ),
    isPartial ? createError(`The totals omit shards ${formatIds(unavailableShardIds)}, which did not answer.`) : "",
    ...problems.map((/** @type {Message} */ problem) =>
      createNote(`${problem.description}. Remedy: ${problem.remedy}`, problem.unavailable ? "error" : ""),
    ),
  ];
}

/**
 * Returns a cell that selects the broker or shard `id`.
 * @type {(kind: string, id: number, state: string, description: string) => HTMLElement}
 */
function createCell(kind, id, state, description) {
  const cell = createLink(String(id), { [kind]: String(id) }, getSelection()[kind] === String(id), `cell ${state}`);
  cell.title = description;
  return cell;
}

/** @type {(cells: HTMLElement[], kind: string) => HTMLElement} */
function describeSelectedCell(cells, kind) {
  const cell = cells.find(({ ariaCurrent }) => ariaCurrent === "true");
  return cell ? createNote(cell.title, "details") : createNote(`Select a ${kind} for its details.`, "details note");
}

/**
 * The load of a broker that is down is the last one that it reported.
 * @type {(broker: Message) => boolean}
 */
const hasCurrentLoad = ({ liveness, lost }) => liveness === "ALIVE" && !lost;

/** @type {(broker: Message) => boolean} */
export const isDegraded = ({ load, liveness, lost }) => !!load.degradation && liveness !== "DEAD" && !lost;

/** @type {(broker: Message) => string} */
export const describeDegradation = ({ load: { degradation } }) =>
  `${degradation.slowObserverCount} of ${degradation.observerCount} peers measured ${degradation.delayMillis} ms ` +
  `(${degradation.writeWaitMillis} ms in its loops and disk), against ${degradation.referenceDelayMillis} ms elsewhere.`;

/** @type {(broker: Message, maxRate: number) => string} */
function getBrokerState(broker, maxRate) {
  const { load, liveness, state, lost } = broker;
  if (isDegraded(broker)) return "slow";
  if (lost || (liveness === "ALIVE" && state !== "ACTIVE")) return "inactive";
  if (liveness === "DEAD") return "unavailable";
  if (liveness === "SUSPECT" || load.refusesSegments) return "degraded";
  return `load${Math.round((MAX_LOAD_LEVEL * load.writeBytesPerSecond) / Math.max(1, maxRate))}`;
}

/** @type {(broker: Message) => string} */
function describeBroker(broker) {
  const { info, load, liveness, state, lost } = broker;
  return (
    `Broker ${info.brokerId} at ${info.host}:${info.port}: ${lost ? "LOST" : liveness}, ${state}. ` +
    `${hasCurrentLoad(broker) ? "" : "Last report: "}${formatBytes(load.writeBytesPerSecond)}/s written, ` +
    `${formatCount(load.activeReplicaCount)} active replicas, ${formatBytes(load.freeDiskBytes)} free` +
    `${load.refusesSegments ? ", takes no new segments" : ""}.` +
    `${isDegraded(broker) ? ` It is slow, and hands over its load: ${describeDegradation(broker)}` : ""}`
  );
}

/** @type {(brokers: Message[], field: string) => [string, Message[]][]} */
const groupBrokers = (brokers, field) =>
  [...Map.groupBy(brokers, (broker) => broker.info[field])].sort(([first], [second]) =>
    first.localeCompare(second, "en", { numeric: true }),
  );

/** @type {(cluster: Message) => Child[]} */
export function renderBrokers(cluster) {
  /** @type {Message[]} */
  const brokers = cluster.brokers;
  const maxRate = Math.max(0, ...brokers.filter(hasCurrentLoad).map(({ load }) => Number(load.writeBytesPerSecond)));
  const cellsByBroker = new Map(
    brokers.map((broker) => [
      broker,
      createCell("broker", broker.info.brokerId, getBrokerState(broker, maxRate), describeBroker(broker)),
    ]),
  );
  const datacenters = groupBrokers(brokers, "datacenter").map(([datacenter, members]) => {
    const racks = groupBrokers(members, "rack").map(([rack, rackMembers]) =>
      createBox("row rack", createBox("note", rack), ...rackMembers.map((broker) => cellsByBroker.get(broker) ?? "")),
    );
    return createBox("", createElement("h3", {}, datacenter), ...racks);
  });
  return [
    createBox(brokers.length > MAX_LABELED_BROKER_COUNT ? "columns dense" : "columns", ...datacenters),
    createNote(
      `Darker blue writes more, up to ${formatBytes(maxRate)}/s. Red: down. Purple: slow. ` +
        "Orange: suspected, or a disk problem. Gray: draining or lost.",
    ),
    describeSelectedCell([...cellsByBroker.values()], "broker"),
  ];
}

/**
 * Links to the same selection on other brokers, by the last answer of this one.
 * @type {(cluster: Message) => Child[]}
 */
export function renderFallback({ brokers, brokerId }) {
  const candidates = /** @type {Message[]} */ (brokers).filter(
    (broker) => broker.info.brokerId !== brokerId && hasCurrentLoad(broker) && !isDegraded(broker),
  );
  const links = groupBrokers(candidates, "datacenter").flatMap(([datacenter, members]) =>
    members.slice(0, FALLBACK_LINKS_PER_DATACENTER).map(({ info }) => {
      const host = info.host.includes(":") ? `[${info.host}]` : info.host;
      const href = `${location.protocol}//${host}:${info.httpPort}/${location.hash}`;
      return createElement("a", { href, "data-key": String(info.brokerId) }, `Broker ${info.brokerId} (${datacenter})`);
    }),
  );
  return links.length ? [`Broker ${brokerId} does not answer. Open this page on:`, ...links] : [];
}

/** @type {(cluster: Message, health: Message) => Child[]} */
export function renderShards({ shards, brokers }, { unavailableShardIds }) {
  const aliveIds = new Set(brokers.filter(hasCurrentLoad).map((/** @type {Message} */ { info }) => info.brokerId));
  const cells = /** @type {Message[]} */ (shards).map(({ shardId, leaderId, voterIds }) => {
    const voterState = aliveIds.isSupersetOf(new Set(voterIds)) ? "healthy" : "degraded";
    const state = unavailableShardIds.includes(shardId) ? "unavailable" : voterState;
    const description = `Shard ${shardId} is ${state}: leader ${leaderId ?? "unknown"}, voters ${voterIds.join(", ")}.`;
    return createCell("shard", shardId, state, description);
  });
  return [
    createBox("row", ...cells),
    createNote("Green: healthy. Orange: a voter is down. Red: no quorum."),
    describeSelectedCell(cells, "shard"),
  ];
}
