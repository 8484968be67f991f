/** Lists the spellings and authority ids that a search has found. The user decides which are one person. */
import { formatCell } from "./cells.js";
import { createButton, createElement, createNote, createToolbar } from "./dom.js";

/** @import { Answer } from "./api.js" @import { Filters } from "./links.js" */

/**
 * @param {Answer[]} answers for each person column, the rows of a name, maybe an id, and a count
 * @param {Filters} filters @param {(change: Filters) => void} onFilter
 */
export function createPersonPicker(answers, filters, onFilter) {
  const entries = answers.flatMap(({ rows }) =>
    rows.map((row) => ({
      name: formatCell(row[0]),
      id: row.length > 2 ? formatCell(row[1]) : "",
      count: Number(formatCell(row[row.length - 1])),
    })),
  );

  /** @param {"name" | "id"} field @param {string} legend @param {string[]} pickedValues */
  function createList(field, legend, pickedValues) {
    const counts = new Map(pickedValues.map((value) => [value, 0]));
    for (const { [field]: value, count } of entries) {
      if (value !== "") counts.set(value, (counts.get(value) ?? 0) + count);
    }
    const values = [...counts].sort(([, left], [, right]) => right - left);
    const checkboxes = values.map(([value]) =>
      createElement("input", { type: "checkbox", value, checked: pickedValues.includes(value) }),
    );
    const labels = values.map(([value, count], index) => {
      const name = field === "id" && entries.find((entry) => entry.id === value)?.name;
      return createElement(
        "label",
        {},
        checkboxes[index],
        createElement("bdi", {}, name ? `${value} (${name})` : value),
        createElement("b", {}, count.toLocaleString("en")),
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
