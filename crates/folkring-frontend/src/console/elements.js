// Builds DOM nodes. Strings become text nodes, so no value from the API is ever parsed as markup.

const SVG_TAGS = new Set(["svg", "circle", "path", "text", "title"]);
const svgNamespace = new DOMParser().parseFromString("<svg></svg>", "text/html").querySelector("svg").namespaceURI;

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS(svgNamespace, tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "onclick") element.addEventListener("click", value);
    else element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

export function createNote(text) {
  return createElement("p", { class: "empty" }, text);
}

export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

// Leaves equal content in place, which keeps the user's selection and focus.
export function replaceContent(id, ...children) {
  const element = getElement(id);
  const updated = element.cloneNode();
  updated.append(...children);
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}

export function formatNumber(value) {
  if (typeof value === "string") return BigInt(value).toLocaleString("en-US");
  return Number.isFinite(value) ? value.toLocaleString("en-US", { maximumFractionDigits: value < 100 ? 1 : 0 }) : "–";
}
