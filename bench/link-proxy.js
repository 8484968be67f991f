// A TCP proxy on loopback that delays, throttles or drops the traffic of a benchmark's own processes.
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { runCommand } from "./database-servers.js";

/** @typedef {{delayMs?: number, bitsPerSecond?: number, blockedPid?: number}} Conditions */

export class LinkProxy {
  /** The bytes that the target has sent. */
  replyByteCount = 0;
  /** @type {Conditions} */
  #conditions = {};
  #callers = new Set();
  #blockedCallers = new WeakSet();
  #idleTime = 0;

  /** @param {number} port @param {number} targetPort */
  static async startProxy(port, targetPort) {
    const proxy = new LinkProxy();
    const server = createServer({ noDelay: true }, (caller) =>
      proxy.#forwardConnection(caller, targetPort),
    );
    await once(server.listen(port, "127.0.0.1").unref(), "listening");
    return proxy;
  }

  /**
   * Replaces the conditions. delayMs and bitsPerSecond apply to what the target sends. All that the process blockedPid
   * sends is dropped, and its connections are reset when that ends.
   * @param {Conditions} conditions
   */
  async setConditions(conditions) {
    this.#conditions = conditions;
    for (const caller of this.#callers) {
      if (this.#blockedCallers.has(caller)) {
        caller.destroy();
      }
    }
    await Promise.all([...this.#callers].map((caller) => this.#classifyCaller(caller)));
  }

  resetConnections() {
    for (const caller of this.#callers) {
      caller.destroy();
    }
  }

  /** @param {import("node:net").Socket} caller */
  async #classifyCaller(caller) {
    const { blockedPid } = this.#conditions;
    if (blockedPid && caller.remotePort) {
      const owner = await runCommand(
        "ss",
        "-Htnp",
        `sport = ${caller.remotePort} and dport = ${caller.localPort}`,
      );
      if (owner.includes(`pid=${blockedPid},`)) {
        this.#blockedCallers.add(caller);
      }
    }
  }

  /** @param {import("node:net").Socket} caller @param {number} targetPort */
  async #forwardConnection(caller, targetPort) {
    const target = connect({ host: "127.0.0.1", port: targetPort, noDelay: true });
    let lastDelivery = Promise.resolve();
    /** @param {number} byteCount @param {() => void} action */
    const deliverInOrder = (byteCount, action) => {
      const { delayMs = 0, bitsPerSecond = Infinity } = this.#conditions;
      this.#idleTime =
        Math.max(this.#idleTime, performance.now()) + (8000 * byteCount) / bitsPerSecond;
      const arrivalTime = this.#idleTime + delayMs;
      this.replyByteCount += byteCount;
      lastDelivery = lastDelivery.then(async () => {
        while (performance.now() < arrivalTime) {
          await sleep(arrivalTime - performance.now());
        }
        action();
      });
    };
    this.#callers.add(caller);
    target.on("data", (chunk) => deliverInOrder(chunk.length, () => caller.write(chunk)));
    target.on("error", () => {}).on("close", () => deliverInOrder(0, () => caller.destroySoon()));
    caller
      .on("error", () => {})
      .on("close", () => {
        this.#callers.delete(caller);
        target.destroySoon();
      });
    await this.#classifyCaller(caller);
    caller.on("data", (chunk) => this.#blockedCallers.has(caller) || target.write(chunk));
  }
}
