/**
 * Draws the mapping graph. A small network shows every name and mapping. A large one shows a dot
 * for each peer, and names and arrows only along the selected paths.
 */
import { createSvgElement, formatCount } from "./dom.js";
import { routeArrow } from "./graph-arrows.js";
import {
  BOX_HEIGHT,
  BOX_WIDTH,
  groupByDistance,
  PICTURE_WIDTH,
  positionPeers,
} from "./graph-layout.js";

/**
 * @import { Mapping, Network } from "./api.js"
 * @typedef {"covered" | "unreached" | "excluded"} PeerState
 */

const MAX_LABELLED_PEERS = 20;
const MAX_LABEL_LENGTH = 13;

/**
 * @param {Network} network @param {string} askingPeer
 * @param {(peer: string) => PeerState} getPeerState
 * @param {{peers: string[], mappings: Mapping[]}} selection
 * @param {(peer: string) => void} onSelectPeer
 */
export function drawGraph(network, askingPeer, getPeerState, selection, onSelectPeer) {
  const isSmall = network.peers.length <= MAX_LABELLED_PEERS;
  const selectedMappings = new Set(selection.mappings);
  const selectedPeers = new Set([
    ...selection.peers,
    ...selection.mappings.flatMap((mapping) => [mapping.source, mapping.target]),
  ]);
  const labelledPeers = new Set(
    isSmall ? network.peers.map((peer) => peer.name) : [askingPeer, ...selectedPeers],
  );
  const { centers, captions, height } = positionPeers(
    groupByDistance(network, askingPeer),
    labelledPeers,
  );

  const dots = createSvgElement("g", {});
  const boxes = createSvgElement("g", {});
  for (const [peer, center] of centers) {
    const state = getPeerState(peer);
    const isLabelled = labelledPeers.has(peer);
    const node = createSvgElement(
      "g",
      {
        class: `peer ${state} ${isLabelled ? "box" : "dot"}${selectedPeers.has(peer) ? " selected" : ""}`,
        transform: `translate(${center.x} ${center.y})`,
      },
      createSvgElement("title", {}, peer),
      ...(isLabelled ? drawBox(peer, state) : [drawDot(state)]),
    );
    node.addEventListener("click", () => onSelectPeer(peer));
    (isLabelled ? boxes : dots).append(node);
  }
  const otherMappings = isSmall
    ? network.mappings.filter((mapping) => !selectedMappings.has(mapping))
    : [];
  const boxCenters = [...labelledPeers].flatMap((peer) => centers.get(peer) ?? []);
  const shownMappings = [...otherMappings, ...selectedMappings];
  const arrows = shownMappings.flatMap((mapping) => {
    const [source, target] = [centers.get(mapping.source), centers.get(mapping.target)];
    if (!source || !target) return [];
    const isTwoWay = shownMappings.some(
      (other) => other.source === mapping.target && other.target === mapping.source,
    );
    return drawArrow(
      mapping.name,
      routeArrow(source, target, isTwoWay, boxCenters),
      selectedMappings.has(mapping),
    );
  });
  const captionElements = captions.flatMap(({ layer, top }) => [
    createSvgElement("line", { class: "separator", x2: PICTURE_WIDTH, y1: top, y2: top }),
    createSvgElement("text", { class: "caption", y: top + 13 }, layer.name),
    createSvgElement(
      "text",
      { class: "caption", x: PICTURE_WIDTH, y: top + 13, "text-anchor": "end" },
      layer.peers.length > 1 ? formatCount(layer.peers.length, "archive") : "",
    ),
  ]);
  return createSvgElement(
    "svg",
    {
      viewBox: `0 0 ${PICTURE_WIDTH} ${height}`,
      role: "img",
      "aria-label": `Mapping graph of ${formatCount(network.peers.length, "archive")}`,
    },
    ...captionElements,
    dots,
    ...arrows,
    boxes,
  );
}

/** @param {string} peer @param {PeerState} state */
function drawBox(peer, state) {
  const label = state === "unreached" ? `✕ ${peer}` : peer;
  return [
    createSvgElement("rect", {
      x: -BOX_WIDTH / 2,
      y: -BOX_HEIGHT / 2,
      width: BOX_WIDTH,
      height: BOX_HEIGHT,
      rx: 5,
    }),
    createSvgElement(
      "text",
      { y: 4 },
      label.length > MAX_LABEL_LENGTH ? `${label.slice(0, 7)}…${label.slice(-5)}` : label,
    ),
  ];
}

/** The shape repeats what the colour says. @param {PeerState} state */
function drawDot(state) {
  return state === "unreached"
    ? createSvgElement("rect", { x: -4.5, y: -4.5, width: 9, height: 9 })
    : createSvgElement("circle", { r: 3.2 });
}

/** @param {string} name @param {ReturnType<typeof routeArrow>} curve @param {boolean} isSelected */
function drawArrow(name, { start, control, end }, isSelected) {
  const degrees = (Math.atan2(end.y - control.y, end.x - control.x) * 180) / Math.PI;
  return createSvgElement(
    "g",
    { class: isSelected ? "arrow selected" : "arrow" },
    createSvgElement("title", {}, name),
    createSvgElement("path", {
      d: `M${start.x} ${start.y}Q${control.x} ${control.y} ${end.x} ${end.y}`,
    }),
    createSvgElement("polygon", {
      points: "2,0 -7,-4 -7,4",
      transform: `translate(${end.x} ${end.y}) rotate(${degrees})`,
    }),
  );
}
