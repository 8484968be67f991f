/** Lists the spellings and authority ids that a search has found. The user decides which are one person. */
import { formatCell } from "./cells.js";
import { createButton, createElement, createNote, createToolbar } from "./dom.js";

/** @import { Answer } from "./api.js" @import { Filters } from "./links.js" */

/** Each count that the groups do not give costs a query. */
const MAX_QUERIED_COUNTS_PER_LIST = 8;

/**
 * @param {Answer[]} answers for each person column, the rows of a name, maybe an id and a forename, and a count
 * @param {Filters} filters @param {(change: Filters) => void} onFilter
 * @param {(picks: Filters) => Promise<number>} countRecords
 */
export function createPersonPicker(answers, filters, onFilter, countRecords) {
  const entries = answers.flatMap(({ columns, rows }) =>
    rows.map((row) => {
      const [name, id, forename, count] = ["name", "id", "forename", "records"].map((column) =>
        formatCell(row[columns.indexOf(column)] ?? null),
      );
      return {
        name: forename === "" ? name : `${name}, ${forename}`,
        id,
        count: Number(count),
        // Half a name picks each person who has it, and a picked id lists only its own records.
        isExact:
          !filters.ids?.length &&
          (!columns.includes("forename") || (name !== "" && forename !== "")),
      };
    }),
  );

  /**
   * Shows the number of records that each value picks. Groups can overlap, and an id has spellings
   * that were not searched for, so only the sole group of a name gives that number.
   * @param {"name" | "id"} field @param {string[]} values @param {HTMLElement[]} targets
   */
  async function showCounts(field, values, targets) {
    /** @type {number[]} */
    const queriedIndexes = [];
    for (const [index, value] of values.entries()) {
      const groups = entries.filter((entry) => entry[field] === value);
      if (field === "name" && groups.length === 1 && groups[0].isExact)
        targets[index].textContent = groups[0].count.toLocaleString("en");
      else queriedIndexes.push(index);
    }
    for (const index of queriedIndexes.slice(0, MAX_QUERIED_COUNTS_PER_LIST)) {
      const count = await countRecords({ names: [], ids: [], [`${field}s`]: [values[index]] });
      targets[index].textContent = count.toLocaleString("en");
    }
  }

  /** @param {"name" | "id"} field @param {string} legend @param {string[]} pickedValues */
  function createList(field, legend, pickedValues) {
    const weights = new Map(pickedValues.map((value) => [value, 0]));
    for (const { [field]: value, count } of entries) {
      if (value !== "") weights.set(value, (weights.get(value) ?? 0) + count);
    }
    const values = [...weights].sort(([, left], [, right]) => right - left).map(([value]) => value);
    const countElements = values.map(() => createElement("b"));
    // After a failure or a new search, the remaining entries have no count.
    showCounts(field, values, countElements).catch(() => {});
    const checkboxes = values.map((value) =>
      createElement("input", { type: "checkbox", value, checked: pickedValues.includes(value) }),
    );
    const labels = values.map((value, index) => {
      const name = field === "id" && entries.find((entry) => entry.id === value)?.name;
      return createElement(
        "label",
        {},
        checkboxes[index],
        createElement("bdi", {}, name ? `${value} (${name})` : value),
        countElements[index],
      );
    });
    return {
      element: createElement(
        "fieldset",
        { hidden: values.length === 0 },
        createElement("legend", {}, legend),
        createElement("div", { className: "choices" }, ...labels),
      ),
      listChecked: () => checkboxes.filter((box) => box.checked).map((box) => box.value),
    };
  }

  const names = createList("name", "Spellings of names", filters.names ?? []);
  const ids = createList("id", "Authority ids", filters.ids ?? []);
  const isIncomplete = answers.some((each) => each.limit_reached || each.status === "partial");
  return createElement(
    "div",
    { className: "stack person-picker", hidden: names.element.hidden && ids.element.hidden },
    createElement("div", { className: "person-lists" }, names.element, ids.element),
    createToolbar(
      createButton("Show the records of the checked entries", () =>
        onFilter({ names: names.listChecked(), ids: ids.listChecked() }),
      ),
      createNote(
        "Check all that are your person. An id also lists its other spellings.",
        isIncomplete ? " This list is incomplete." : "",
      ),
    ),
  );
}
