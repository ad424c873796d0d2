// @ts-check
// Renders the console. Text from the cluster enters the page only as text nodes and attributes.

const REFRESH_INTERVAL_MILLIS = 5000;
const REQUEST_TIMEOUT_MILLIS = 8000;
const MAX_LABELED_BROKER_COUNT = 150;
const MAX_LINK_COUNT = 200;

/** @typedef {Node | string} Child */
/** @typedef {Record<string, any>} Message A message of the broker, as protobuf JSON. */

/** @type {(tag: string, properties?: object, ...children: Child[]) => HTMLElement} */
function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @type {(className: string, ...children: Child[]) => HTMLElement} */
const createBox = (className, ...children) => createElement("div", { className }, ...children);

/** @type {(text: string, className?: string) => HTMLElement} */
const createNote = (text, className = "note") => createElement("p", { className }, text);

/** @type {(state: string, title: string, label?: string) => HTMLElement} */
const createCell = (state, title, label = "") => createElement("div", { className: `cell ${state}`, title }, label);

/** @type {(value: number | string) => string} */
const formatCount = (value) => BigInt(value).toLocaleString("en");

/** @type {(bytes: number | string) => string} */
function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, Number(bytes))) / 3));
  return `${Number((Number(bytes) / 1000 ** exponent).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

/** @type {(headings: string[], rows: Child[][], className?: string) => HTMLElement} */
function createTable(headings, rows, className = "") {
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const bodyRows = rows.map((row) => createRow("td", row));
  return createBox("scroll", createElement("table", { className }, createRow("th", headings), ...bodyRows));
}

/** @type {() => Record<string, string>} */
const getSelection = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

/** @type {(label: string, changes: Record<string, string>, isCurrent?: boolean) => HTMLElement} */
function createLink(label, changes, isCurrent = false) {
  const onclick = () => (location.hash = String(new URLSearchParams({ ...getSelection(), ...changes })));
  return createElement("button", { className: "chip", onclick, ariaCurrent: String(isCurrent) }, label);
}

/** @type {(query: string, parameters?: Record<string, string>) => Promise<Message>} */
async function fetchJson(query, parameters = {}) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS);
  try {
    const response = await fetch(`api/${query}?${new URLSearchParams(parameters)}`, { signal });
    if (!response.ok) throw new Error(await response.text());
    return await response.json();
  } catch (error) {
    if (!signal.aborted && !(error instanceof TypeError)) throw error;
    throw new Error(`The broker at ${location.host} does not answer. Open the console of another broker.`);
  }
}

/** @type {Map<string, Promise<Child[]>>} */
const latestContentsByPanel = new Map();

/** @type {(id: string, contents: Promise<Child[]>) => Promise<void>} */
async function updatePanel(id, contents) {
  latestContentsByPanel.set(id, contents);
  const children = await contents.catch((error) => [createNote(error.message, "error")]);
  if (latestContentsByPanel.get(id) === contents) document.getElementById(id)?.replaceChildren(...children);
}

/** @type {(health: Message) => Child[]} */
function renderHealth({ counts = {}, problems, unavailableShardIds }) {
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
  const progress = createElement("progress", { max: 1, value: sealedCount ? completeCount / sealedCount : 1 });
  const progressText = `${formatCount(completeCount)} of ${formatCount(sealedCount)} sealed segments have three copies`;
  return [
    createBox("columns", ...figures, isPartial ? "" : createBox("figure", createElement("b", {}, progress), progressText)),
    isPartial ? createNote(`The totals omit shards ${unavailableShardIds.join(", ")}, which did not answer.`, "error") : "",
    ...problems.map((/** @type {Message} */ problem) =>
      createNote(`${problem.description}. Remedy: ${problem.remedy}`, problem.unavailable ? "error" : ""),
    ),
  ];
}

/** @type {(broker: Message, maxRate: number) => HTMLElement} */
function renderBroker({ info, load, liveness, state, lost }, maxRate) {
  const title = [
    `Broker ${info.brokerId} at ${info.host}:${info.port}: ${lost ? "LOST" : liveness}, ${state}`,
    `${formatBytes(load.writeBytesPerSecond)}/s written, ${load.activeReplicaCount} active replicas`,
    `${formatBytes(load.freeDiskBytes)} free`,
  ].join("\n");
  const label = String(info.brokerId);
  if (lost || (liveness === "ALIVE" && state !== "ACTIVE")) return createCell("inactive", title, label);
  if (liveness === "DEAD") return createCell("unavailable", title, label);
  if (liveness === "SUSPECT" || load.refusesSegments) return createCell("degraded", title, label);
  const share = load.writeBytesPerSecond / Math.max(1, maxRate);
  const cell = createCell("", title, label);
  cell.style.background = `hsl(210 80% ${88 - 62 * share}%)`;
  cell.style.color = share > 0.55 ? "white" : "black";
  return cell;
}

/** @type {(brokers: Message[], field: string) => [string, Message[]][]} */
const groupBrokers = (brokers, field) =>
  [...Map.groupBy(brokers, (broker) => broker.info[field])].sort(([first], [second]) =>
    first.localeCompare(second, "en", { numeric: true }),
  );

/** @type {(brokers: Message[]) => Child[]} */
function renderBrokers(brokers) {
  const maxRate = Math.max(...brokers.map((broker) => Number(broker.load.writeBytesPerSecond)));
  const datacenters = groupBrokers(brokers, "datacenter").map(([datacenter, members]) => {
    const racks = groupBrokers(members, "rack").map(([rack, rackMembers]) =>
      createBox("row rack", createBox("note", rack), ...rackMembers.map((broker) => renderBroker(broker, maxRate))),
    );
    return createBox("", createElement("h3", {}, datacenter), ...racks);
  });
  return [
    createBox(brokers.length > MAX_LABELED_BROKER_COUNT ? "columns dense" : "columns", ...datacenters),
    createNote(
      `Darker blue writes more, up to ${formatBytes(maxRate)}/s. Red: down. ` +
        "Orange: suspected, or a disk problem. Gray: draining or lost.",
    ),
  ];
}

/** @type {(shards: Message[], brokers: Message[], unavailableShardIds: number[]) => Child[]} */
function renderShards(shards, brokers, unavailableShardIds) {
  const aliveIds = new Set(brokers.filter((broker) => broker.liveness === "ALIVE").map(({ info }) => info.brokerId));
  const cells = shards.map(({ shardId, leaderId, voterIds }) => {
    const voterState = aliveIds.isSupersetOf(new Set(voterIds)) ? "healthy" : "degraded";
    const state = unavailableShardIds.includes(shardId) ? "unavailable" : voterState;
    const title = `Shard ${shardId} is ${state}: leader ${leaderId ?? "unknown"}, voters ${voterIds.join(", ")}`;
    return createCell(state, title, String(shardId));
  });
  return [createBox("row", ...cells), createNote("Green: healthy. Orange: a voter is down. Red: no quorum.")];
}

/** @type {(listing: Message, createItem: (item: any) => HTMLElement) => Child[]} */
function renderListing({ items, hasMore, unavailableShardIds }, createItem) {
  return [
    items.length ? createBox("row", ...items.slice(0, MAX_LINK_COUNT).map(createItem)) : createNote("None."),
    hasMore || items.length > MAX_LINK_COUNT ? createNote("More exist than are shown.") : "",
    unavailableShardIds.length ? createNote(`Shards ${unavailableShardIds.join(", ")} did not answer.`, "error") : "",
  ];
}

/**
 * An active segment takes appends only while its leader and a follower run.
 * @type {(segment: Message) => boolean}
 */
const isStalled = ({ endOffset, availability }) =>
  endOffset === undefined && !(availability[0] && availability.slice(1).includes(true));

/** @type {(segment: Message, brokerId: number) => Child} */
function renderReplica(segment, brokerId) {
  const index = segment.replicas.findIndex((/** @type {Message} */ replica) => replica.brokerId === brokerId);
  if (index < 0) return "";
  if (!segment.availability[index]) return createCell("unavailable", `The copy on broker ${brokerId} is unavailable`);
  if (segment.endOffset === undefined) {
    const position = `from offset ${segment.baseOffset}, ${index ? "follower" : "leader"}`;
    return isStalled(segment) ? createCell("degraded", `Stalled ${position}`) : createCell("active", `Active ${position}`);
  }
  const title = `Offsets ${segment.baseOffset} to ${segment.endOffset}, ${formatBytes(segment.sizeBytes)}`;
  const state = segment.completeReplicaMask & (1 << index) ? "healthy" : "degraded";
  return createCell(state, segment.unclean ? `${title}, sealed uncleanly` : title);
}

/** @type {(segments: Message[]) => HTMLElement} */
function renderSegments(segments) {
  const brokerIds = new Set(segments.flatMap(({ replicas }) => replicas).map(({ brokerId }) => brokerId));
  const rows = [...brokerIds]
    .sort((first, second) => first - second)
    .map((brokerId) => [`Broker ${brokerId}`, ...segments.map((segment) => renderReplica(segment, brokerId))]);
  return createTable([], rows, "segments");
}

/** @type {() => Promise<Child[]>} */
async function loadTopic() {
  const { topic: name, range = "0", from = "0" } = getSelection();
  if (!name) return [];
  const [topic, { page, replicaAvailability }] = await Promise.all([
    fetchJson("topic", { name }),
    fetchJson("segments", { name, range, from }),
  ]);
  const segments = /** @type {Message[]} */ (page.segments).map((segment, index) => ({
    ...segment,
    availability: replicaAvailability[index],
  }));
  const firstIndex = Number(range) - (Number(range) % MAX_LINK_COUNT);
  const endIndex = firstIndex + MAX_LINK_COUNT;
  const rangeLinks = [
    firstIndex > 0 ? createLink("Earlier ranges", { range: String(firstIndex - 1), from: "0" }) : "",
    ...Object.keys(topic.routes)
      .slice(firstIndex, endIndex)
      .map((index) => createLink(index, { range: index, from: "0" }, index === range)),
    endIndex < topic.routes.length ? createLink("Later ranges", { range: String(endIndex), from: "0" }) : "",
  ];
  return [
    createElement("h3", {}, `${topic.name}: ${topic.routes.length} ranges in shard ${topic.shardId}`),
    createBox("row", ...rangeLinks),
    createNote(
      `Range ${range} is led by broker ${page.route.leaderId} and starts at offset ${page.startOffset}. ` +
        "One column per segment, oldest first. Green: sealed. Blue: active. Orange: incomplete or stalled. " +
        "Red: unavailable.",
    ),
    segments.some(isStalled) ? createNote(`Range ${range} takes no appends until it is recovered.`, "error") : "",
    renderSegments(segments),
    page.hasMore ? createLink("Later segments", { from: page.segments.at(-1).endOffset }) : "",
  ];
}

const searchInput = /** @type {HTMLInputElement} */ (document.getElementById("search"));

/** @type {() => Promise<Child[]>} */
async function loadTopics() {
  return renderListing(await fetchJson("topics", { name: searchInput.value.trim() }), ({ name }) =>
    createLink(name, { topic: name, range: "0", from: "0" }, name === getSelection().topic),
  );
}

/** @type {(problems: string[]) => HTMLElement[]} */
const renderProblems = (problems) => problems.map((problem) => createNote(problem, "error"));

/** @type {() => Promise<Child[]>} */
async function loadGroups() {
  const { groups, problems } = await fetchJson("groups");
  const links = renderListing({ items: groups, unavailableShardIds: [] }, ({ group }) =>
    createLink(group, { group }),
  );
  return [...links, ...renderProblems(problems)];
}

/** @type {() => Promise<Child[]>} */
async function loadGroup() {
  const { group: name } = getSelection();
  if (!name) return [];
  const { summary, ranges, problems } = await fetchJson("group", { name });
  const rows = /** @type {Message[]} */ (ranges)
    .sort((first, second) => (second.lag ?? 0) - (first.lag ?? 0))
    .slice(0, MAX_LINK_COUNT)
    .map(({ topic, rangeIndex, committedOffset, endOffset, lag }) => [
      topic,
      ...[rangeIndex, committedOffset, endOffset, lag].map((value) => (value === undefined ? "-" : formatCount(value))),
    ]);
  const lags = /** @type {Message[]} */ (ranges).flatMap(({ lag }) => (lag === undefined ? [] : [BigInt(lag)]));
  const totalLag = String(lags.reduce((sum, lag) => sum + lag, 0n));
  const isPartial = problems.length > 0 || lags.length < ranges.length;
  return [
    createElement("h3", {}, `${name}: ${summary.state}, ${summary.memberCount} members`),
    createNote(`Total lag: ${isPartial ? "at least " : ""}${formatCount(totalLag)}.`),
    rows.length < ranges.length
      ? createNote(`Showing the ${rows.length} of ${formatCount(ranges.length)} ranges with the most lag.`)
      : "",
    createTable(["Topic", "Range", "Committed", "End", "Lag"], rows),
    ...renderProblems(problems),
  ];
}

/** @type {() => Promise<unknown>} */
const refreshSelection = () =>
  Promise.all([
    updatePanel("topics", loadTopics()),
    updatePanel("topic", loadTopic()),
    updatePanel("group", loadGroup()),
  ]);

/** @type {() => Promise<unknown>} */
function refreshCluster() {
  const cluster = fetchJson("cluster");
  const health = fetchJson("health");
  const shards = Promise.all([cluster, health]).then(([{ shards, brokers }, { unavailableShardIds }]) =>
    renderShards(shards, brokers, unavailableShardIds),
  );
  const identity = cluster.then(({ clusterId, brokerId }) => [`Cluster ${clusterId}, as seen by broker ${brokerId}`]);
  return Promise.all([
    updatePanel("identity", identity),
    updatePanel("brokers", cluster.then(({ brokers }) => renderBrokers(brokers))),
    updatePanel("health", health.then(renderHealth)),
    updatePanel("shards", shards),
  ]);
}

/** @type {() => Promise<void>} */
async function refreshRepeatedly() {
  if (!document.hidden) await Promise.all([refreshCluster(), refreshSelection()]);
  setTimeout(refreshRepeatedly, REFRESH_INTERVAL_MILLIS);
}

searchInput.addEventListener("input", () => updatePanel("topics", loadTopics()));
addEventListener("hashchange", refreshSelection);
// A hidden page is not refreshed, so what it shows on its return may be of any age.
document.addEventListener("visibilitychange", () => {
  if (document.hidden) return;
  for (const id of ["health", "brokers", "shards", "topic", "group"]) document.getElementById(id)?.replaceChildren();
  refreshCluster();
  refreshSelection();
});
// Listing groups asks every broker, so it is not repeated.
updatePanel("groups", loadGroups());
refreshRepeatedly();
