/** Shows the number of records of a search, and its counts by year and by archive as filters. */
import { getFullName } from "./api.js";
import { formatCell } from "./cells.js";
import {
  createButton,
  createElement,
  createNote,
  createScrollArea,
  createToolbar,
  createWarningBoxes,
  formatCount,
} from "./dom.js";

/**
 * @import { Answer } from "./api.js"
 * @typedef {Pick<import("./links.js").Link, "year" | "archive">} Filters
 */

/** Over a longer range, as after a mistyped year, the chart omits the years without records. */
const MAX_CONTINUOUS_YEAR_COUNT = 300;
const MAX_AXIS_LABEL_COUNT = 8;

/**
 * @param {string} noun @param {Answer} byArchive @param {Answer | undefined} byYear
 * @param {Filters} filters @param {(change: Filters) => void} onFilter
 */
export function createCountSummary(noun, byArchive, byYear, filters, onFilter) {
  const archiveCounts = [...readCounts(byArchive)].sort(([, left], [, right]) => right - left);
  const total = archiveCounts
    .filter(([archive]) => archive === (filters.archive ?? archive))
    .reduce((sum, [, count]) => sum + count, 0);
  const unreachedPeers = new Set(
    [...byArchive.unreached, ...(byYear?.unreached ?? [])].map(({ peer }) => peer),
  );

  /** @param {keyof Filters} name @param {string} value @param {number} count @param {number} maxCount */
  function createBar(name, value, count, maxCount) {
    const isSelected = filters[name] === value;
    const bar = createButton("", () => onFilter({ [name]: isSelected ? undefined : value }), "bar");
    bar.title =
      bar.ariaLabel = `${name === "archive" ? getFullName(byArchive, value) : value}: ${formatCount(count, noun)}`;
    bar.ariaPressed = String(isSelected);
    bar.disabled = count === 0;
    bar.style.setProperty("--fraction", String(count / maxCount));
    return bar;
  }

  /** @param {Answer} answer */
  function createYearChart(answer) {
    const counts = readCounts(answer);
    const undatedCount = counts.get("");
    counts.delete("");
    const years = listAxisYears([...counts.keys()]);
    const maxCount = Math.max(0, ...counts.values());
    const labelInterval = Math.ceil(years.length / MAX_AXIS_LABEL_COUNT);
    const bars = years.map((year, index) => {
      const bar = createBar("year", year, counts.get(year) ?? 0, maxCount);
      if (index % labelInterval === 0) bar.append(createElement("span", {}, year));
      return bar;
    });
    return createElement(
      "div",
      { className: "stack" },
      createNote(
        `By year, up to ${formatCount(maxCount, noun)} each`,
        undatedCount ? `. ${formatCount(undatedCount, noun)} without a year.` : "",
      ),
      createScrollArea(createElement("div", { className: "year-chart" }, ...bars)),
    );
  }

  function createArchiveList() {
    const bars = archiveCounts.map(([archive, count]) => {
      const bar = createBar("archive", archive, count, archiveCounts[0][1]);
      bar.append(
        createElement("span", {}, getFullName(byArchive, archive)),
        createElement("b", {}, count.toLocaleString("en")),
      );
      return bar;
    });
    return createElement(
      "div",
      { className: "stack" },
      createNote("By archive"),
      createElement("div", { className: "archive-list" }, ...bars),
    );
  }

  const resetButtons = /** @type {const} */ (["year", "archive"])
    .filter((name) => filters[name] !== undefined)
    .map((name) => createButton(`All ${name}s`, () => onFilter({ [name]: undefined }), "link"));
  const heading = [
    byArchive.status === "partial" && "At least",
    formatCount(total, noun),
    byYear && filters.year !== undefined && `of ${filters.year}`,
    filters.archive !== undefined && `at ${getFullName(byArchive, filters.archive)}`,
  ];
  return createElement(
    "div",
    { className: "card counts" },
    createToolbar(createElement("h2", {}, heading.filter(Boolean).join(" ")), ...resetButtons),
    ...createWarningBoxes([
      ...(unreachedPeers.size > 0
        ? [
            `the counts may lack ${noun}s of ${formatCount(unreachedPeers.size, "unreached archive")}.`,
          ]
        : []),
      ...byArchive.warnings,
    ]),
    createElement(
      "div",
      { className: "charts" },
      ...(byYear?.rows.length ? [createYearChart(byYear)] : []),
      ...(archiveCounts.length > 0 ? [createArchiveList()] : []),
    ),
  );
}

/** Maps each group's value to its count. NULL becomes the empty text. @param {Answer} answer */
function readCounts(answer) {
  return new Map(
    answer.rows.map(([value, count]) => [formatCell(value), Number(formatCell(count))]),
  );
}

/** Fills the gaps between `years`, which ascend. @param {string[]} years */
function listAxisYears(years) {
  const length = Number(years.at(-1)) - Number(years[0]) + 1;
  return length <= MAX_CONTINUOUS_YEAR_COUNT && years.every((year) => /^[1-9]\d{3}$/.test(year))
    ? Array.from({ length }, (_, index) => String(Number(years[0]) + index))
    : years;
}
