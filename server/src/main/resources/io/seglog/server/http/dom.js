// @ts-check
// Builds and updates elements. Text from the cluster enters the page only as text nodes and attributes.

const MAX_LISTED_ID_COUNT = 12;

/** @typedef {Node | string} Child */

/** @type {(tag: string, attributes?: Record<string, string>, ...children: Child[]) => HTMLElement} */
export const createElement = (tag, attributes = {}, ...children) =>
  fillElement(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes: Record<string, string>, ...children: Child[]) => Element} */
export const createSvgElement = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {<E extends Element>(element: E, attributes: Record<string, string>, children: Child[]) => E} */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** @type {(className: string, ...children: Child[]) => HTMLElement} */
export const createBox = (className, ...children) => createElement("div", { class: className }, ...children);

/** @type {(text: string, className?: string) => HTMLElement} */
export const createNote = (text, className = "note") => createElement("p", { class: className }, text);

/** @type {(text: string) => HTMLElement} */
export const createError = (text) => createNote(text, "error");

/**
 * Returns a button that applies `changes` to the selection.
 * @type {(label: string, changes: Record<string, string>, isCurrent?: boolean, className?: string) => HTMLElement}
 */
export function createLink(label, changes, isCurrent = false, className = "chip") {
  const attributes = { "data-changes": JSON.stringify(changes), "data-key": label, "aria-current": String(isCurrent) };
  return createElement("button", { class: className, ...attributes }, label);
}

/**
 * The first `keyCount` cells identify a row across refreshes.
 * @type {(headings: string[], rows: Child[][], className: string, keyCount?: number) => HTMLElement}
 */
export function createTable(headings, rows, className, keyCount = 1) {
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  function createRow(tag, cells) {
    const elements = cells.map((cell) => createElement(tag, {}, cell));
    const key = JSON.stringify(elements.slice(0, keyCount).map((element) => element.textContent));
    return createElement("tr", { "data-key": key }, ...elements);
  }
  const table = createElement(
    "table",
    { class: className },
    createRow("th", headings),
    ...rows.map((row) => createRow("td", row)),
  );
  return createElement("div", { class: "scroll", "data-key": className }, table);
}

/** @type {(value: number | string | bigint) => string} */
export const formatCount = (value) => BigInt(value).toLocaleString("en");

/** @type {(bytes: number | string) => string} */
export function formatBytes(bytes) {
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(1, Number(bytes))) / 3));
  return `${Number((Number(bytes) / 1000 ** exponent).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB", "PB"][exponent]}`;
}

/** @type {(micros: number) => string} */
export function formatMicros(micros) {
  const [divisor, unit] = micros < 1000 ? [1, "µs"] : micros < 1e6 ? [1000, "ms"] : [1e6, "s"];
  return `${Number((micros / divisor).toPrecision(3)).toLocaleString("en")} ${unit}`;
}

/** @type {(ids: number[]) => string} */
export function formatIds(ids) {
  const text = ids.toSorted((first, second) => first - second).slice(0, MAX_LISTED_ID_COUNT).join(", ");
  return ids.length > MAX_LISTED_ID_COUNT ? `${text} and ${formatCount(ids.length - MAX_LISTED_ID_COUNT)} more` : text;
}

/** @type {(node: Node) => string} */
const getKey = (node) =>
  node instanceof Element ? `${node.nodeName} ${node.getAttribute("data-key") ?? node.classList[0]}` : "";

/**
 * Makes the children of `parent` equal to `children`. It reuses the nodes that have the same key, because a replaced node
 * loses its scroll position, the focus and the text selection.
 * @type {(parent: Node, children: Node[]) => void}
 */
export function patchChildren(parent, children) {
  const oldNodesByKey = Map.groupBy(parent.childNodes, getKey);
  const nodes = children.map((child) => {
    const oldNode = oldNodesByKey.get(getKey(child))?.shift();
    if (oldNode) patchNode(oldNode, child);
    return oldNode ?? child;
  });
  for (const unusedNode of [...oldNodesByKey.values()].flat()) unusedNode.remove();
  // A moved node loses the focus too, so the others move around the one that has it.
  const fixedNode = document.activeElement?.closest("tr") ?? document.activeElement;
  /** @type {Node | null} */
  let nextNode = null;
  for (const node of nodes.reverse()) {
    const isFixed = node === fixedNode;
    if (node.parentNode !== parent || (!isFixed && node.nextSibling !== nextNode)) parent.insertBefore(node, nextNode);
    nextNode = node;
  }
}

/** @type {(node: Node, source: Node) => void} */
function patchNode(node, source) {
  if (node instanceof Element && source instanceof Element) {
    for (const name of node.getAttributeNames()) if (!source.hasAttribute(name)) node.removeAttribute(name);
    for (const { name, value } of source.attributes)
      if (node.getAttribute(name) !== value) node.setAttribute(name, value);
    patchChildren(node, [...source.childNodes]);
  } else if (node.nodeValue !== source.nodeValue) {
    node.nodeValue = source.nodeValue;
  }
}
