// @ts-check
// Loads the topic search, and the segments of the selected range.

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
} from "./dom.js";
import { fetchJson, getSelection, listPagePositions, renderPage } from "./panels.js";

const MAX_RANGE_LINK_COUNT = 200;
const MILLIS_BY_UNIT = { d: 86_400_000, h: 3_600_000, min: 60_000, s: 1000, ms: 1 };

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {import("./panels.js").Message} Message */

/** @type {(name: string) => HTMLElement} */
export const createTopicLink = (name) =>
  createLink(name, { page: "", topic: name, range: "", before: "", records: "" }, name === getSelection().topic);

/** @type {() => Promise<Child[]>} */
export async function loadTopics() {
  const { topicSearch: search = "" } = getSelection();
  const after = listPagePositions("topicPage").at(-1) ?? "";
  const { items, hasMore, unavailableShardIds } = await fetchJson("topics", { search, after });
  const names = /** @type {Message[]} */ (items).map(({ name }) => name);
  const links = names.map(createTopicLink);
  return [
    ...renderPage(links, "topicPage", hasMore ? names.at(-1) : undefined),
    unavailableShardIds.length ? createError(`Shards ${formatIds(unavailableShardIds)} did not answer.`) : "",
  ];
}

/**
 * An active segment takes appends only while its leader and a follower run.
 * @type {(segment: Message) => boolean}
 */
const isStalled = ({ endOffset, availability }) =>
  endOffset === undefined && !(availability[0] && availability.slice(1).includes(true));

/** @type {(segment: Message) => string} */
function describeSegment(segment) {
  if (segment.endOffset === undefined) return isStalled(segment) ? "Stalled" : "Active";
  if (segment.unclean) return "Sealed uncleanly";
  return segment.firstEpoch === undefined ? "Sealed" : "Compacted";
}

/** @type {(segment: Message, index: number) => {state: string, label: string}} */
function describeReplica(segment, index) {
  if (!segment.availability[index]) return { state: "unavailable", label: "unavailable" };
  if (segment.endOffset === undefined) {
    return { state: isStalled(segment) ? "degraded" : "active", label: index ? "follower" : "leader" };
  }
  return segment.completeReplicaMask & (1 << index)
    ? { state: "healthy", label: "" }
    : { state: "degraded", label: "incomplete" };
}

/** @type {(segments: Message[]) => HTMLElement} */
function renderPlacement(segments) {
  const brokerIds = new Set(segments.flatMap((segment) => segment.brokerIds));
  const rows = [...brokerIds]
    .sort((first, second) => first - second)
    .map((brokerId) => [
      `Broker ${brokerId}`,
      ...segments.map((segment) => {
        const index = segment.brokerIds.indexOf(brokerId);
        return index < 0 ? "" : createBox(`cell ${describeReplica(segment, index).state}`);
      }),
    ]);
  return createTable([], rows, "placement");
}

/** @type {(segment: Message) => Child[]} */
function createSegmentRow(segment) {
  const replicas = /** @type {number[]} */ (segment.brokerIds).map((brokerId, index) => {
    const { state, label } = describeReplica(segment, index);
    return createElement("span", { class: `badge ${state}` }, `${brokerId} ${label}`.trim());
  });
  const isSealed = segment.endOffset !== undefined;
  return [
    formatCount(segment.baseOffset),
    isSealed ? formatCount(segment.endOffset) : "-",
    isSealed ? formatBytes(segment.sizeBytes) : "-",
    describeSegment(segment),
    createBox("row", ...replicas),
  ];
}

/** @type {(rangeCount: number, range: string) => Child[]} */
function createRangeLinks(rangeCount, range) {
  const firstIndex = Number(range) - (Number(range) % MAX_RANGE_LINK_COUNT);
  const endIndex = Math.min(rangeCount, firstIndex + MAX_RANGE_LINK_COUNT);
  /** @type {(label: string, index: number) => HTMLElement} */
  const createRangeLink = (label, index) => createLink(label, { range: String(index), before: "" }, label === range);
  return [
    firstIndex > 0 ? createRangeLink("Earlier ranges", firstIndex - 1) : "",
    ...Array.from({ length: endIndex - firstIndex }, (_, index) =>
      createRangeLink(String(firstIndex + index), firstIndex + index),
    ),
    endIndex < rangeCount ? createRangeLink("Later ranges", endIndex) : "",
  ];
}

/**
 * A topic's usage asks every broker, so it is kept until `clearTopicUsage`.
 * @type {{name: string, answer: Promise<Message | undefined>} | undefined}
 */
let topicUsage;

/** @type {() => void} */
export function clearTopicUsage() {
  topicUsage = undefined;
}

/** @type {(config: Message) => string} */
function describeRetention({ retentionMillis, retentionBytes }) {
  const millis = Number(retentionMillis);
  const [unit, unitMillis] = Object.entries(MILLIS_BY_UNIT).find(([, length]) => millis % length === 0) ?? ["ms", 1];
  const limits = [
    millis >= 0 && Number.isSafeInteger(millis) ? `${millis / unitMillis} ${unit}` : "",
    retentionBytes >= 0 && Number.isSafeInteger(Number(retentionBytes)) ? `${formatBytes(retentionBytes)} per range` : "",
  ];
  return limits.filter(Boolean).join(", ") || "unlimited";
}

/** @type {(config: Message, measurement: Message | undefined) => HTMLElement} */
function renderFigures(config, measurement) {
  /** @type {(field: string, unit: string) => string} */
  const formatUsage = (field, unit) =>
    measurement ? `${measurement.isPartial ? "at least " : ""}${formatBytes(measurement.usage[field])}${unit}` : "unknown";
  const figures = Object.entries({
    stored: formatUsage("storedBytes", ""),
    appended: formatUsage("appendBytesPerSecond", "/s"),
    read: formatUsage("readBytesPerSecond", "/s"),
    [config.compaction ? "retention, compacted" : "retention"]: describeRetention(config),
  });
  return createBox("columns", ...figures.map(([label, text]) => createBox("figure", createElement("b", {}, text), label)));
}

/** @type {(range: string, listing: Message, inspection: Message, hasRunningLeader: boolean) => string} */
function describeRange(range, { page }, inspection, hasRunningLeader) {
  const leader = hasRunningLeader
    ? `is led by broker ${page.route.leaderId}`
    : `has no leader, since broker ${page.route.leaderId} has stopped`;
  const hasActiveSegment = page.segments.some((/** @type {Message} */ { endOffset }) => endOffset === undefined);
  const endOffset = formatCount(inspection.endOffset ?? page.sealedEndOffset);
  const end = inspection.endOffset === undefined && hasActiveSegment ? `${endOffset} or later` : endOffset;
  return `Range ${range} ${leader}. It starts at offset ${formatCount(page.startOffset)} and ends at ${end}.`;
}

/** @type {() => Promise<Child[]>} */
export async function loadTopic() {
  const { topic: name, range = "0", before } = getSelection();
  if (!name) return [];
  if (topicUsage?.name !== name) topicUsage = { name, answer: fetchJson("topic-usage", { name }).catch(() => undefined) };
  const [topic, listing, inspection, measurement] = await Promise.all([
    fetchJson("topic", { name }),
    fetchJson("segments", { name, range, ...(before && { before }) }),
    fetchJson("range", { name, range }).catch(({ message }) => /** @type {Message} */ ({ failure: message })),
    topicUsage.answer,
  ]);
  const { page, replicaAvailability, isLeaderDown } = listing;
  // Each page has the active segment, which only the first shows.
  const allSegments = /** @type {Message[]} */ (page.segments).map((segment, index) => ({
    ...segment,
    endOffset: segment.endOffset,
    brokerIds: segment.replicas.map((/** @type {Message} */ { brokerId }) => brokerId),
    availability: replicaAvailability[index],
  }));
  const active = allSegments.find(({ endOffset }) => endOffset === undefined);
  const segments = allSegments.filter((segment) => !before || segment !== active).reverse();
  const hasRunningLeader = active ? active.availability[0] : !isLeaderDown;
  return [
    createElement("h3", {}, `${topic.name}: ${topic.routes.length} ranges in shard ${topic.shardId}`),
    inspection.quotaRefusal ? createError(`Appends are refused: ${inspection.quotaRefusal}.`) : "",
    renderFigures(topic.config, measurement),
    createBox("ranges row scroll", ...createRangeLinks(topic.routes.length, range)),
    createNote(describeRange(range, listing, inspection, hasRunningLeader), "details"),
    active && isStalled(active) ? createError(`Range ${range} takes no appends until it is recovered.`) : "",
    inspection.failure && hasRunningLeader ? createError(`The leader does not report the range: ${inspection.failure}`) : "",
    createNote(segments.length ? "The map has one column per segment, newest first." : "It has no segment."),
    renderPlacement(segments),
    segments.length
      ? createTable(["From", "To", "Size", "State", "Brokers"], segments.map(createSegmentRow), "segments")
      : "",
    createBox(
      "pager row",
      before ? createLink("Newest segments", { before: "" }) : "",
      page.hasMore ? createLink("Earlier segments", { before: page.segments[0].baseOffset }) : "",
    ),
  ];
}
