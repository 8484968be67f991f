/** Shows the number of records of a search, and its counts by year and by archive as filters. */
import { getFullName } from "./api.js";
import { formatCell } from "./cells.js";
import {
  createButton,
  createElement,
  createErrorBox,
  createNote,
  createScrollArea,
  createToolbar,
  createWarningBoxes,
  formatCount,
  formatNames,
} from "./dom.js";

/**
 * @import { Answer } from "./api.js"
 * @typedef {Pick<import("./links.js").Link, "year" | "archive">} Filters
 */

/** Over a longer range, as after a mistyped year, the chart omits the years without records. */
const MAX_CONTINUOUS_YEAR_COUNT = 300;
const MAX_AXIS_LABEL_COUNT = 8;
const MAX_NAMED_PEERS = 8;

/**
 * @param {string} noun @param {Answer} byArchive @param {Answer | undefined} byYear
 * @param {Filters} filters @param {(change: Filters) => void} onFilter @param {() => unknown} onRetry
 */
export function createCountSummary(noun, byArchive, byYear, filters, onFilter, onRetry) {
  const archiveCounts = [...readCounts(byArchive)].sort(([, left], [, right]) => right - left);
  const total = archiveCounts
    .filter(([archive]) => archive === (filters.archive ?? archive))
    .reduce((sum, [, count]) => sum + count, 0);
  const unreachedNames = new Set(
    [byArchive, byYear].flatMap(
      (answer) => answer?.unreached.map(({ peer }) => getFullName(answer, peer)) ?? [],
    ),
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
      keepSelectionVisible(
        createScrollArea(createElement("div", { className: "year-chart" }, ...bars)),
      ),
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
      keepSelectionVisible(createElement("div", { className: "archive-list" }, ...bars)),
    );
  }

  const heading = `${byArchive.status === "partial" ? "At least " : ""}${formatCount(total, noun)}`;
  return createElement(
    "div",
    { className: "card counts" },
    createFilterHeading(heading, filters, onFilter, byArchive),
    ...(unreachedNames.size > 0 ? [createPartialWarning(noun, [...unreachedNames], onRetry)] : []),
    ...createWarningBoxes(byArchive.warnings),
    createElement(
      "div",
      { className: "charts" },
      ...(byYear?.rows.length ? [createYearChart(byYear)] : []),
      ...(archiveCounts.length > 0 ? [createArchiveList()] : []),
    ),
  );
}

/**
 * Replaces counts that failed to load, since `filters` still narrow the rows.
 * @param {string} noun @param {unknown} error @param {Filters} filters @param {(change: Filters) => void} onFilter
 */
export function createCountFailure(noun, error, filters, onFilter) {
  const isFiltered = filters.year !== undefined || filters.archive !== undefined;
  return createElement(
    "div",
    { className: "card counts" },
    isFiltered ? createFilterHeading(`Only ${noun}s`, filters, onFilter) : "",
    createErrorBox(error),
  );
}

/**
 * Appends `filters` to `subject`, with a button that removes each.
 * @param {string} subject @param {Filters} filters @param {(change: Filters) => void} onFilter
 * @param {Answer} [answer] has the archive's full name
 */
function createFilterHeading(subject, filters, onFilter, answer) {
  const { year, archive } = filters;
  const heading = [
    subject,
    year !== undefined && `of ${year}`,
    archive !== undefined && `at ${answer ? getFullName(answer, archive) : archive}`,
  ];
  const resetButtons = /** @type {const} */ (["year", "archive"])
    .filter((name) => filters[name] !== undefined)
    .map((name) => createButton(`All ${name}s`, () => onFilter({ [name]: undefined }), "link"));
  return createToolbar(createElement("h2", {}, heading.filter(Boolean).join(" ")), ...resetButtons);
}

/** @param {string} noun @param {string[]} unreachedNames @param {() => unknown} onRetry */
function createPartialWarning(noun, unreachedNames, onRetry) {
  return createElement(
    "p",
    { className: "message warning" },
    `The counts are partial: they may lack ${noun}s of ${formatNames(unreachedNames, MAX_NAMED_PEERS)}. `,
    createButton("Count again", onRetry, "link"),
  );
}

/** Centers the selected bar in the scrolling `area` whenever that is resized. @param {HTMLElement} area */
function keepSelectionVisible(area) {
  const bar = area.querySelector("[aria-pressed=true]");
  if (bar === null) return area;
  new ResizeObserver(() => {
    const [inner, outer] = [bar.getBoundingClientRect(), area.getBoundingClientRect()];
    area.scrollBy(
      inner.x - outer.x + (inner.width - outer.width) / 2,
      inner.y - outer.y + (inner.height - outer.height) / 2,
    );
  }).observe(area);
  return area;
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
