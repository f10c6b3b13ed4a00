// Builds the page's nodes. A string always becomes text, and is never parsed as markup.

/** @typedef {Node | string} Child */

/**
 * @template {Element} T
 * @param {string} selector
 * @param {new () => T} type
 * @param {ParentNode} within
 * @returns {T}
 */
export function find(selector, type, within = document) {
  const found = within.querySelector(selector);
  if (!(found instanceof type)) throw new Error(`the page lacks ${selector}`);
  return found;
}

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {string} classes
 * @param {Child[]} children
 */
export function element(tag, classes, ...children) {
  const node = document.createElement(tag);
  if (classes) node.className = classes;
  node.append(...children);
  return node;
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, String(value));
  node.append(...children);
  return node;
}

/**
 * A drawing of 100 by 100, stretched to the size that its class gives it.
 * @param {string} classes
 * @param {string} label
 * @param {Child[]} children
 */
export function drawing(classes, label, children) {
  const frame = { viewBox: "0 0 100 100", preserveAspectRatio: "none" };
  return shape("svg", { ...frame, class: classes, role: "img", "aria-label": label }, ...children);
}

/** @type {(headings: string[], rows: Child[][]) => HTMLTableElement} */
export function table(headings, rows) {
  const head = element("tr", "", ...headings.map((heading) => element("th", "", heading)));
  /** @type {(content: Child, column: number) => HTMLElement} */
  const cell = (content, column) => {
    const node = element("td", "", content);
    // A narrow screen has no row of headings, and shows each beside its cell.
    node.dataset.heading = headings[column];
    return node;
  };
  const body = element("tbody", "", ...rows.map((cells) => element("tr", "", ...cells.map(cell))));
  return element("table", headings.length > 3 ? "wide-table" : "", element("thead", "", head), body);
}

/** @type {(tone: "good" | "warn" | "bad", text: string) => HTMLElement} */
export const badge = (tone, text) => element("span", `badge ${tone}`, text);

/** @type {(text: string) => HTMLElement} */
export const muted = (text) => element("span", "muted", text);

/** @type {(value: number) => string} */
export const figure = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });

/**
 * Leaves equal content alone, so that a refresh doesn't take away the focus or a selection.
 * @param {string} selector
 * @param {Child[]} children
 */
export function show(selector, ...children) {
  const parent = find(selector, HTMLElement);
  const fresh = /** @type {HTMLElement} */ (parent.cloneNode());
  fresh.append(...children);
  if (!fresh.isEqualNode(parent)) parent.replaceChildren(...fresh.childNodes);
}

/** @type {(select: HTMLSelectElement, names: string[]) => void} */
export function offer(select, names) {
  const known = [...select.options].map((option) => option.value);
  select.append(...names.filter((name) => !known.includes(name)).map((name) => new Option(name, name)));
}
