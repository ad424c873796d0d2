// @ts-check
// Renders the group search, and loads the lag of the selected group.

import { createElement, createError, createLink, createNote, createTable, formatCount } from "./dom.js";
import { fetchJson, getSelection, listPagePositions, matchesSearch, renderPage } from "./panels.js";

const PAGE_GROUP_COUNT = 50;
const MAX_RANGE_COUNT = 200;

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {import("./panels.js").Message} Message */

/** @type {(listing: Message) => Child[]} */
export function renderGroups({ groups, problems }) {
  const { groupSearch: search = "", group: selectedName } = getSelection();
  const names = /** @type {Message[]} */ (groups)
    .map(({ group }) => group)
    .filter((name) => matchesSearch(name, search));
  const startIndex = Number(listPagePositions("groupPage").at(-1)) || 0;
  const endIndex = startIndex + PAGE_GROUP_COUNT;
  const links = names
    .slice(startIndex, endIndex)
    .map((name) => createLink(name, { group: name }, name === selectedName));
  return [
    ...renderPage(links, "groupPage", endIndex < names.length ? String(endIndex) : undefined),
    ...problems.map(createError),
  ];
}

/** @type {() => Promise<Child[]>} */
export async function loadGroup() {
  const { group: name } = getSelection();
  if (!name) return [];
  const { summary, ranges, problems } = await fetchJson("group", { name });
  const rows = /** @type {Message[]} */ (ranges)
    .sort((first, second) => (second.lag ?? 0) - (first.lag ?? 0))
    .slice(0, MAX_RANGE_COUNT)
    .map(({ topic, rangeIndex, committedOffset, endOffset, lag }) => [
      topic,
      ...[rangeIndex, committedOffset, endOffset, lag].map((value) => (value === undefined ? "-" : formatCount(value))),
    ]);
  const lags = /** @type {Message[]} */ (ranges).flatMap(({ lag }) => (lag === undefined ? [] : [BigInt(lag)]));
  const totalLag = lags.reduce((sum, lag) => sum + lag, 0n);
  const isPartial = problems.length > 0 || lags.length < ranges.length;
  return [
    createElement("h3", {}, `${name}: ${summary.state}, ${summary.memberCount} members`),
    createNote(`Total lag: ${isPartial ? "at least " : ""}${formatCount(totalLag)}.`),
    rows.length < ranges.length
      ? createNote(`Showing the ${rows.length} of ${formatCount(ranges.length)} ranges with the most lag.`)
      : "",
    createTable(["Topic", "Range", "Committed", "End", "Lag"], rows, "named", 2),
    ...problems.map(createError),
  ];
}
