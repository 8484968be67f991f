/**
 * Times a researcher's work at a running peer through HTTP, psql, the command line and the console, for
 * time-features, and prints a Markdown table. It uses the peer's first saved search that has
 * `counts` and one parameter. A partial answer fails its cell, and makes the exit status 1.
 * Usage: time-research.js RUN_COUNT NAME
 */
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { deriveQueries } from "../server/src/main/resources/console/counted-search.js";
import { launchBrowser, signIn } from "../server/src/test/console/browser.js";
import { openView, timeClick, timeDownload, timeQuery } from "./console-actions.js";

/** @import { Counts, Query, SavedSearch } from "../server/src/main/resources/console/api.js" */
/** Returns its milliseconds. @typedef {() => Promise<number> | number} Action */

const TIMEOUT_MILLIS = 60_000;
const [runCount, name] = process.argv.slice(2);
const {
  PEERQUERY_URL: url,
  PEERQUERY_TOKEN: token,
  PEERQUERY_POSTGRES_URL: postgresUrl,
} = process.env;
assert.ok(
  url && token && postgresUrl,
  "set PEERQUERY_URL, PEERQUERY_TOKEN and PEERQUERY_POSTGRES_URL",
);

/** @param {string} path @param {object} [body] */
async function sendRequest(path, body, method = body ? "POST" : "GET", bearer = token) {
  const headers = bearer ? { Authorization: `Bearer ${bearer}` } : undefined;
  const response = await fetch(url + path, { method, headers, body: JSON.stringify(body) });
  const json = await response.json();
  if (!response.ok) throw new Error(json.error.message);
  if (json.status === "partial")
    throw new Error(`${json.unreached.length} peers are unreached: ${json.unreached[0].reason}`);
  return json;
}

/** @param {Query} query */
function runQuery(query) {
  return sendRequest("/v1/query", { ...query, timeout_ms: TIMEOUT_MILLIS, coverage: "compact" });
}

/** @param {() => Promise<unknown> | unknown} action */
async function timeCall(action) {
  const startMillis = performance.now();
  await action();
  return performance.now() - startMillis;
}

/** @param {string[]} commands */
function runPsql(commands, password = token) {
  const { status, stdout, stderr } = spawnSync(
    "psql",
    [
      String(postgresUrl),
      "-X",
      "--csv",
      "-o",
      "/dev/null",
      "-v",
      "ON_ERROR_STOP=1",
      ...commands.flatMap((command) => ["-c", command]),
    ],
    { encoding: "utf8", env: { ...process.env, PGPASSWORD: password, LC_ALL: "C.UTF-8" } },
  );
  if (status !== 0) throw new Error(stderr ?? "psql is not on PATH");
  return stdout;
}

/** Returns the sum of psql's own timings, which exclude its start and the connection. @param {Query[]} queries */
function timePsql(...queries) {
  return [
    ...runPsql(["\\timing on", ...queries.map(inlineParameters)]).matchAll(/^Time: ([\d.]+)/gm),
  ].reduce((sum, match) => sum + Number(match[1]), 0);
}

/** @param {string[]} commandArguments */
function timeLauncher(...commandArguments) {
  const launcher = process.env.LAUNCHER ?? `${import.meta.dirname}/../bin/peerquery`;
  return timeCall(() =>
    execFileSync(launcher, commandArguments, { stdio: ["ignore", "ignore", "pipe"] }),
  );
}

/** @param {"query" | "export"} command @param {Query} query */
function timeCommand(command, { sql, params }) {
  const options = [`--timeout-ms=${TIMEOUT_MILLIS}`, `--params=${JSON.stringify(params)}`];
  return timeLauncher(command, ...options, sql);
}

/** @param {Query} query */
function inlineParameters({ sql, params }) {
  let index = 0;
  return sql.replace(/'[^']*'|\?/g, (text) =>
    text === "?" ? `'${params[index++].replaceAll("'", "''")}'` : text,
  );
}

/** Returns the first run's time, and the median and range of the others. @param {Action} [action] */
async function formatTimes(action) {
  if (action === undefined) return "";
  try {
    const times = [];
    for (let run = 0; run <= Number(runCount); run++) times.push(Math.round(await action()));
    const later = times.slice(1).sort((left, right) => left - right);
    return `${times[0]}; ${later[(later.length - 1) >> 1]} (${later[0]}-${later.at(-1)})`;
  } catch (error) {
    process.exitCode = 1;
    return `failed: ${String(error).split("\n")[0].slice(0, 120)}`;
  }
}

/** @param {string} label @param {{http?: () => Promise<unknown>, psql?: Action, command?: Action, page?: Action}} actions */
async function printRow(label, { http, psql, command, page }) {
  const cells = [
    await formatTimes(http && (() => timeCall(http))),
    await formatTimes(psql),
    await formatTimes(command),
    await formatTimes(page),
  ];
  console.log(`| ${label} | ${cells.join(" | ")} |`);
}

/** @type {SavedSearch[]} */
const searches = (await sendRequest("/v1/searches")).searches;
const search = searches.find(({ counts, parameters }) => counts && parameters.length === 1);
assert.ok(search?.counts, "the peer has no saved search with `counts` and one parameter");
/** @type {Counts} */
const counts = search.counts;
const searchQuery = { sql: search.sql, params: [name] };
const { rows, byArchive, byYear } = deriveQueries(searchQuery, counts, {});
const browser = await launchBrowser();
const page = await browser.newPage();
page.setDefaultTimeout(TIMEOUT_MILLIS);

/** @param {string} label @param {Query} query */
function printQueryRow(label, query) {
  return printRow(label, {
    http: () => runQuery(query),
    psql: () => timePsql(query),
    command: () => timeCommand("query", query),
    page: async () => {
      await page.goto(String(url));
      return timeQuery(page, inlineParameters(query));
    },
  });
}

/** @param {string} label @param {{archive?: string}} filters @param {Action} pageAction */
function printSearchRow(label, filters, pageAction) {
  const queries = Object.values(deriveQueries(searchQuery, counts, filters)).flatMap(
    (query) => query ?? [],
  );
  return printRow(label, {
    http: () => Promise.all(queries.map(runQuery)),
    psql: () => timePsql(...queries),
    page: pageAction,
  });
}

/** @param {string} label @param {string} text */
async function printSearchBoxRows(label, text) {
  const path = `/v1/search-box?${new URLSearchParams({ text })}`;
  await printQueryRow(`SEARCH by relevance, ${label}`, (await sendRequest(path)).queries.rows);
  await printRow(`Search box, ${label}`, {
    http: async () => Promise.all(Object.values((await sendRequest(path)).queries).map(runQuery)),
    page: async () => {
      await page.goto(String(url));
      await page.locator(".fields input").fill(text);
      return timeClick(page, "Search", ".banner.complete");
    },
  });
}

async function timeSearch() {
  await page.goto(String(url));
  await page.getByLabel("Saved search").selectOption(String(search?.title));
  await page.locator(".fields input").first().fill(name);
  return timeClick(page, "Search", ".banner.complete");
}

/** @param {string | RegExp} buttonName @param {string} selector @returns {Action} */
function createClickAfterSearch(buttonName, selector) {
  return async () => {
    await timeSearch();
    return timeClick(page, buttonName, selector);
  };
}

/** @param {(personalToken: string) => Promise<unknown> | unknown} useToken */
async function usePersonalToken(useToken) {
  const tokenName = `time-features-${process.pid}`;
  const created = await sendRequest("/v1/tokens", { name: tokenName });
  try {
    await useToken(created.token);
  } finally {
    await sendRequest(`/v1/tokens/${tokenName}`, undefined, "DELETE");
  }
}

async function printPublicSearchRow() {
  const [publicSearch] = (await sendRequest("/v1/public/searches")).searches;
  if (publicSearch?.parameters.length !== 1) return;
  const parameters = new URLSearchParams({ search: publicSearch.title, param: name });
  await printRow("Public search", {
    http: () => sendRequest(`/v1/public/answer?${parameters}`, undefined, "GET", ""),
    page: () =>
      timeCall(async () => {
        await page.goto(`${url}/public?${parameters}`);
        await page.locator(".banner.complete").waitFor();
      }),
  });
}

/** @param {"reach" | "losses"} report @param {string} viewName */
function printReportRow(report, viewName) {
  return printRow(`network ${report}`, {
    http: () => sendRequest(`/v1/network/${report}`),
    command: () => timeLauncher("network", report),
    page: async () => {
      await page.goto(String(url));
      return timeCall(async () => {
        await openView(page, viewName);
        await page.locator(".card:visible").getByText("As of").waitFor();
      });
    },
  });
}

/** The titles are those that `time-features trees` writes. */
async function printHierarchyRows() {
  const sql = "SELECT u.title, u.year FROM unit u, unit f WHERE WITHIN(u, f) AND ";
  await printQueryRow("WITHIN one fonds", { sql: `${sql}f.title = ?`, params: ["Unit 1.1"] });
  await printQueryRow("WITHIN, a name in all fonds", {
    sql: `${sql}f.title LIKE '%.1' AND MATCH(u.creator, ?)`,
    params: [name],
  });
}

try {
  await signIn(page, url, token);
  await page.getByLabel("Saved search").waitFor();
  console.log(
    "Milliseconds of the first run; median (range) of the others. Only HTTP's first run plans the query.\n",
  );
  console.log("| Task | HTTP | psql | Command | Console |\n| --- | --- | --- | --- | --- |");
  const surname = name.split(/[ ,]/)[0];
  await printSearchBoxRows("words", name);
  await printSearchBoxRows("exclusion", `${surname} -johann`);
  await printSearchBoxRows("near spelling", `${surname}~`);
  await printQueryRow("Word search, with record links", rows);
  await printRow("Export of that search", {
    command: () => timeCommand("export", { ...rows, sql: rows.sql.replace(/\bLIMIT \d+$/i, "") }),
  });
  const date = /^YEAR\((.*)\)$/i.exec(counts.year ?? "")?.[1];
  if (date) {
    const sql = rows.sql.replace("\nWHERE ", `\nWHERE OVERLAPS(${date}, '1750/1799-06') AND `);
    await printQueryRow("The same within a period", { ...rows, sql });
  }
  await printQueryRow("Count by archive", byArchive);
  if (byYear) await printQueryRow("Count by year", byYear);
  await printSearchRow("Search with both counts", {}, timeSearch);
  const answer = await runQuery(rows);
  assert.ok(answer.rows.length > 0, `the search finds nothing for '${name}'`);
  const archive = answer.rows[0].at(-2).split("/")[0];
  const archiveLabel = RegExp(
    `^${(answer.full_names[archive] ?? archive).replace(/\W/g, "\\$&")}: `,
  );
  await printSearchRow(
    "Narrowed to one archive",
    { archive },
    createClickAfterSearch(archiveLabel, ".archive-list [aria-pressed=true]"),
  );
  await printRow("Why this row?", {
    http: () =>
      sendRequest("/v1/trace", { ...rows, row: answer.rows[0], timeout_ms: TIMEOUT_MILLIS }),
    page: createClickAfterSearch("Why this row?", ".trace .stack"),
  });
  await printRow("Word search to a CSV file", {
    psql: () => timeCall(() => runPsql([inlineParameters(rows)])),
    page: async () => {
      await page.goto(String(url));
      return timeDownload(page, inlineParameters(rows), "CSV");
    },
  });
  const table =
    RegExp(`(?:FROM|JOIN|,)\\s+(\\w+\\s+${counts.table})\\b`).exec(search.sql)?.[1] ?? counts.table;
  const fullCount = { sql: `SELECT COUNT(*) FROM ${table}`, params: [] };
  await printQueryRow("Count of all records", fullCount);
  const { name: peer } = await sendRequest("/v1/status");
  await printRow("List the tables", {
    http: () => sendRequest(`/v1/peers/${peer}`),
    psql: () => timeCall(() => runPsql(["\\dt"])),
    page: async () => {
      await page.goto(String(url));
      return timeCall(async () => {
        await openView(page, "Tables");
        await page.locator(".card:visible").first().waitFor();
      });
    },
  });
  await printRow("Create, use and revoke a token", {
    http: () =>
      usePersonalToken((personal) => sendRequest("/v1/searches", undefined, "GET", personal)),
    psql: () => timeCall(() => usePersonalToken((personal) => runPsql(["SELECT 1"], personal))),
  });
  await printPublicSearchRow();
  if (search.title === "Units by creator") await printHierarchyRows();
  await printReportRow("reach", "Reach");
  await printReportRow("losses", "Losses");
  if (process.env.EXPORT_ALL) {
    const sql = `SELECT RECORD_ID(${counts.table}) FROM ${table}`;
    await printRow("Export of all records", {
      command: () => timeCommand("export", { sql, params: [] }),
    });
  }
  const recordCount = await runQuery(fullCount).then(
    (total) => total.rows[0][0],
    () => "unknown",
  );
  console.log(
    `\n'${name}' has ${answer.rows.length} rows. ${answer.covered.length} peers are covered. Records in all: ${recordCount}.`,
  );
} finally {
  await browser.close();
}
