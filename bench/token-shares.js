/**
 * Overloads a running peer from clients with different numbers of connections, and prints what each
 * gets. Rounds in which they share a token alternate with rounds in which each has its own.
 * Usage: token-shares.js SECONDS SQL CONNECTION_COUNT...
 * Each ? in SQL gets a new random integer, so that no cache answers. PEERQUERY_URL and
 * PEERQUERY_TOKEN name the peer and its admin token.
 */
import { setTimeout } from "node:timers/promises";

const ROUND_COUNT = 3;
const RETRY_DELAY_MILLIS = 100;
const [seconds, sql, ...connectionCounts] = process.argv.slice(2);
const { PEERQUERY_URL: url, PEERQUERY_TOKEN: adminToken = "" } = process.env;

/** @param {string} token @param {string} method @param {string} path @param {object} [body] */
async function sendRequest(token, method, path, body) {
  const headers = { Authorization: `Bearer ${token}` };
  return (await fetch(url + path, { method, headers, body: JSON.stringify(body) })).json();
}

/** @param {string} token @param {number} connectionCount */
async function runClient(token, connectionCount) {
  const endMillis = performance.now() + 1000 * Number(seconds);
  /** @type {number[]} */
  const latencies = [];
  let failureCount = 0;
  async function runConnection() {
    while (performance.now() < endMillis) {
      const startMillis = performance.now();
      const params = (sql.match(/\?/g) ?? []).map(() => String(Math.floor(Math.random() * 1e9)));
      const answer = await sendRequest(token, "POST", "/v1/query", {
        sql,
        params,
        timeout_ms: 30_000,
      });
      if (performance.now() > endMillis) return;
      if (answer.status === "complete") {
        latencies.push(performance.now() - startMillis);
      } else {
        failureCount++;
        await setTimeout(RETRY_DELAY_MILLIS);
      }
    }
  }
  await Promise.all(Array.from({ length: connectionCount }, runConnection));
  latencies.sort((left, right) => left - right);
  return `${latencies.length} complete, p50 ${Math.round(latencies[latencies.length >> 1] ?? 0)} ms, ${failureCount} failed`;
}

const names = connectionCounts.map((_, index) => `token-shares-${process.pid}-${index}`);
const tokens = await Promise.all(
  names.map(async (name) => (await sendRequest(adminToken, "POST", "/v1/tokens", { name })).token),
);
try {
  console.log(
    `| Tokens | ${connectionCounts.map((count) => `${count} connections`).join(" | ")} |`,
  );
  console.log(`| --- |${" --- |".repeat(names.length)}`);
  for (let round = 0; round < 2 * ROUND_COUNT; round++) {
    const isShared = round % 2 === 0;
    const cells = await Promise.all(
      connectionCounts.map((count, index) =>
        runClient(tokens[isShared ? 0 : index], Number(count)),
      ),
    );
    console.log(`| ${isShared ? "One for all" : "One each"} | ${cells.join(" | ")} |`);
  }
} finally {
  for (const name of names) await sendRequest(adminToken, "DELETE", `/v1/tokens/${name}`);
}
