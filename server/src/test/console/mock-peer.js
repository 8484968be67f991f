/** Serves the console's files with a generated network and answer, of a size that no test can run. */
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import path from "node:path";

/** @import { Mapping } from "../../main/resources/console/api.js" */

const MAPPINGS_PER_PEER = 4;
const VERSION = 4012;
/** @type {Record<string, string>} */
const MEDIA_TYPES = {
  ".html": "text/html",
  ".js": "text/javascript",
  ".css": "text/css",
  ".svg": "image/svg+xml",
};

/** @param {number} peerCount */
function generateNetwork(peerCount) {
  let randomState = 1;
  const peers = Array.from({ length: peerCount }, (_, index) => ({ name: `archive_${index}` }));
  const mappings = peers.flatMap(({ name }, index) =>
    Array.from({ length: index === 0 ? 0 : MAPPINGS_PER_PEER / 2 }, (_, linkIndex) => {
      randomState = (randomState * 48271) % 2147483647;
      const neighbour = peers[randomState % index].name;
      return [
        [name, neighbour],
        [neighbour, name],
      ].map(([source, target]) => ({
        name: `${source}_to_${target}_${linkIndex}`,
        source,
        target,
      }));
    }).flat(),
  );
  return { version: VERSION, peers, mappings };
}

/**
 * Every 40th peer is unreached, and every 25th is excluded.
 * @param {Mapping[]} mappings @param {string} askingPeer @param {number} rowCount
 */
function generateAnswer(mappings, askingPeer, rowCount) {
  const names = /** @type {string[]} */ ([]);
  const parents = /** @type {number[]} */ ([]);
  const paths = new Map([[askingPeer, 0]]);
  for (const [peer, peerPath] of paths) {
    for (const { name, source, target } of mappings) {
      if (target === peer && !paths.has(source)) {
        parents.push(peerPath);
        paths.set(source, names.push(name));
      }
    }
  }
  const coverage = [...paths]
    .map(([peer, peerPath], index) => ({
      peer,
      paths: [peerPath],
      reason: index % 40 === 39 ? "timeout" : undefined,
    }))
    .filter((entry, index) => entry.reason || index % 25 !== 23);
  const covered = coverage.filter((entry) => !entry.reason).reverse();
  const rows = Array.from({ length: rowCount }, (_, index) => [
    1700 + ((index * 37) % 150),
    `Letter ${index}`,
  ]);
  const askedPeers = new Set(coverage.map((entry) => entry.peer));
  const [isolatedPeer, ...unmappedPeers] = [...paths.keys()].filter(
    (peer) => !askedPeers.has(peer),
  );
  return {
    status: "partial",
    version: VERSION,
    data_version: 7,
    columns: ["year", "title"],
    rows,
    sources: rows.map((_, index) => [covered[index % covered.length].peer]),
    warnings: [],
    covered,
    unreached: coverage.filter((entry) => entry.reason),
    path_tree: { names, parents, mappings: names.map((_, index) => index) },
    excluded: [
      { reason: "no_path", mapping: null, detail: "no path", peers: [isolatedPeer] },
      {
        reason: "unmapped",
        mapping: mappings[0].name,
        detail: "no rule fills <letter.year>",
        peers: unmappedPeers,
      },
    ],
  };
}

/** @param {number} peerCount @param {number} rowCount */
export async function startMockPeer(peerCount, rowCount) {
  const network = generateNetwork(peerCount);
  const name = network.peers[peerCount - 1].name;
  const answer = generateAnswer(network.mappings, name, rowCount);
  /** @type {Record<string, string>} */
  const bodies = {
    "/v1/status": JSON.stringify({ name, access: "query" }),
    "/v1/searches": JSON.stringify({
      searches: [{ title: "All letters", sql: "SELECT year, title FROM letter", parameters: [] }],
    }),
    [`/v1/network?version=${VERSION}`]: JSON.stringify(network),
    "/v1/query": JSON.stringify(answer),
    "/v1/snapshots": JSON.stringify({
      snapshots: [network.peers[0].name, name].map((peer, index) => ({
        peer,
        published_at: "2027-01-08T10:00:00Z",
        age_seconds: [7300, 45][index],
        byte_count: 1_440_000_000,
        mirrors: ["archive_1"],
        pending_mirrors: index === 0 ? ["archive_2"] : [],
        missing_mirror_count: 0,
        suspended: false,
      })),
    }),
  };
  /** Unless `prefix` is null, a query gets only that text. @type {{prefix: string | null}} */
  const stall = { prefix: null };
  const server = createServer(async ({ url = "" }, response) => {
    if (url === "/v1/query" && stall.prefix !== null) {
      if (stall.prefix) response.write(stall.prefix);
      return;
    }
    if (url === "/favicon.ico") {
      response.writeHead(404).end();
      return;
    }
    const fileName = path.basename(url) || "index.html";
    const body =
      bodies[url] ?? (await readFile(path.join("server/src/main/resources/console", fileName)));
    response
      .setHeader("Content-Type", MEDIA_TYPES[path.extname(fileName)] ?? "application/json")
      .end(body);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  return { url: `http://127.0.0.1:${port}/`, answer, server, stall };
}
