/**
 * Positions peers in horizontal layers by their distance from the asking peer. Within a layer, the
 * labelled peers come first as boxes, and the others follow as a grid of dots. Nothing overlaps, and
 * the cost is linear in the number of peers and mappings.
 *
 * @typedef {{name: string, peers: string[]}} Layer
 * @typedef {{x: number, y: number}} Point
 */
import { formatCount } from "./dom.js";

export const PICTURE_WIDTH = 340;
export const BOX_WIDTH = 100;
export const BOX_HEIGHT = 22;
const BOX_PITCH = { x: 112, y: 40 };
const DOT_PITCH = { x: 10, y: 10 };
const CAPTION_HEIGHT = 18;
const LAYER_GAP = 4;
/** Peers at this distance or beyond share a layer, which bounds the height for long chains. */
const MAX_DISTANCE = 10;

/** @param {import("./api.js").Network} network @param {string} askingPeer @returns {Layer[]} */
export function groupByDistance(network, askingPeer) {
  /** @type {Map<string, string[]>} */
  const sourcesByTarget = new Map(network.peers.map((peer) => [peer.name, []]));
  for (const mapping of network.mappings) sourcesByTarget.get(mapping.target)?.push(mapping.source);
  // Iterating a Map also visits the entries that are added meanwhile: a breadth-first search.
  const distances = new Map([[askingPeer, 0]]);
  /** @type {Layer[]} */
  const layers = [];
  for (const [peer, distance] of distances) {
    const layerIndex = Math.min(distance, MAX_DISTANCE);
    layers[layerIndex] ??= { name: describeDistance(layerIndex), peers: [] };
    layers[layerIndex].peers.push(peer);
    for (const source of sourcesByTarget.get(peer) ?? []) {
      if (!distances.has(source)) distances.set(source, distance + 1);
    }
  }
  const disconnectedPeers = [...sourcesByTarget.keys()].filter((peer) => !distances.has(peer));
  return disconnectedPeers.length === 0
    ? layers
    : [...layers, { name: "No path to here", peers: disconnectedPeers }];
}

/** @param {number} distance */
function describeDistance(distance) {
  if (distance === 0) return "Asked here";
  return `${formatCount(distance, "mapping")}${distance === MAX_DISTANCE ? " or more" : " away"}`;
}

/** @param {Layer[]} layers @param {Set<string>} labelledPeers */
export function positionPeers(layers, labelledPeers) {
  /** @type {Map<string, Point>} */
  const centers = new Map();
  let height = 0;

  /** @param {string[]} peers @param {Point} pitch @param {boolean} isCentered */
  function appendGrid(peers, pitch, isCentered) {
    const columnCount = Math.floor(PICTURE_WIDTH / pitch.x);
    const left = isCentered
      ? (PICTURE_WIDTH - Math.min(columnCount, peers.length) * pitch.x) / 2
      : 0;
    for (const [index, peer] of peers.entries()) {
      centers.set(peer, {
        x: left + ((index % columnCount) + 0.5) * pitch.x,
        y: height + (Math.floor(index / columnCount) + 0.5) * pitch.y,
      });
    }
    height += Math.ceil(peers.length / columnCount) * pitch.y;
  }

  const captions = layers.map((layer) => {
    const top = height;
    const boxPeers = layer.peers.filter((peer) => labelledPeers.has(peer));
    const dotPeers = layer.peers.filter((peer) => !labelledPeers.has(peer));
    // A single box is centered, and leaves room for the caption beside it.
    if (boxPeers.length !== 1) height += CAPTION_HEIGHT;
    appendGrid(boxPeers, BOX_PITCH, true);
    appendGrid(dotPeers, DOT_PITCH, false);
    height += LAYER_GAP;
    return { layer, top };
  });
  return { centers, captions, height };
}
