/** The client of the peer's HTTP API. The types mirror openapi.yaml. */
import { formatExactJson, parseExactJson } from "./cells.js";

/**
 * @import { Cell } from "./cells.js"
 * @typedef {{sql: string, params: string[], version?: number, max_staleness_ms?: number}} Query
 * @typedef {{peer: string, paths: {digits: string}[], reason?: string}} PeerCoverage
 * @typedef {{names: string[], parents: {digits: string}[], mappings: {digits: string}[]}} PathTree
 * @typedef {{reason: string, mapping: string | null, detail: string, peers: string[]}} Exclusion
 * @typedef {{status: "complete" | "partial", version: number, columns: string[], rows: Cell[][],
 *   sources: string[][], warnings: string[], covered: PeerCoverage[], unreached: PeerCoverage[],
 *   excluded?: Exclusion[], path_tree: PathTree, data_version: {digits: string},
 *   limit_reached?: boolean, confirmed_at?: string, full_names?: Record<string, string>}} Answer
 * @typedef {{peer: string, mappings: string[]}} TracedPath
 * @typedef {{paths: TracedPath[], records: {id: string, url: string | null}[], warnings: string[],
 *   stored_rows: {peer: string, table: string, columns: string[], rows: Cell[][]}[]}} Trace
 * @typedef {{name: string, source: string, target: string}} Mapping
 * @typedef {{version: number, peers: {name: string}[], mappings: Mapping[],
 *   departed_peers?: {name: string}[], suspended_mappings?: Mapping[],
 *   deleted_mappings?: Mapping[]}} Network
 * @typedef {{table: string, year: string | null, noun: string}} Counts
 * @typedef {{title: string, sql: string, parameters: string[], counts?: Counts}} SavedSearch
 * @typedef {{mapping: string, state: string, detail: string}} MappingProblem
 * @typedef {{name: string, access: "query" | "admin", mapping_problems?: MappingProblem[]}} Status
 * @typedef {{name: string, type: string, local: boolean, indexed: boolean,
 *   references: string | null}} Column
 * @typedef {{name: string, columns: Column[]}} Table
 * @typedef {{peer: string, published_at: string, age_seconds: number, byte_count: number,
 *   mirrors: string[], pending_mirrors: string[], missing_mirror_count: number,
 *   suspended: boolean}} Snapshot
 * @typedef {{version: number, author: string, saved_at: string, sql: string | null,
 *   suspension_reason: string | null}} Revision
 * @typedef {{version: number, warnings: string[]}} Change
 * @typedef {{member_count: number, columns: {table: string, column: string,
 *   reached: Record<string, string[]>, lost_at: {mapping: string, detail: string}[]}[]}} ColumnReach
 * @typedef {{arrival_count: number, mappings: {mapping: string, gain: number, source_count: number,
 *   asker_count: number, repairs: string[]}[]}} LossRanking
 * @typedef {{name: string, null_count: number, invalid_count: number | null, lost_count: number,
 *   lost_example: string | null}} ColumnReport
 * @typedef {{line: number, table: string, row_count: number, truncated: boolean,
 *   unreached: string | null, columns: ColumnReport[], rows: Cell[][]}} RuleReport
 * @typedef {{table: string, reached: {lost_columns: string[], peers: string[]}[],
 *   unplanned: string[], excluded: Exclusion[]}} TableReach
 * @typedef {{target: string, warnings: string[], rules: RuleReport[],
 *   tables: TableReach[]}} MappingReport
 */

// The longest that a peer works on a read, a change, and a check of a mapping or a row.
const READ_TIMEOUT_MILLIS = 5000;
const CHANGE_TIMEOUT_MILLIS = 30_000;
const CHECK_TIMEOUT_MILLIS = 60_000;

/** Covers the connection, the network and a peer whose machine has no spare CPU. */
const GRACE_PERIOD_MILLIS = 5000;

/** @typedef {RequestInit & {timeoutMillis?: number}} RequestOptions */

/**
 * Returns the mapping names of a path of the compact coverage, from the asking peer outward.
 * @param {PathTree} tree @param {{digits: string}} path
 */
export function listPathMappings(tree, path) {
  const names = [];
  for (let number = Number(path.digits); number > 0;) {
    names.push(tree.names[Number(tree.mappings[number - 1].digits)]);
    number = Number(tree.parents[number - 1].digits);
  }
  return names.reverse();
}

export class ApiError extends Error {
  /** @param {number} status the HTTP status, or 0 without a response @param {string} message */
  constructor(status, message, code = "") {
    super(message);
    this.status = status;
    this.code = code;
  }
}

/**
 * Sends the token in the Authorization header only. URLs are relative, to allow a path prefix.
 * Dispatches a `versionchange` event when `latestVersion` grows.
 */
export class ApiClient extends EventTarget {
  /** The highest version that a change or a read of the network has returned. */
  latestVersion = 0;
  #token;
  #signal;
  /** The last version that was read. A version is immutable. @type {Network | undefined} */
  #network;

  /** @param {string} token @param {AbortSignal} [signal] fails all running and later requests */
  constructor(token, signal) {
    super();
    this.#token = token;
    this.#signal = signal;
  }

  /** @returns {Promise<Status>} */
  getStatus() {
    return this.#requestJson("v1/status");
  }

  /** @returns {Promise<SavedSearch[]>} */
  async listSearches() {
    return (await this.#requestJson("v1/searches")).searches;
  }

  /** @param {URLSearchParams} parameters
   * @returns {Promise<{columns: string[], queries: Record<string, Query>}>} */
  getSearchBox(parameters) {
    return this.#requestJson(`v1/search-box?${parameters}`);
  }

  /** @param {string} peer @returns {Promise<Table[]>} */
  async listTables(peer) {
    return (await this.#requestJson(`v1/peers/${encodeURIComponent(peer)}`)).tables;
  }

  /** @param {number} [version] by default the current one @returns {Promise<Network>} */
  async getNetwork(version) {
    if (this.#network && this.#network.version === version) return this.#network;
    const network = await this.#requestJson(
      `v1/network${version === undefined ? "" : `?version=${version}`}`,
    );
    this.#network = network;
    return this.#recordVersion(network);
  }

  /**
   * @param {Query} query @param {number} timeoutMillis @param {AbortSignal} [signal]
   * @returns {Promise<Answer>}
   */
  async runQuery(query, timeoutMillis, signal) {
    const body = JSON.stringify({ ...query, timeout_ms: timeoutMillis, coverage: "compact" });
    const json = await this.#requestText("v1/query", {
      method: "POST",
      body,
      signal,
      timeoutMillis,
    });
    return parseAnswer(json);
  }

  /** @returns {Promise<{peer: string | null, search_box: boolean, searches: Omit<SavedSearch, "sql">[]}>} */
  listPublicSearches() {
    return this.#requestJson("v1/public/searches");
  }

  /** @param {URLSearchParams} parameters the `search` and each `param` */
  async runPublicSearch(parameters) {
    return parseAnswer(await this.#requestText(`v1/public/answer?${parameters}`));
  }

  /** @returns {Promise<{columns: string[], queries: string[]}>} */
  getPublicSearchBox() {
    return this.#requestJson("v1/public/search-box");
  }

  /** @param {URLSearchParams} parameters the `query`, the `text` and the filters */
  async runPublicBoxQuery(parameters) {
    return parseAnswer(await this.#requestText(`v1/public/search-box?${parameters}`));
  }

  /** @returns {Promise<import("./health-view.js").NetworkStatus>} */
  getNetworkStatus() {
    return this.#requestJson("v1/network/status");
  }

  /** @param {Query} query @param {Cell[]} row @returns {Promise<Trace>} */
  async traceRow(query, row) {
    const timeoutMillis = CHECK_TIMEOUT_MILLIS;
    const body = formatExactJson({ ...query, row, timeout_ms: timeoutMillis });
    return parseExactJson(
      await this.#requestText("v1/trace", { method: "POST", body, timeoutMillis }),
    );
  }

  /** @returns {Promise<ColumnReach>} */
  getColumnReach() {
    return this.#requestJson("v1/network/reach", { timeoutMillis: CHECK_TIMEOUT_MILLIS });
  }

  /** @returns {Promise<LossRanking>} */
  rankLosses() {
    return this.#requestJson("v1/network/losses", { timeoutMillis: CHECK_TIMEOUT_MILLIS });
  }

  /** @returns {Promise<Snapshot[]>} */
  async listSnapshots() {
    return (await this.#requestJson("v1/snapshots")).snapshots;
  }

  /** @param {string} name @returns {Promise<Revision[]>} oldest first */
  async listRevisions(name) {
    return (await this.#requestJson(`${getMappingPath(name)}/history`)).revisions;
  }

  /** @param {string} source @param {string} target */
  draftMapping(source, target) {
    return this.#requestText(
      `v1/drafts/${encodeURIComponent(source)}/${encodeURIComponent(target)}`,
    );
  }

  /** @param {string} name @param {string} sql @returns {Promise<MappingReport>} */
  async checkMapping(name, sql) {
    const json = await this.#requestText(`${getMappingPath(name)}/check`, {
      method: "POST",
      body: sql,
      timeoutMillis: CHECK_TIMEOUT_MILLIS,
    });
    const report = JSON.parse(json);
    for (const [index, rule] of parseExactJson(json).rules.entries()) {
      report.rules[index].rows = rule.rows;
    }
    return report;
  }

  /**
   * Saves `sql`, or deletes the mapping if it is null. Fails with 412 if the mapping changed after
   * `baseVersion`.
   * @param {string} name @param {string | null} sql @param {number} baseVersion
   * @returns {Promise<Change>}
   */
  changeMapping(name, sql, baseVersion) {
    return this.#requestJson(getMappingPath(name), {
      method: sql === null ? "DELETE" : "PUT",
      body: sql,
      headers: { "If-Match": String(baseVersion) },
      timeoutMillis: CHANGE_TIMEOUT_MILLIS,
    }).then((change) => this.#recordVersion(change));
  }

  /** @param {string} name @param {string} reason @returns {Promise<Change>} */
  suspendMapping(name, reason) {
    return this.#requestJson(`${getMappingPath(name)}/suspend`, {
      method: "POST",
      body: JSON.stringify({ reason }),
      timeoutMillis: CHANGE_TIMEOUT_MILLIS,
    }).then((change) => this.#recordVersion(change));
  }

  /** @template {{version: number}} T @param {T} response is returned */
  #recordVersion(response) {
    if (response.version > this.latestVersion) {
      this.latestVersion = response.version;
      this.dispatchEvent(new Event("versionchange"));
    }
    return response;
  }

  /** @param {string} path @param {RequestOptions} [options] */
  async #requestJson(path, options) {
    return JSON.parse(await this.#requestText(path, options));
  }

  /**
   * Confirms a change whenever the peer asks, so that a delayed one cannot undo a later one.
   * @param {string} path @param {RequestOptions} options @returns {Promise<string>}
   */
  async #requestText(path, { timeoutMillis = READ_TIMEOUT_MILLIS, ...options } = {}) {
    const headers = {
      ...options.headers,
      Authorization: `Bearer ${this.#token}`,
      "Confirm-Change": "true",
    };
    const signal = AbortSignal.any([this.#signal, options.signal].filter((source) => !!source));
    const { response, text } = await fetchText(
      path,
      { ...options, headers, signal, redirect: "error" },
      timeoutMillis + GRACE_PERIOD_MILLIS,
    ).catch(() => {
      throw new ApiError(
        0,
        "The archive's server did not respond. Check your connection and try again.",
      );
    });
    if (response.status === 202) {
      const id = encodeURIComponent(JSON.parse(text).confirmation);
      return this.#requestText(`v1/confirmations/${id}`, { method: "POST", timeoutMillis });
    }
    if (response.ok) return text;
    // An error of a reverse proxy is not JSON.
    const isJson = response.headers.get("Content-Type") === "application/json";
    if (!isJson)
      throw new ApiError(
        response.status,
        `The server answered with HTTP status ${response.status}.`,
      );
    const { code, message } = JSON.parse(text).error;
    throw new ApiError(response.status, describeError(response.status, message), code);
  }
}

/** Replaces the advice that only a programmer can follow. @param {number} status @param {string} message */
function describeError(status, message) {
  if (status === 401)
    return "This archive no longer accepts your token. Ask it for a new one, copy any unsaved text, and reload this page.";
  if (/within timeout_ms/.test(message))
    return "The archives did not answer in time. Try again, or narrow the search.";
  return message;
}

/**
 * `timeoutMillis` applies to the response's head and to each pause in its body, so that a large
 * answer still arrives over a slow link.
 * @param {string} path @param {RequestInit} options @param {number} timeoutMillis
 */
async function fetchText(path, options, timeoutMillis) {
  const controller = new AbortController();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let timer;
  function restartTimer() {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(), timeoutMillis);
  }
  restartTimer();
  try {
    const signal = AbortSignal.any([controller.signal, options.signal ?? controller.signal]);
    const response = await fetch(path, { ...options, signal });
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    let text = "";
    for (;;) {
      restartTimer();
      const chunk = await reader?.read();
      if (chunk?.value === undefined) return { response, text };
      text += chunk.value;
    }
  } finally {
    clearTimeout(timer);
  }
}

/** @param {string} json @returns {Answer} */
function parseAnswer(json) {
  const answer = parseExactJson(json);
  return { ...answer, version: Number(answer.version.digits) };
}

/** @param {string} name */
function getMappingPath(name) {
  return `v1/mappings/${encodeURIComponent(name)}`;
}

/** Returns the short name of a peer that has no other. @param {Answer} answer @param {string} peer */
export function getFullName({ full_names: fullNames = {} }, peer) {
  return Object.hasOwn(fullNames, peer) ? fullNames[peer] : peer;
}
