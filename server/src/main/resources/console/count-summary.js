/** Shows the number of records of a search, and its counts by year, archive and kind as filters. */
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

/** @import { Answer } from "./api.js" @import { Filters } from "./links.js" */

/** Over a longer range, as after a mistyped year, the chart omits the years without records. */
const MAX_CONTINUOUS_YEAR_COUNT = 300;
const MAX_AXIS_LABEL_COUNT = 8;
const MAX_NAMED_PEERS = 8;
const MAX_NAMED_PICKS = 3;
const FILTER_NAMES = /** @type {const} */ (["year", "archive", "kind"]);

/** @param {Answer} byArchive @param {Filters} filters */
export function computeTotal(byArchive, filters) {
  return [...readCounts(byArchive)]
    .filter(([archive]) => archive === (filters.archive ?? archive))
    .reduce((sum, [, count]) => sum + count, 0);
}

/**
 * @param {string} noun @param {{archive: Answer, year?: Answer, kind?: Answer}} answers
 * @param {Filters} filters @param {(change: Filters) => void} onFilter @param {() => unknown} onRetry
 */
export function createCountSummary(noun, answers, filters, onFilter, onRetry) {
  const { archive: byArchive, year: byYear, kind: byKind } = answers;
  const total = computeTotal(byArchive, filters);
  const unreachedNames = new Set(
    [byArchive, byYear, byKind].flatMap(
      (answer) => answer?.unreached.map(({ peer }) => getFullName(answer, peer)) ?? [],
    ),
  );

  /** @param {"year" | "archive" | "kind"} name @param {string} value @param {number} count @param {number} maxCount */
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
    const years = listAxisYears(
      [...counts.keys()].sort((left, right) => Number(left) - Number(right)),
    );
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

  /** Returns no list without a known value. @param {"archive" | "kind"} name @param {Answer | undefined} answer */
  function createLists(name, answer) {
    const counts = [...(answer ? readCounts(answer) : [])]
      .filter(([value]) => value !== "")
      .sort(([, left], [, right]) => right - left);
    const bars = counts.map(([value, count]) => {
      const bar = createBar(name, value, count, counts[0][1]);
      bar.append(
        createElement("span", {}, name === "archive" ? getFullName(byArchive, value) : value),
        createElement("b", {}, count.toLocaleString("en")),
      );
      return bar;
    });
    const list = createElement("div", { className: `count-list ${name}-list` }, ...bars);
    return bars.length === 0
      ? []
      : [
          createElement(
            "div",
            { className: "stack" },
            createNote(`By ${name}`),
            keepSelectionVisible(list),
          ),
        ];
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
      ...(byYear?.rows.some(([year]) => year !== null) ? [createYearChart(byYear)] : []),
      ...createLists("archive", byArchive),
      ...createLists("kind", byKind),
    ),
  );
}

/**
 * Replaces counts that failed to load, since `filters` still narrow the rows.
 * @param {string} noun @param {unknown} error @param {Filters} filters @param {(change: Filters) => void} onFilter
 */
export function createCountFailure(noun, error, filters, onFilter) {
  const isFiltered =
    FILTER_NAMES.some((name) => filters[name] !== undefined) || listPicks(filters).length > 0;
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
  const { year, archive, kind } = filters;
  const picks = listPicks(filters);
  const heading = [
    subject,
    picks.length > 0 &&
      `with ${formatNames(
        picks.map((pick) => `“${pick}”`),
        MAX_NAMED_PICKS,
      )}`,
    kind !== undefined && `of the kind “${kind}”`,
    year !== undefined && `of ${year}`,
    archive !== undefined && `at ${answer ? getFullName(answer, archive) : archive}`,
  ];
  const resetButtons = FILTER_NAMES.filter((name) => filters[name] !== undefined).map((name) =>
    createButton(`All ${name}s`, () => onFilter({ [name]: undefined }), "link"),
  );
  if (picks.length > 0)
    resetButtons.push(createButton("All matches", () => onFilter({ names: [], ids: [] }), "link"));
  return createToolbar(createElement("h2", {}, heading.filter(Boolean).join(" ")), ...resetButtons);
}

/** @param {Filters} filters */
function listPicks({ names = [], ids = [] }) {
  return [...names, ...ids];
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

/** Adds up the counts of each group's value. NULL becomes the empty text. @param {Answer} answer */
function readCounts(answer) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const [value, count] of answer.rows) {
    const key = formatCell(value);
    counts.set(key, (counts.get(key) ?? 0) + Number(formatCell(count)));
  }
  return counts;
}

/** Fills the gaps between `years`, which ascend. @param {string[]} years */
function listAxisYears(years) {
  const length = Number(years.at(-1)) - Number(years[0]) + 1;
  return length <= MAX_CONTINUOUS_YEAR_COUNT && years.every((year) => /^[1-9]\d{3}$/.test(year))
    ? Array.from({ length }, (_, index) => String(Number(years[0]) + index))
    : years;
}
