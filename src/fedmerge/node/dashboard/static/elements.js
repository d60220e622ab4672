// DOM construction. Strings always become text nodes or attribute values, and are never parsed as HTML.

import { formatCount } from "./format.js";

const MAX_LISTED_NAME_COUNT = 30;

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter(Boolean));
  return element;
}

/** `children` are nodes, strings or arrays of them. Null, false and empty strings are omitted. */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function createText(className, text = "") {
  return createElement("span", { class: className }, text);
}

export function createHeading(title, ...details) {
  return createElement("div", { class: "heading" }, createElement("h2", {}, title), details);
}

export function createStatistic(label, value, detail) {
  const details = [createElement("dd", {}, value), detail && createElement("dd", { class: "muted" }, detail)];
  return createElement("div", {}, createElement("dt", {}, label), details);
}

export function createNameList(label, names, totalCount = names.length, maxCount = MAX_LISTED_NAME_COUNT) {
  const omittedCount = totalCount - Math.min(names.length, maxCount);
  const text = [names.slice(0, maxCount).join(", "), omittedCount > 0 && ` and ${formatCount(omittedCount)} more`];
  return names.length > 0 && createElement("p", { class: "names" }, createText("muted", `${label}: `), text);
}

/** A horizontal bar filled to `fraction`, with an optional tick at `markerFraction`. */
export function createBar(className, label, fraction, markerFraction) {
  const [fill, marker] = [createText("fill"), markerFraction !== undefined && createText("marker")];
  fill.style.width = `${100 * fraction}%`; // The CSP forbids style attributes, but not the CSSOM.
  if (marker) marker.style.left = `${100 * markerFraction}%`;
  if (markerFraction < 0.2) marker.classList.add("low");
  const attributes = { role: "progressbar", "aria-label": label, "aria-valuenow": Math.round(100 * fraction) };
  return createElement("div", { class: `bar ${className}`, ...attributes }, fill, marker);
}

/** Each column is `[heading, getCell, className]`. A narrow page shows each cell under its `data-label`. */
export function createTable(label, columns, rows) {
  const headings = columns.map(([heading, , className = ""]) => createElement("th", { class: className }, heading));
  const createCells = (row) =>
    columns.map(([heading, getCell, className = ""]) =>
      createElement("td", { class: className, "data-label": heading }, getCell(row)),
    );
  const head = createElement("thead", {}, createElement("tr", {}, headings));
  const body = createElement("tbody", {}, rows.map((row) => createElement("tr", {}, createCells(row))));
  const attributes = { class: "scroll", role: "region", "aria-label": label, tabindex: 0 };
  return createElement("div", attributes, createElement("table", {}, head, body));
}

function copyAttributes(element, source) {
  for (const name of element.getAttributeNames()) if (!source.hasAttribute(name)) element.removeAttribute(name);
  for (const { name, value } of source.attributes) {
    if (name === "style") element.style.cssText = value;
    else element.setAttribute(name, value);
  }
}

function patchChildren(element, source) {
  const children = [...element.childNodes];
  const newChildren = [...source.childNodes];
  newChildren.forEach((newChild, index) => {
    const child = children[index];
    if (!child) element.append(newChild);
    else if (child.isEqualNode(newChild)) return;
    else if (child.nodeName !== newChild.nodeName || child.nodeType === Node.TEXT_NODE) child.replaceWith(newChild);
    else {
      copyAttributes(child, newChild);
      patchChildren(child, newChild);
    }
  });
  for (const child of children.slice(newChildren.length)) child.remove();
}

/** Change only the nodes that differ, so that a refresh keeps the focus, selections and scroll offsets. */
export function updateSection(id, ...children) {
  patchChildren(document.getElementById(id), createElement("div", {}, children));
}
