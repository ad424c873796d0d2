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
} from "./dom.js";
import { fetchJson, getSelection, listPagePositions, renderPage } from "./panels.js";

const MAX_RANGE_LINK_COUNT = 200;

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {import("./panels.js").Message} Message */

/** @type {(name: string) => HTMLElement} */
export const createTopicLink = (name) =>
  createLink(name, { page: "", topic: name, range: "", from: "" }, name === getSelection().topic);

/** @type {() => Promise<Child[]>} */
export async function loadTopics() {
  const { topicSearch: search = "" } = getSelection();
  const after = listPagePositions("topicPage").at(-1) ?? "";
  const { items, hasMore, unavailableShardIds } = await fetchJson("topics", { search, after });
  const names = /** @type {Message[]} */ (items).map(({ name }) => name);
  const links = names.map(createTopicLink);
  return [
    ...renderPage(links, "topicPage", hasMore ? names.at(-1) : undefined),
    unavailableShardIds.length ? createError(`Shards ${unavailableShardIds.join(", ")} did not answer.`) : "",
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
  const createRangeLink = (label, index) => createLink(label, { range: String(index), from: "" }, label === range);
  return [
    firstIndex > 0 ? createRangeLink("Earlier ranges", firstIndex - 1) : "",
    ...Array.from({ length: endIndex - firstIndex }, (_, index) =>
      createRangeLink(String(firstIndex + index), firstIndex + index),
    ),
    endIndex < rangeCount ? createRangeLink("Later ranges", endIndex) : "",
  ];
}

/** @type {() => Promise<Child[]>} */
export async function loadTopic() {
  const { topic: name, range = "0", from = "0" } = getSelection();
  if (!name) return [];
  const [topic, { page, replicaAvailability }] = await Promise.all([
    fetchJson("topic", { name }),
    fetchJson("segments", { name, range, from }),
  ]);
  const segments = /** @type {Message[]} */ (page.segments).map((segment, index) => ({
    ...segment,
    brokerIds: segment.replicas.map((/** @type {Message} */ { brokerId }) => brokerId),
    availability: replicaAvailability[index],
  }));
  return [
    createElement("h3", {}, `${topic.name}: ${topic.routes.length} ranges in shard ${topic.shardId}`),
    createBox("ranges row scroll", ...createRangeLinks(topic.routes.length, range)),
    createNote(
      `Range ${range} is led by broker ${page.route.leaderId} and starts at offset ${page.startOffset}. ` +
        (segments.length ? "The map has one column per segment, oldest first." : "It has no segment."),
    ),
    segments.some(isStalled) ? createError(`Range ${range} takes no appends until it is recovered.`) : "",
    renderPlacement(segments),
    segments.length
      ? createTable(["From", "To", "Size", "State", "Brokers"], segments.map(createSegmentRow), "segments")
      : "",
    from === "0" ? "" : createLink("First segments", { from: "" }),
    page.hasMore ? createLink("Later segments", { from: page.segments.at(-1).endOffset }) : "",
  ];
}
