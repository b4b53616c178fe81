import { createElement, setText } from "../lib/dom.js";
import { formatCount, formatDateTime, formatError } from "../lib/format.js";
import { trackFocus } from "./focus.js";

/** @typedef {import("../lib/dom.js").Child} Child */

/**
 * @param {string} title
 * @param {string} description
 * @param {...Child} buttons
 */
export function createHeading(title, description, ...buttons) {
  return createElement("div", { className: "row section-heading" },
    createElement("div", {}, createElement("h1", {}, title), createElement("p", { className: "muted" }, description)), ...buttons);
}

/**
 * @param {string} text
 * @param {() => unknown} onclick
 * @param {"" | "primary" | "danger"} [className]
 */
export function createButton(text, onclick, className = "") {
  return createElement("button", { type: "button", className, onclick }, text);
}

/** @param {...Child} buttons */
export function createActions(...buttons) {
  return createElement("div", { className: "actions" }, ...buttons);
}

/**
 * @param {string} text
 * @param {"" | "success" | "warning" | "danger"} [severity]
 */
export function createBadge(text, severity = "") {
  return createElement("span", { className: `badge ${severity}` }, text);
}

/** @param {string | undefined} time RFC 3339. */
export function createTime(time) {
  return time && createElement("time", { className: "nowrap", dateTime: time }, formatDateTime(time));
}

/**
 * @template Row
 * @param {Row[]} rows
 * @param {string} emptyText Shown instead of a table without rows.
 * @param {Record<string, (row: Row) => Child>} columns The cell of a row, by column heading.
 */
export function createTable(rows, emptyText, columns) {
  /** @param {Row} row */
  const createRow = (row) => createElement("tr", {},
    ...Object.entries(columns).map(([heading, createCell]) => createElement("td", { "data-heading": heading }, createCell(row))));
  const table = createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...Object.keys(columns).map((heading) => createElement("th", {}, heading)))),
    createElement("tbody", {}, ...rows.map(createRow)));
  return createElement("div", { className: "table-frame" },
    rows.length > 0 ? table : createElement("p", { className: "muted" }, emptyText));
}

export const PAGE_SIZE = 50;

/**
 * Returns a region that shows one page of a list, and the buttons for the others.
 * @param {string} noun What the list holds, in the singular.
 * @param {(offset: number, signal: AbortSignal) => Promise<{table: Node, totalCount: number}>} loadPage
 * @param {number} [firstOffset]
 */
export function createPagedRegion(noun, loadPage, firstOffset = 0) {
  let offset = firstOffset;
  const region = createRegion(async (signal) => {
    let page = await loadPage(offset, signal);
    while (offset > 0 && offset >= page.totalCount) {
      offset = Math.max(0, Math.ceil(page.totalCount / PAGE_SIZE) - 1) * PAGE_SIZE;
      page = await loadPage(offset, signal);
    }
    return [page.table, createPager(page.totalCount)];
  });

  /** @param {number} newOffset */
  function showOffset(newOffset) {
    offset = Math.max(0, newOffset);
    region.refresh().then(() => revealTop(region.element));
  }

  /** @param {number} totalCount */
  function createPager(totalCount) {
    if (totalCount <= PAGE_SIZE) return createActions(createElement("span", { className: "muted" }, formatCount(totalCount, noun)));
    const previous = createButton("Previous", () => showOffset(offset - PAGE_SIZE));
    const next = createButton("Next", () => showOffset(offset + PAGE_SIZE));
    previous.disabled = offset === 0;
    next.disabled = offset + PAGE_SIZE >= totalCount;
    const position = `${offset + 1}–${Math.min(offset + PAGE_SIZE, totalCount)} of ${formatCount(totalCount, noun)}`;
    return createActions(createElement("span", { className: "muted" }, position), previous, next);
  }

  return { ...region, showFirstPage: () => showOffset(0) };
}

/**
 * Returns a region that shows one page of a log, newest first, and the buttons for its neighbors. A cursor belongs to
 * its query, so only showFirstPage reads the filters again.
 * @param {() => Promise<URLSearchParams>} buildQuery
 * @param {(query: string, signal: AbortSignal) => Promise<{content: Node[], next?: string}>} loadPage
 */
export function createCursorRegion(buildQuery, loadPage) {
  let query = buildQuery();
  /** The cursor of each page up to the current one. */
  let cursors = [""];
  const region = createRegion(async (signal) => {
    const { content, next = "" } = await loadPage(`${await query}&before=${cursors.at(-1)}`, signal);
    const newer = createButton("Newer", () => showPage(cursors.slice(0, -1)));
    const older = createButton("Older", () => showPage([...cursors, next]));
    newer.disabled = cursors.length === 1;
    older.disabled = !next;
    return [...content, createActions(newer, older)];
  });

  /** @param {string[]} newCursors */
  function showPage(newCursors) {
    cursors = newCursors;
    region.refresh().then(() => revealTop(region.element));
  }

  function showFirstPage() {
    query = buildQuery();
    showPage([""]);
  }

  return { ...region, showFirstPage, getQuery: () => query };
}

/**
 * Scrolls back to the start of a list whose page was replaced, if that is above what is shown.
 * @param {HTMLElement} list
 */
function revealTop(list) {
  let scroller = list.parentElement;
  while (scroller && scroller.scrollTop === 0) scroller = scroller.parentElement;
  if (scroller && list.getBoundingClientRect().top < scroller.getBoundingClientRect().top) list.scrollIntoView();
}

/**
 * Returns a progress bar with its figures, which is hidden until show is called.
 * @param {string} participle What has happened to the counted cameras.
 */
export function createProgress(participle) {
  const [bar, text] = [createElement("progress"), createElement("span", { role: "status" })];
  const element = createElement("label", { className: "inline", hidden: true }, bar, text);
  /** @type {(doneCount: number, totalCount: number) => void} */
  const show = (doneCount, totalCount) => {
    [bar.max, bar.value, element.hidden] = [totalCount, doneCount, false];
    setText(text, `${doneCount.toLocaleString()} of ${formatCount(totalCount, "camera")} ${participle}`);
  };
  return { element, show };
}

/**
 * Returns a region that shows the result or the error of loadContent, now and after each refresh.
 * A refresh cancels the preceding one, so a slow response never replaces a newer one.
 * @param {(signal: AbortSignal) => Promise<Node[]>} loadContent
 */
export function createRegion(loadContent) {
  const element = createElement("div", { className: "stack" });
  const restoreFocus = trackFocus(element);
  let controller = new AbortController();
  const refresh = async () => {
    controller.abort();
    const { signal } = controller = new AbortController();
    const children = await loadContent(signal).catch((error) => [createErrorText(error)]);
    if (signal.aborted) return;
    element.replaceChildren(...children);
    restoreFocus();
  };
  queueMicrotask(refresh); // loadContent may refer to the region that this call returns.
  return { element, refresh };
}

/** @param {unknown} error */
export function createErrorText(error) {
  return createElement("p", { className: "error", role: "alert" }, formatError(error));
}

/** @param {string[] | undefined} unreachableNodes The nodes that did not contribute to a result. */
export function createIncompleteWarnings(unreachableNodes) {
  const text = `The result may be incomplete: no answer from ${unreachableNodes?.join(", ")}.`;
  return unreachableNodes ? [createElement("p", { className: "error", role: "status" }, text)] : [];
}
