/** Runs `bin/peerquery demo` in a temporary directory. */
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import { promisify } from "node:util";

/** @typedef {{name: string, url: string, pid: number, query_token: string, admin_token: string}} Peer */

const runProcess = promisify(execFile);

/** Returns the standard output. @param {string[]} commandArguments */
export async function runPeerquery(...commandArguments) {
  return (await runProcess("bin/peerquery", commandArguments)).stdout;
}

export class DemoNetwork {
  output = "";
  #directory = "";
  /** @type {Peer[]} */
  #peers = [];

  async startPeers() {
    this.#directory = await mkdtemp(path.join(tmpdir(), "peerquery-console-"));
    this.output = await runPeerquery("demo", "--directory", this.#directory);
    this.#peers = JSON.parse(
      await readFile(path.join(this.#directory, "state/cluster.json"), "utf8"),
    ).peers;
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
