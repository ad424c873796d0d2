// @ts-check
// Queries the broker, and keeps the selection in the URL's fragment.

import { createBox, createElement, createError, createLink, createNote, patchChildren } from "./dom.js";

const REQUEST_TIMEOUT_MILLIS = 8000;

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {Record<string, any>} Message A message of the broker, as protobuf JSON. */

export class UnreachableError extends Error {}

/** @type {() => Record<string, string>} */
export const getSelection = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

/** @type {(changes: Record<string, string>) => string} */
export function createFragment(changes) {
  const entries = Object.entries({ ...getSelection(), ...changes }).filter(([, value]) => value);
  return `#${new URLSearchParams(entries)}`;
}

/** @type {(query: string, parameters?: Record<string, string>) => Promise<Message>} */
export async function fetchJson(query, parameters = {}) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS);
  try {
    const response = await fetch(`api/${query}?${new URLSearchParams(parameters)}`, { signal });
    if (!response.ok) throw new Error(await response.text());
    return await response.json();
  } catch (error) {
    if (!signal.aborted && !(error instanceof TypeError)) throw error;
    throw new UnreachableError(`The broker at ${location.host} does not answer.`);
  }
}

/** @type {(id: string) => HTMLElement} */
export const getPanel = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {Map<string, number>} */
const shownUpdatesByPanel = new Map();
let updateCount = 0;

/**
 * Shows `contents` or their error, unless the panel already shows those of a later call.
 * @type {(id: string, contents: Promise<Child[]>) => Promise<void>}
 */
export async function updatePanel(id, contents) {
  const updateNumber = ++updateCount;
  const children = await contents.catch((error) => [createError(error.message)]);
  if (updateNumber < (shownUpdatesByPanel.get(id) ?? 0)) return;
  shownUpdatesByPanel.set(id, updateNumber);
  const panel = getPanel(id);
  panel.classList.remove("stale");
  patchChildren(panel, [...createElement("div", {}, ...children.filter(Boolean)).childNodes]);
}

/** @type {(name: string, search: string) => boolean} */
export const matchesSearch = (name, search) => name.toLowerCase().includes(search.toLowerCase());

/**
 * Renders one page of names. The selection's `pageKey` holds the position of each page up to this one.
 * @type {(links: HTMLElement[], pageKey: string, nextPosition: string | undefined) => Child[]}
 */
export function renderPage(links, pageKey, nextPosition) {
  const positions = listPagePositions(pageKey);
  /** @type {(label: string, target: string[]) => HTMLElement} */
  const createPageLink = (label, target) => createLink(label, { [pageKey]: target.join(",") });
  const pager = createBox(
    "pager row",
    positions.length ? createPageLink("Previous", positions.slice(0, -1)) : "",
    createNote(`Page ${positions.length + 1}`),
    nextPosition === undefined ? "" : createPageLink("Next", [...positions, nextPosition]),
  );
  return [
    links.length ? createBox("names row scroll", ...links) : createNote("None."),
    positions.length || nextPosition !== undefined ? pager : "",
  ];
}

/** @type {(pageKey: string) => string[]} */
export const listPagePositions = (pageKey) => getSelection()[pageKey]?.split(",") ?? [];
