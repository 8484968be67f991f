/** Runs `bin/peerquery demo` in a temporary directory. */
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { appendFile, mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

/** @typedef {{name: string, url: string, pid: number, query_token: string, admin_token: string}} Peer */

const runProcess = promisify(execFile);

/** A busy test machine must not make a running peer look silent. A killed one is noticed at once. */
const DEMO_ENVIRONMENT = {
  ...process.env,
  JAVA_TOOL_OPTIONS: `${process.env.JAVA_TOOL_OPTIONS ?? ""} -Dpeerquery.silenceLimitMillis=10000`,
};

/** Returns the standard output. @param {string[]} commandArguments */
export async function runPeerquery(...commandArguments) {
  return (await runProcess("bin/peerquery", commandArguments)).stdout;
}

export class DemoNetwork {
  output = "";
  #directory = "";
  /** @type {Peer[]} */
  #peers = [];
  /** @type {Set<string>} */
  #killedNames = new Set();

  async startPeers() {
    this.#directory = await mkdtemp(path.join(tmpdir(), "peerquery-console-"));
    const demoArguments = ["demo", "--directory", this.#directory];
    if (process.env.DEMO_BASE_PORT) demoArguments.push("--base-port", process.env.DEMO_BASE_PORT);
    this.output = (
      await runProcess("bin/peerquery", demoArguments, { env: DEMO_ENVIRONMENT })
    ).stdout;
    this.#peers = JSON.parse(
      await readFile(path.join(this.#directory, "state/cluster.json"), "utf8"),
    ).peers;
  }

  /** Restarts a peer with more lines in its peer.yaml. @param {string} name @param {string} yaml */
  async extendSettings(name, yaml) {
    await appendFile(path.join(this.#directory, "network/peers", name, "peer.yaml"), yaml);
    const { pid } = this.getPeer(name);
    process.kill(pid, "SIGKILL");
    while ((await readFile(`/proc/${pid}/cmdline`, "utf8").catch(() => "")) !== "")
      await setTimeout(50);
    await runPeerquery("cluster", "start", name, "--state", path.join(this.#directory, "state"));
  }

  async stopPeers() {
    await runPeerquery("cluster", "down", "--state", path.join(this.#directory, "state"));
    await rm(this.#directory, { recursive: true });
  }

  /** @param {string} name */
  getPeer(name) {
    const peer = this.#peers.find((candidate) => candidate.name === name);
    assert.ok(peer, name);
    return peer;
  }

  /** Sends SIGKILL, unless an earlier call has. @param {string} name */
  killPeer(name) {
    if (this.#killedNames.has(name)) return;
    this.#killedNames.add(name);
    process.kill(this.getPeer(name).pid, "SIGKILL");
  }

  /**
   * Sends a request as bonn's administrator, and returns the JSON of its successful response.
   * @param {string} method @param {string} urlPath @param {string} [body]
   */
  async requestJson(method, urlPath, body) {
    const { url, admin_token } = this.getPeer("bonn");
    const headers = { Authorization: `Bearer ${admin_token}` };
    const response = await fetch(url + urlPath, { method, body, headers });
    const text = await response.text();
    assert.equal(response.status, 200, text);
    return JSON.parse(text);
  }

  /** @param {string} name @param {string} [sql] deletes the mapping if absent @returns {Promise<number>} */
  async changeMapping(name, sql) {
    const method = sql === undefined ? "DELETE" : "PUT";
    return (await this.requestJson(method, `/v1/mappings/${name}`, sql)).version;
  }

  /** @param {string} name @param {string} reason @returns {Promise<number>} */
  async suspendMapping(name, reason) {
    const body = JSON.stringify({ reason });
    return (await this.requestJson("POST", `/v1/mappings/${name}/suspend`, body)).version;
  }

  /** Writes to a peer's catalog. @param {string} name @param {string} sql */
  async executeSql(name, sql) {
    const script = "import sqlite3, sys; sqlite3.connect(sys.argv[1]).executescript(sys.argv[2])";
    await runProcess("python3", [
      "-c",
      script,
      path.join(this.#directory, "network/peers", name, "catalog.db"),
      sql,
    ]);
  }
}
