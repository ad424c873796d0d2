// @ts-check
// Decides when each panel of the console is loaded.

import { loadPlots, renderCauses } from "./activity.js";
import { createStatus, renderBrokers, renderFallback, renderHealth, renderShards, renderStatus } from "./cluster.js";
import { createElement } from "./dom.js";
import { loadGroup, renderGroups } from "./groups.js";
import { createFragment, fetchJson, getPanel, getSelection, UnreachableError, updatePanel } from "./panels.js";
import { loadRecords } from "./records.js";
import { clearTopicUsage, loadTopic, loadTopics } from "./topics.js";
import { loadUsage } from "./usage.js";

const REFRESH_INTERVAL_MILLIS = 5000;
const TYPING_DELAY_MILLIS = 200;

/** A query that asks every broker is repeated after one more interval for each of this many brokers. */
const BROKERS_PER_INTERVAL = 200;

/** @typedef {import("./panels.js").Message} Message */

const inputs = [...document.querySelectorAll("input")];
let cluster = fetchJson("cluster");
let health = fetchJson("health");
/** @type {Promise<Message> | undefined} */
let groups;
/** @type {Promise<Message> | undefined} */
let activity;
/** @type {Message | undefined} */
let lastCluster;
let brokerCount = 0;
/** @type {Map<HTMLInputElement, number>} */
const typingTimersByInput = new Map();
/** @type {Record<string, string>} */
let shownSelection = {};

/** @type {() => boolean} */
const showsUsage = () => getSelection().page === "usage";

/** @type {() => Promise<unknown>} */
function showCluster() {
  const identity = cluster.then(({ clusterId, brokerId, brokers }) => {
    brokerCount = brokers.length;
    return [`Cluster ${clusterId}, as seen by broker ${brokerId}`];
  });
  const fallback = cluster.then(
    (answer) => {
      lastCluster = answer;
      return [];
    },
    (error) => (lastCluster && error instanceof UnreachableError ? renderFallback(lastCluster) : []),
  );
  return Promise.all([
    updatePanel("fallback", fallback),
    updatePanel("identity", identity),
    updatePanel(
      "status",
      health.then(renderStatus, () => createStatus("inactive", "Status unknown")),
    ),
    updatePanel("health", health.then(renderHealth)),
    updatePanel("brokers", cluster.then(renderBrokers)),
    updatePanel(
      "shards",
      Promise.all([cluster, health]).then((answers) => renderShards(...answers)),
    ),
  ]);
}

/** @type {() => Promise<unknown>} */
function showClusterAndTime() {
  const showTime = () => {
    const now = new Date();
    const time = createElement("time", { datetime: now.toISOString() }, now.toLocaleTimeString());
    return updatePanel("updated", Promise.resolve(["Updated at ", time]));
  };
  // After a failure, the time remains that of the last answer.
  return Promise.allSettled([cluster.then(showTime), showCluster()]);
}

/** @type {() => Promise<unknown>} */
function refreshCluster() {
  cluster = fetchJson("cluster");
  health = fetchJson("health");
  return showClusterAndTime();
}

/** @type {() => Promise<void>} */
const showGroups = () => updatePanel("groups", (groups ??= fetchJson("groups")).then(renderGroups));

/** @type {() => Promise<unknown>} */
function showActivity() {
  activity ??= fetchJson("activity");
  return Promise.all([
    updatePanel("plots", loadPlots(activity)),
    updatePanel(
      "causes",
      Promise.all([activity, cluster]).then((answers) => renderCauses(...answers)),
    ),
  ]);
}

/** @type {() => Promise<unknown>} */
const showClusterWideAnswers = () => Promise.all([showGroups(), showActivity()]);

/** @type {() => Promise<unknown>} */
async function refreshDetails() {
  if (showsUsage()) return;
  return Promise.all([
    updatePanel("topics", loadTopics()),
    updatePanel("topic", loadTopic()),
    updatePanel("records", loadRecords()),
    updatePanel("group", loadGroup()),
  ]);
}

/** @type {() => Promise<unknown>} */
function refreshClusterWideQuery() {
  groups = undefined;
  activity = undefined;
  clearTopicUsage();
  return showsUsage() ? updatePanel("usage", loadUsage()) : showClusterWideAnswers();
}

/** @type {(refresh: () => Promise<unknown>, getIntervalMillis: () => number) => void} */
function scheduleRefresh(refresh, getIntervalMillis) {
  setTimeout(async () => {
    if (!document.hidden) await refresh();
    scheduleRefresh(refresh, getIntervalMillis);
  }, getIntervalMillis());
}

/** @type {() => Promise<void>} */
async function showSelection() {
  const previous = shownSelection;
  const selection = (shownSelection = getSelection());
  const changesPage = selection.page !== previous.page;
  for (const input of inputs) {
    const text = selection[input.name] ?? "";
    if (!typingTimersByInput.has(input) && input.value.trim() !== text) input.value = text;
  }
  for (const button of document.querySelectorAll("nav button")) {
    button.ariaCurrent = String((button.id === "usage-link") === showsUsage());
  }
  getPanel("overview-page").hidden = showsUsage();
  getPanel("usage-page").hidden = !showsUsage();
  if (changesPage) markPanelsStale(showsUsage() ? "#usage" : "#plots, #causes, #topics, #topic, #records, #groups, #group");
  const showList = showsUsage() || changesPage ? refreshClusterWideQuery : showClusterWideAnswers;
  const clusterUpdate = Promise.all([showList(), showCluster()]);
  // The first update of the cluster's panels moves the details down.
  await Promise.all([refreshDetails(), brokerCount && !changesPage ? undefined : clusterUpdate]);
  const openedId = ["records", "topic", "group"].find(
    (id) => selection[id] && (changesPage || selection[id] !== previous[id]),
  );
  if (openedId && selection === shownSelection) getPanel(openedId).scrollIntoView({ block: "nearest" });
}

/** @type {(selector: string) => void} */
function markPanelsStale(selector) {
  for (const panel of document.querySelectorAll(selector)) panel.classList.add("stale");
}

for (const input of inputs) {
  const applyText = () => {
    typingTimersByInput.delete(input);
    location.replace(createFragment({ [input.name]: input.value.trim(), [input.dataset.pageKey ?? ""]: "" }));
  };
  input.addEventListener("input", () => {
    clearTimeout(typingTimersByInput.get(input));
    typingTimersByInput.set(input, setTimeout(applyText, TYPING_DELAY_MILLIS));
  });
}
document.addEventListener("click", ({ target }) => {
  const changes = target instanceof HTMLElement && target.dataset.changes;
  if (changes) location.hash = createFragment(JSON.parse(changes));
});
addEventListener("hashchange", showSelection);
// A hidden page is not refreshed, so what it shows on its return may be of any age.
document.addEventListener("visibilitychange", () => {
  if (document.hidden) return;
  markPanelsStale("#status, section > div");
  refreshCluster();
  refreshDetails();
  refreshClusterWideQuery();
});

showClusterAndTime();
showSelection();
scheduleRefresh(refreshCluster, () => REFRESH_INTERVAL_MILLIS);
scheduleRefresh(refreshDetails, () => REFRESH_INTERVAL_MILLIS);
scheduleRefresh(
  refreshClusterWideQuery,
  () => REFRESH_INTERVAL_MILLIS * (1 + Math.floor(brokerCount / BROKERS_PER_INTERVAL)),
);
