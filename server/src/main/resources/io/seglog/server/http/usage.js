// @ts-check
// Loads the rankings of topics, prefixes and principals, and the storage quotas.

import { createBox, createElement, createError, createLink, createNote, createTable, formatBytes, formatIds } from "./dom.js";
import { fetchJson, getSelection } from "./panels.js";
import { createTopicLink } from "./topics.js";

const RANKED_COUNT = 10;
const FIGURES = [
  { field: "appendBytesPerSecond", title: "Most appends", label: "appended", unit: "/s" },
  { field: "readBytesPerSecond", title: "Most reads", label: "read", unit: "/s" },
  { field: "storedBytes", title: "Largest", label: "stored", unit: "" },
];

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {import("./panels.js").Message} Message */

/** @type {(prefix: string) => HTMLElement} */
const createPrefixLink = (prefix) => createLink(prefix, { prefix });

/** @type {(title: string, content: Child) => HTMLElement} */
const createSection = (title, content) =>
  createElement("div", { "data-key": title }, createElement("h3", {}, title), content);

/**
 * `rows` is the union of the highest rows by each figure.
 * @type {(kind: string, rows: Message[], renderName: (name: string) => Child) => Child}
 */
function renderRankings(kind, rows, renderName) {
  const tables = FIGURES.map(({ field, title, unit }) => {
    const rankedRows = rows
      .filter((row) => row[field] > 0)
      .sort((first, second) => second[field] - first[field])
      .slice(0, RANKED_COUNT)
      .map((row) => [renderName(row.name), formatBytes(row[field]) + unit]);
    return createBox(
      "",
      createTable([title, ""], rankedRows, "named ranking"),
      rankedRows.length ? "" : createNote("None."),
    );
  });
  return rows.length ? createSection(kind, createBox("rankings", ...tables)) : "";
}

/** @type {(quotas: Message[]) => Child} */
function renderQuotas(quotas) {
  const rows = quotas.map(({ prefix, storedBytes, limitBytes, exceeded }) => [
    createPrefixLink(prefix),
    formatBytes(storedBytes),
    formatBytes(limitBytes),
    exceeded ? createElement("span", { class: "badge unavailable" }, "Appends are refused") : "",
  ]);
  return rows.length
    ? createSection("Storage quotas", createTable(["Prefix", "Stored", "Limit", ""], rows, "named"))
    : "";
}

/** @type {() => Promise<Child[]>} */
export async function loadUsage() {
  const { prefix = "" } = getSelection();
  const usage = await fetchJson("usage", { prefix, limit: String(RANKED_COUNT) });
  const omissions = Object.entries({ brokers: usage.missingBrokerIds, shards: usage.missingShardIds })
    .filter(([, ids]) => ids.length)
    .map(([kind, ids]) => createError(`The figures omit ${kind} ${formatIds(ids)}, which did not answer.`));
  const totals = FIGURES.map(({ field, label, unit }) => {
    const text = `${omissions.length ? "at least " : ""}${formatBytes(usage.total?.[field] ?? 0)}${unit}`;
    return createBox("figure", createElement("b", {}, text), label);
  });
  return [
    createBox("columns", ...totals),
    ...omissions,
    ...(usage.inconsistent ? [createNote("Segments were being sealed or recovered, so a size can miss one or count it twice.")] : []),
    createNote(`Sizes count one copy.${usage.approximate ? " A name that is not listed may rank higher." : ""}`),
    renderRankings("Topics", usage.topics, createTopicLink),
    renderRankings("Prefixes", usage.prefixes, createPrefixLink),
    renderRankings("Principals", usage.principals, String),
    renderQuotas(usage.quotas),
  ];
}
