/** Builds elements. A string child always becomes a text node, never markup. */

/** @typedef {Node | string} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Child[]} children
 */
export function createElement(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, properties);
  element.append(...children);
  return element;
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/** @param {string} label @param {() => unknown} onClick */
export function createButton(label, onClick, className = "") {
  return createElement("button", { type: "button", className, onclick: onClick }, label);
}

/** @param {string} label */
export function createSubmitButton(label) {
  return createElement("button", { className: "primary" }, label);
}

/** @param {string} label @param {HTMLElement} control */
export function createField(label, control) {
  return createElement("label", { className: "field" }, createElement("span", {}, label), control);
}

/** @param {Child[]} children */
export function createToolbar(...children) {
  return createElement("div", { className: "toolbar" }, ...children);
}

/** @param {Child[]} children */
export function createNote(...children) {
  return createElement("p", { className: "note" }, ...children);
}

/** @param {() => unknown} onSubmit also on Ctrl+Enter in any field @param {Child[]} children */
export function createForm(onSubmit, ...children) {
  const form = createElement("form", { className: "card" }, ...children);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    onSubmit();
  });
  form.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || !(event.ctrlKey || event.metaKey)) return;
    event.preventDefault();
    form.requestSubmit();
  });
  return form;
}

/** @param {string[]} headings @param {Child[][]} rows */
export function createTable(headings, rows) {
  const header = headings.map((heading) => createElement("th", { scope: "col" }, heading));
  const body = rows.map((row) =>
    createElement("tr", {}, ...row.map((cell) => createElement("td", {}, cell))),
  );
  return createScrollArea(
    createElement(
      "table",
      {},
      createElement("thead", {}, createElement("tr", {}, ...header)),
      createElement("tbody", {}, ...body),
    ),
  );
}

/** @param {Child} content */
export function createScrollArea(content) {
  return createElement("div", { className: "scroll-area" }, content);
}

/** @param {unknown} error */
export function getErrorMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {unknown} error */
export function createErrorBox(error) {
  return createElement("p", { className: "message error", role: "alert" }, getErrorMessage(error));
}

/** @param {string[]} warnings */
export function createWarningBoxes(warnings) {
  return warnings.map((warning) =>
    createElement("p", { className: "message warning" }, `Warning: ${warning}`),
  );
}

/** Returns, for example, "1 row" or "1,200 rows". @param {number} count @param {string} noun */
export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/** Returns, for example, "a, b and 3 more". @param {string[]} names @param {number} maxCount */
export function formatNames(names, maxCount) {
  const omittedCount = names.length - maxCount;
  return (
    names.slice(0, maxCount).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "")
  );
}
