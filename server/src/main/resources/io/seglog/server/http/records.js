// @ts-check
// Loads the latest records of the selected range.

import { createBox, createElement, createLink, createNote, createTable, formatBytes, formatCount } from "./dom.js";
import { fetchJson, getSelection } from "./panels.js";

const MAX_HEX_BYTES = 64;

/** Control characters other than tabs and line ends. */
const BINARY_PATTERN = /[^\P{Cc}\t\n\r]/u;

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {import("./panels.js").Message} Message */

/** @type {(text: string) => HTMLElement} */
const createRemark = (text) => createElement("span", { class: "note" }, text);

/**
 * Returns nothing for binary data. If `isCut`, the bytes may end within a character.
 * @type {(bytes: Uint8Array, isCut: boolean) => string | undefined}
 */
function decodeText(bytes, isCut) {
  try {
    const text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes, { stream: isCut });
    return BINARY_PATTERN.test(text) ? undefined : text;
  } catch {
    return undefined;
  }
}

/** @type {(field: Message | undefined) => Child[]} */
function renderField(field) {
  if (!field) return [createRemark("null")];
  if (!field.sizeBytes) return [createRemark("empty")];
  const bytes = Uint8Array.from(atob(field.prefix), (character) => character.charCodeAt(0));
  const isCut = bytes.length < field.sizeBytes;
  const text = decodeText(bytes, isCut);
  const size = formatBytes(field.sizeBytes);
  if (text !== undefined) return [createElement("code", {}, text), isCut ? createRemark(`… ${size} in all`) : ""];
  const hex = [...bytes.slice(0, MAX_HEX_BYTES)].map((byte) => byte.toString(16).padStart(2, "0")).join(" ");
  return [createElement("code", {}, hex), createRemark(`${field.sizeBytes > MAX_HEX_BYTES ? "…" : ""} binary, ${size}`)];
}

/** @type {(record: Message) => Child[]} */
function createRecordRow({ offset, timestamp, key, value, headers, omitsHeaders }) {
  const time = new Date(Number(timestamp));
  const headerLines = /** @type {Message[]} */ (headers).map((header) =>
    createBox("note", ...renderField(header.key), ": ", ...renderField(header.value)),
  );
  return [
    formatCount(offset),
    // A producer may set any timestamp.
    timestamp >= 0 && Number.isFinite(time.getTime()) ? time.toISOString().replace("T", " ").slice(0, -1) : timestamp,
    createBox("field", ...renderField(key)),
    createBox("field", ...renderField(value), ...headerLines, omitsHeaders ? createBox("note", "Further headers are not shown.") : ""),
  ];
}

/** @type {() => Promise<Child[]>} */
export async function loadRecords() {
  const { topic: name, range = "0", records: isShown } = getSelection();
  if (!name) return [];
  if (!isShown) return [createLink("Show latest records", { records: "1" })];
  const heading = createBox(
    "pager row",
    createElement("h3", {}, `Latest records of range ${range}`),
    createLink("Hide", { records: "" }),
  );
  try {
    const { records, endOffset, lastStableOffset, searchLimited } = await fetchJson("records", { name, range });
    return [
      heading,
      lastStableOffset === endOffset
        ? ""
        : createNote(`An open transaction hides the records from offset ${formatCount(lastStableOffset)} on.`),
      records.length ? createTable(["Offset", "Time (UTC)", "Key", "Value"], records.map(createRecordRow), "records") : "",
      searchLimited ? createNote("The search for earlier records has ended at its limit.") : "",
      records.length || searchLimited ? "" : createNote("None."),
    ];
  } catch (error) {
    return [heading, createNote(/** @type {Error} */ (error).message, "error")];
  }
}
