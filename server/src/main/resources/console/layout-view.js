/** Lists the tables that this peer publishes. */
import { createElement, createNote, createTable } from "./dom.js";
import { formatLink } from "./links.js";

const SAMPLE_ROW_LIMIT = 100;

/**
 * @param {import("./sign-in.js").Session} session
 * @param {() => void} onShowRows is called before a link to a table's rows is followed
 * @returns {import("./links.js").View}
 */
export function createLayoutView(session, onShowRows) {
  const cards = createElement("div", { className: "cards" });
  const note = createNote(
    `Queries use these tables of ${session.name}, and the mappings translate the other archives' records into them. A local key is empty in rows from other archives.`,
  );
  async function openLink() {
    const tables = await session.client.listTables(session.name);
    cards.replaceChildren(...tables.map((table) => createTableCard(table, onShowRows)));
  }
  return { element: createElement("section", {}, note, cards), openLink };
}

/** @param {import("./api.js").Table} table @param {() => void} onShowRows */
function createTableCard(table, onShowRows) {
  const rows = table.columns.map((column) => [
    column.name,
    column.type,
    [
      column.local && "local key",
      column.references && `refers to ${column.references}`,
      column.indexed && "indexed",
    ]
      .filter(Boolean)
      .join(", "),
  ]);
  const columnList = table.columns.map((column) => quoteIdentifier(column.name)).join(", ");
  const sql = `SELECT ${columnList}\nFROM ${quoteIdentifier(table.name)}\nLIMIT ${SAMPLE_ROW_LIMIT}`;
  return createElement(
    "article",
    { className: "card" },
    createElement("h2", {}, table.name),
    createTable(["Column", "Type", "Notes"], rows),
    createElement(
      "a",
      { href: formatLink({ view: "sql", sql }), onclick: onShowRows },
      `Show rows of ${table.name}`,
    ),
  );
}

/** @param {string} name */
function quoteIdentifier(name) {
  return `"${name.replaceAll('"', '""')}"`;
}
