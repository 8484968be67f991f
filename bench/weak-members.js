#!/usr/bin/env node
// Measures a generated network under load, with one weak member or link at a time. See docs/benchmark.md.
import {
  cpSync,
  existsSync,
  mkdirSync,
  mkdtempSync,
  readFileSync,
  rmSync,
  symlinkSync,
  writeFileSync,
} from "node:fs";
import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import {
  listIndexes,
  MariaDbServer,
  PostgresServer,
  querySqlite,
  runCommand,
} from "./database-servers.js";
import { LinkProxy } from "./link-proxy.js";

/**
 * @import { DatabaseServer, Index } from "./database-servers.js"
 * @typedef {Record<string, any>} Peer An entry of cluster.json
 * @typedef {{down?: string, proxied?: string, run: (end: Promise<unknown>) => Promise<any>}} Fault
 */

/** The load before each fault, in which the client's JVM compiles and the network recovers from the last fault. */
const LEAD_SECONDS = 10;
const DETECTION_SECONDS = 5;
const PARALLEL_SERVER_STARTS = 10;

const DEFAULTS = {
  peers: "24",
  servers: "2",
  seed: "1",
  rates: "400",
  "warm-up": "80",
  duration: "20",
  size: "10MB",
  "weak-size": "200MB",
  "base-port": "14000",
  "work-directory": "/tmp/peerquery-weak-members",
  launcher: fileURLToPath(new URL("../bin/peerquery", import.meta.url)),
};
const { values, positionals } = parseArgs({
  options: {
    help: { type: "boolean" },
    ...Object.fromEntries(Object.keys(DEFAULTS).map((name) => [name, { type: "string" }])),
  },
  allowPositionals: true,
});
const options = { ...DEFAULTS, ...values };

/**
 * down names the group of members that count as down, and proxied the group that needs proxies.
 * run causes the fault until `end` resolves, and may return an object with further figures.
 * @type {Record<string, Fault>}
 */
const FAULTS = {
  none: { run: (end) => end },
  "absent-names": { run: countIdleStatements },
  "answer-size": { proxied: "coordinators", run: measureAnswerBytes },
  "locked-table": {
    down: "weak",
    run: () =>
      servers[0].executeSql(
        `BEGIN; LOCK "${nameIndexes[0].table}"; SELECT pg_sleep(${faultSeconds}); ROLLBACK`,
      ),
  },
  "distant-server": {
    down: "weak",
    run: (end) => applyConditions([databaseProxy], { delayMs: 1.8 }, end),
  },
  "no-index": {
    down: "weak",
    run: (end) =>
      alterNameIndexes(
        ({ name }) => `DROP INDEX "${name}"`,
        ({ name, table, column }) => `CREATE INDEX "${name}" ON "${table}" ("${column}")`,
        end,
      ),
  },
  "en-us-index": {
    down: "weak",
    run: (end) => alterNameIndexes(formatCollation("en-US-x-icu"), formatCollation("default"), end),
  },
  flapping: { down: "flapping", run: pauseRepeatedly },
  "large-answers": { run: requestLargeAnswers },
  "resent-summary": { down: "weak", proxied: "weak", run: resendSummary },
  "one-way-partition": {
    proxied: "partitioned",
    run: (end) =>
      applyConditions(listProxies("partitioned"), { blockedPid: groups.relay[0].pid }, end),
  },
  "slow-member": createDelayFault("ordinary"),
  "slow-relay": createDelayFault("relay"),
  "slow-coordinator": createDelayFault("coordinator"),
};

const faultNames = positionals.length > 0 ? positionals : Object.keys(FAULTS);
const faultSeconds = DETECTION_SECONDS + Number(options.duration);
const peerCount = Number(options.peers);
const directory = resolve(
  options["work-directory"],
  [peerCount, options.servers, options.seed, options.size, options["weak-size"]].join("-"),
);
const sourceDirectory = `${directory}/generated`;
/** @type {DatabaseServer[]} */
const servers = [];
const proxies = new Map();
const interruption = new AbortController();
let nextPort = Number(options["base-port"]) + 3 * peerCount;
let rate = 0;
let runDirectory = "";
/** @type {Peer[]} */
let peers;
/** @type {Record<string, Peer[]>} */
let groups;
let example = { peer: "", sql: "" };
/** @type {Index[]} */
let nameIndexes;
/** @type {LinkProxy} */
let databaseProxy;

/** @param {string[]} args */
function runPeerquery(...args) {
  return runCommand(resolve(options.launcher), ...args);
}

/** @param {string[]} args */
function runOnCluster(...args) {
  return runPeerquery(...args, "--state", `${runDirectory}/state`);
}

/**
 * Returns early after SIGINT, so that each fault is undone.
 * @param {number} seconds
 */
function waitSeconds(seconds) {
  return sleep(Math.max(0, 1000 * seconds), undefined, interruption).catch(() => {});
}

/** @param {Promise<unknown>} end @param {() => Promise<void>} action */
async function repeatUntil(end, action) {
  let hasEnded = false;
  const stopRepeating = () => {
    hasEnded = true;
  };
  end.then(stopRepeating, stopRepeating);
  while (!hasEnded && !interruption.signal.aborted) {
    await action();
  }
}

/** @param {string} group */
function listProxies(group) {
  return groups[group].map(({ name }) => proxies.get(name));
}

/** @param {LinkProxy[]} links @param {object} conditions @param {Promise<unknown>} end */
async function applyConditions(links, conditions, end) {
  await Promise.all(links.map((link) => link.setConditions(conditions)));
  await end;
  await Promise.all(links.map((link) => link.setConditions({})));
}

/** @param {string} group @returns {Fault} */
function createDelayFault(group) {
  return {
    proxied: group,
    run: (end) => applyConditions(listProxies(group), { delayMs: 300 }, end),
  };
}

/** @param {string} collation @returns {(index: Index) => string} */
function formatCollation(collation) {
  return ({ table, column }) =>
    `ALTER TABLE "${table}" ALTER "${column}" TYPE text COLLATE "${collation}"; ANALYZE "${table}"`;
}

/** @param {(index: Index) => string} formatFault @param {typeof formatFault} formatRepair @param {Promise<unknown>} end */
async function alterNameIndexes(formatFault, formatRepair, end) {
  await servers[0].executeSql(nameIndexes.map(formatFault).join("; "));
  await end;
  await servers[0].executeSql(nameIndexes.map(formatRepair).join("; "));
}

/** @param {Promise<unknown>} end */
function pauseRepeatedly(end) {
  return repeatUntil(end, async () => {
    for (const signal of ["SIGSTOP", "SIGCONT"]) {
      for (const { pid } of groups.flapping) {
        process.kill(pid, signal);
      }
      await waitSeconds(2);
    }
  });
}

/**
 * The weak member has 10 Mbit/s. Every 8 s it commits and loses its connections.
 * @param {Promise<unknown>} end
 */
async function resendSummary(end) {
  await Promise.all([
    applyConditions(listProxies("weak"), { bitsPerSecond: 10e6 }, end),
    repeatUntil(end, async () => {
      await servers[0].commitWrite();
      listProxies("weak")[0].resetConnections();
      await Promise.race([end, waitSeconds(8)]);
    }),
  ]);
}

/** @param {string} sql @param {string[]} params @param {number} timeoutMs */
async function postQuery(sql, params, timeoutMs) {
  const [peer] = peers.filter(({ name }) => name === example.peer);
  const response = await fetch(`${peer.url}/v1/query`, {
    method: "POST",
    headers: { Authorization: `Bearer ${peer.admin_token}`, "Content-Type": "application/json" },
    body: JSON.stringify({ sql, params, timeout_ms: timeoutMs }),
  });
  return response.json();
}

/** @param {Promise<unknown>} end */
async function requestLargeAnswers(end) {
  /** @type {(number | string)[]} */
  const rowCounts = [];
  await repeatUntil(end, async () => {
    const answer = await postQuery(example.sql.replace(/WHERE .*/, "LIMIT 50000"), [], 30000);
    rowCounts.push(answer.rows?.length ?? answer.error.code);
  });
  return { large_answer_rows: rowCounts };
}

async function countIdleStatements() {
  const countStatements = () =>
    Promise.all(servers.slice(0, 2).map((server) => server.countStatements()));
  const startCounts = waitSeconds(DETECTION_SECONDS).then(countStatements);
  const startTime = performance.now();
  const answers = [];
  while (answers.length < rate * faultSeconds && !interruption.signal.aborted) {
    answers.push(postQuery(example.sql, [`Absent${Math.floor(1e9 * Math.random())}, Anna`], 2000));
    await waitSeconds(answers.length / rate - (performance.now() - startTime) / 1000);
  }
  const [before, after] = [await startCounts, await countStatements()];
  return {
    incomplete: (await Promise.all(answers)).filter(({ status }) => status !== "complete").length,
    statements_per_second: after.map((count, index) =>
      Math.round((count - before[index]) / Number(options.duration)),
    ),
  };
}

/**
 * Includes TLS and the coordinators' replies as members. A query that a coordinator asks itself crosses no link.
 * @param {Promise<unknown>} end
 */
async function measureAnswerBytes(end) {
  const readTotals = async () => {
    let queryCount = 0;
    for (const peer of peers.filter(({ coordinator }) => !coordinator)) {
      const response = await fetch(`${peer.url}/metrics`, {
        headers: { Authorization: `Bearer ${peer.admin_token}` },
      });
      queryCount += Number(
        (await response.text()).match(/^peerquery_queries_asked_total (.+)/m)?.[1],
      );
    }
    return {
      queryCount,
      byteCount: listProxies("coordinators").reduce((sum, link) => sum + link.replyByteCount, 0),
    };
  };
  const before = await readTotals();
  await end;
  const after = await readTotals();
  return {
    mean_answer_bytes: Math.round(
      (after.byteCount - before.byteCount) / (after.queryCount - before.queryCount),
    ),
  };
}

function readPeers() {
  peers = JSON.parse(readFileSync(`${runDirectory}/state/cluster.json`, "utf8")).peers;
  const ordinary = peers.filter(
    (peer) => !(peer.voter || peer.relay || peer.coordinator || peer.name === example.peer),
  );
  const coordinators = peers.filter(({ coordinator }) => coordinator);
  groups = {
    weak: ordinary.slice(0, 1),
    servers: [...new Set([...ordinary, ...peers])].slice(0, Number(options.servers)),
    flapping: ordinary.slice(2, 5),
    ordinary: ordinary.slice(-1),
    partitioned: ordinary.slice(-6),
    relay: peers.filter(({ relay }) => relay).slice(0, 1),
    coordinator: coordinators.slice(0, 1),
    coordinators,
  };
}

/** @param {Peer} peer */
function getSqliteFile(peer) {
  return `${sourceDirectory}/peers/${peer.name}/catalog.db`;
}

/**
 * Returns the output of 'generate', which runs only if no earlier run has left logName.
 * @param {string} logName @param {string[]} args
 */
async function generateOnce(logName, ...args) {
  const logFile = `${directory}/${logName}`;
  if (!existsSync(logFile)) {
    if (groups) {
      rmSync(getSqliteFile(groups.weak[0]), { force: true });
    }
    writeFileSync(
      logFile,
      await runPeerquery(
        "generate",
        sourceDirectory,
        "--profile=simple",
        `--peers=${peerCount}`,
        `--seed=${options.seed}`,
        ...args,
      ),
    );
  }
  return readFileSync(logFile, "utf8");
}

/** @param {string} file */
async function findNameIndexes(file) {
  const indexes = [];
  for (const index of await listIndexes(file)) {
    const [{ value }] = await querySqlite(
      file,
      `SELECT max("${index.column}") AS value FROM "${index.table}"`,
    );
    if (/^\D+, \D+$/.test(value)) {
      indexes.push(index);
    }
  }
  return indexes;
}

/** Starts the servers, and writes the network whose members use them. */
async function startDatabases() {
  const settings = new Map(peers.map((peer) => [peer.name, `database: ${getSqliteFile(peer)}\n`]));
  for (const [index, peer] of groups.servers.entries()) {
    servers.push(
      new (index % 2 === 0 ? PostgresServer : MariaDbServer)(
        `${directory}/servers/${peer.name}`,
        nextPort++,
      ),
    );
    settings.set(peer.name, servers[index].formatSettings());
  }
  const pending = servers.entries();
  const starts = Array.from({ length: PARALLEL_SERVER_STARTS }, async () => {
    for (const [index, server] of pending) {
      await server.startServer(getSqliteFile(groups.servers[index]));
    }
  });
  await Promise.allSettled(starts);
  await Promise.all(starts);
  if (faultNames.includes("distant-server")) {
    databaseProxy = await LinkProxy.startProxy(nextPort, servers[0].port);
    settings.set(groups.weak[0].name, servers[0].formatSettings(nextPort++));
  }
  cpSync(sourceDirectory, `${runDirectory}/network`, {
    recursive: true,
    filter: (file) => !file.includes("catalog.db"),
  });
  for (const [name, text] of settings) {
    writeFileSync(`${runDirectory}/network/peers/${name}/peer.yaml`, text, { flag: "a" });
    symlinkSync(getSqliteFile({ name }), `${runDirectory}/network/peers/${name}/catalog.db`);
  }
}

async function startCluster() {
  const log = await generateOnce("network.log", "--size", options.size);
  const [, peer, sql] = log.match(/A query for peer (\w+),[^\n]*\n(.*)/s) ?? [];
  example = { peer, sql };
  await runOnCluster("cluster", "up", sourceDirectory, "--base-port", options["base-port"]);
  await runOnCluster("cluster", "down");
  readPeers();
  await generateOnce(
    `${groups.weak[0].name}.log`,
    "--size",
    options["weak-size"],
    "--only",
    groups.weak[0].name,
  );
  nameIndexes = await findNameIndexes(getSqliteFile(groups.weak[0]));
  await startDatabases();
  for (const peer of new Set(
    faultNames.flatMap((name) => groups[FAULTS[name].proxied ?? ""] ?? []),
  )) {
    writeFileSync(`${peer.state_dir}/peer.properties`, `listen_port=${nextPort}\n`, { flag: "a" });
    proxies.set(peer.name, await LinkProxy.startProxy(peer.port, nextPort++));
  }
  await runOnCluster("cluster", "up", `${runDirectory}/network`);
  readPeers();
}

/**
 * Runs the benchmark's mix, in which each member commits once a minute on average, and returns its samples.
 * @param {number} seconds @param {string[]} args
 */
async function runLoad(seconds, ...args) {
  const sampleFile = `${runDirectory}/samples-${Date.now()}.jsonl`;
  const load = runOnCluster(
    "bench",
    `${runDirectory}/network`,
    `--rate=${rate}`,
    "--warm-up=0",
    `--duration=${seconds}`,
    "--restarts-per-hour=0",
    "--edit-interval=0",
    `--samples=${sampleFile}`,
    ...args,
  );
  /** @type {Promise<string>[]} */
  const commits = [];
  await repeatUntil(load, async () => {
    await Promise.race([load, waitSeconds((-Math.log(1 - Math.random()) * 60) / servers.length)]);
    commits.push(servers[Math.floor(Math.random() * servers.length)].commitWrite());
  });
  await Promise.all([load, ...commits]);
  return readFileSync(sampleFile, "utf8")
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
}

/** @param {Fault} fault */
async function measureFault(fault) {
  const startSeconds = Math.ceil(Date.now() / 1000) + LEAD_SECONDS;
  const endSeconds = startSeconds + faultSeconds;
  const outages = (groups[fault.down ?? ""] ?? []).map(
    ({ name }) => `--outage=${name},${startSeconds},${endSeconds + LEAD_SECONDS}`,
  );
  const load = runLoad(LEAD_SECONDS + faultSeconds, ...outages);
  const injection = waitSeconds(startSeconds - Date.now() / 1000).then(
    () => interruption.signal.aborted || fault.run(waitSeconds(faultSeconds)),
  );
  await Promise.allSettled([load, injection]);
  const [allSamples, figures] = await Promise.all([load, injection]);
  const samples = allSamples.filter(
    ({ start_unix_ms: time }) =>
      time >= 1000 * (startSeconds + DETECTION_SECONDS) && time < 1000 * endSeconds,
  );
  const latencies = samples
    .map((sample) => Math.round(sample.latency_ms))
    .sort((left, right) => left - right);
  /** @type {Record<string, number>} */
  const outcomes = { refused: 0 };
  for (const { outcome } of samples) {
    outcomes[outcome] = (outcomes[outcome] ?? 0) + 1;
  }
  /** @param {number} share */
  const getPercentile = (share) => latencies[Math.ceil(share * latencies.length) - 1];
  return { p50_ms: getPercentile(0.5), p99_ms: getPercentile(0.99), ...outcomes, ...figures };
}

if (
  values.help ||
  !faultNames.every((name) => Object.hasOwn(FAULTS, name)) ||
  !(peerCount >= 24 && Number(options.servers) >= 1)
) {
  const usage = Object.entries(DEFAULTS).map(([name, value]) => `[--${name} ${value}]`);
  console.error(`usage: weak-members.js ${usage.join(" ")} [FAULT ...]`);
  console.error(
    `It needs at least 24 peers and 1 server. The faults, by default all: ${Object.keys(FAULTS).join(" ")}`,
  );
  process.exit(2);
}
process.on("SIGINT", () => interruption.abort());
mkdirSync(directory, { recursive: true });
runDirectory = mkdtempSync(`${directory}/run-`);
console.error(`The samples and the peers' logs go to ${runDirectory}`);
try {
  await startCluster();
  for (rate of options.rates.split(",").map(Number)) {
    await runLoad(Number(options["warm-up"]));
    for (const name of faultNames) {
      const figures = await (name === "absent-names"
        ? countIdleStatements()
        : measureFault(FAULTS[name]));
      interruption.signal.throwIfAborted();
      console.log(JSON.stringify({ fault: name, rate, ...figures }));
    }
  }
} finally {
  interruption.abort();
  await runOnCluster("cluster", "down").catch((error) => console.error(error.message));
  await Promise.all(servers.map((server) => server.stopServer()));
}
