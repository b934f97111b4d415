// All that is shown goes through these, as text and never as markup.

/** @typedef {Record<string, string | number>} Attributes */
/**
 * @template T
 * @typedef {object} Column
 * @property {string} title
 * @property {(row: T) => string | number} value
 * @property {(value: number) => string} [format] For a column of numbers.
 * @property {(row: T) => string} [style]
 */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {(Node | string)[]} children
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes: Attributes, ...children: (Node | string)[]) => HTMLElement} */
export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes: Attributes, ...children: (Node | string)[]) => SVGElement} */
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @param {string} selector */
export function find(selector) {
  return /** @type {HTMLElement & {value: string}} */ (document.querySelector(selector));
}

/** @param {string} text */
export function note(text) {
  return html("p", { class: "note" }, text);
}

/**
 * @template T
 * @param {Column<T>[]} columns
 * @param {T} item
 */
export function row(columns, item) {
  const cells = columns.map(({ value, format, style }) => {
    const text = format ? format(Number(value(item))) : String(value(item));
    return html("td", format ? { class: "number" } : { class: style?.(item) ?? "", title: text }, text);
  });
  return html("tr", {}, ...cells);
}

/**
 * @template T
 * @param {Column<T>[]} columns
 * @param {T[]} items
 */
export function table(columns, items) {
  const titles = columns.map(({ title, format }) => html("th", { class: format ? "number" : "" }, title));
  const rows = items.map((item) => row(columns, item));
  return html("table", {}, html("thead", {}, html("tr", {}, ...titles)), html("tbody", {}, ...rows));
}
