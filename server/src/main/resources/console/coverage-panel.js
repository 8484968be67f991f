/** Shows which peers an answer covers, and the paths from the selected peers. */

import { describeReason } from "./answer-status.js";
import { getFullName, listPathMappings } from "./api.js";
import { createElement, createErrorBox, createNote, formatCount } from "./dom.js";
import { drawGraph } from "./graph-picture.js";
import { createSuspensionForm } from "./suspension-form.js";

/** @import { Answer, Exclusion, Mapping, Network, TracedPath } from "./api.js" @import { PeerState } from "./graph-picture.js" */

const MAX_SHOWN_PEERS = 4;
const MAX_SHOWN_PATHS_PER_PEER = 3;

/** @type {Record<PeerState, string>} */
const STATE_LABELS = { covered: "answered", unreached: "unreached", excluded: "excluded" };

/** @type {Record<string, string>} */
const EXCLUSION_TEXTS = {
  no_path: "no mapping leads here",
  unmapped: "a mapping does not fill a needed table or column",
  filtered: "a mapping admits no matching row",
};

/** @param {import("./sign-in.js").Session} session @param {Answer} answer */
export function createCoveragePanel(session, answer) {
  const coverageByPeer = new Map(
    [...answer.covered, ...answer.unreached].map((entry) => [entry.peer, entry]),
  );
  const exclusions = answer.excluded ?? [];
  const picture = createElement("div");
  const description = createElement("div", { className: "paths", ariaLive: "polite" });
  const element = createElement(
    "aside",
    { className: "card" },
    createElement("h2", {}, "Where the rows come from"),
  );
  /** @type {Network | undefined} */
  let network;
  /** @type {string[]} */
  let selectedPeers = [];
  /** Replaces the paths by which the selected peers were asked. @type {TracedPath[] | undefined} */
  let tracedPaths;

  /** @param {string} peer @returns {PeerState} */
  function getPeerState(peer) {
    const coverage = coverageByPeer.get(peer);
    if (coverage === undefined) return "excluded";
    return coverage.reason === undefined ? "covered" : "unreached";
  }

  /** @param {string[]} peers */
  function selectPeers(peers) {
    selectedPeers = peers;
    tracedPaths = undefined;
    showSelection();
    description.scrollIntoView({ block: "nearest" });
  }

  /** @param {TracedPath[]} paths */
  function selectPaths(paths) {
    selectedPeers = [...new Set(paths.map((path) => path.peer))];
    tracedPaths = paths;
    showSelection();
  }

  /** Returns the mapping names of each path. @param {string} peer */
  function listPaths(peer) {
    return tracedPaths
      ? tracedPaths.filter((path) => path.peer === peer).map((path) => path.mappings)
      : (coverageByPeer.get(peer)?.paths ?? []).map((path) =>
          listPathMappings(answer.path_tree, path),
        );
  }

  function showSelection() {
    if (network === undefined) return;
    const mappingsByName = new Map(network.mappings.map((mapping) => [mapping.name, mapping]));
    const shownPeers = selectedPeers.slice(0, MAX_SHOWN_PEERS);
    const pathsByPeer = shownPeers.map((peer) =>
      listPaths(peer)
        .slice(0, MAX_SHOWN_PATHS_PER_PEER)
        .map((path) => path.flatMap((name) => mappingsByName.get(name) ?? [])),
    );
    const selection = { peers: shownPeers, mappings: pathsByPeer.flat(2) };
    picture.replaceChildren(
      drawGraph(network, session.name, getPeerState, selection, (peer) => selectPeers([peer])),
    );
    description.replaceChildren(
      ...shownPeers.flatMap((peer, index) => describePeer(peer, pathsByPeer[index])),
    );
    if (session.access === "admin" && selection.mappings.length > 0 && !tracedPaths) {
      // The form covers all paths, also those that are not shown.
      description.append(
        createSuspensionForm(session.client, [...new Set(selectedPeers.flatMap(listPaths).flat())]),
      );
    }
    if (selectedPeers.length === 0)
      description.append(createNote("Choose a row's source to see its path."));
    if (selectedPeers.length > shownPeers.length) {
      description.append(
        createNote(`Also from: ${selectedPeers.slice(MAX_SHOWN_PEERS).join(", ")}`),
      );
    }
  }

  /** @param {string} peer @param {Mapping[][]} paths */
  function describePeer(peer, paths) {
    const coverage = coverageByPeer.get(peer);
    const exclusion = exclusions.find((group) => group.peers.includes(peer));
    if (exclusion) return describeExclusion(peer, exclusion, network);
    const state = coverage?.reason
      ? describeReason(coverage.reason).toLowerCase()
      : STATE_LABELS[getPeerState(peer)];
    const omittedCount = listPaths(peer).length - paths.length;
    return [
      createElement("p", {}, createElement("b", {}, getFullName(answer, peer)), `: ${state}`),
      ...paths.map((path) =>
        createElement(
          "p",
          {
            className: "path",
            title: path
              .map((mapping) => mapping.name)
              .reverse()
              .join(", "),
          },
          path.length === 0
            ? "This archive's own records"
            : [...path.map((mapping) => mapping.source).reverse(), session.name].join(" → "),
        ),
      ),
      ...(omittedCount > 0 ? [createNote(`and ${formatCount(omittedCount, "other path")}`)] : []),
    ];
  }

  /** @param {Network} loadedNetwork */
  function showNetwork(loadedNetwork) {
    const names = loadedNetwork.peers.map((peer) => peer.name);
    // Paths still lead through the links that departed members have left.
    const peers = [...loadedNetwork.peers, ...(loadedNetwork.departed_peers ?? [])];
    network = { ...loadedNetwork, peers };
    const legend = Object.entries(STATE_LABELS).flatMap(([state, label]) => {
      const count = names.filter((name) => getPeerState(name) === state).length;
      return count === 0 ? [] : createElement("li", { className: state }, `${count} ${label}`);
    });
    // The list gives the keyboard what a click on the picture gives the mouse.
    const finder = createElement(
      "select",
      {
        ariaLabel: "Find an archive",
        onchange: () => selectPeers(finder.value ? [finder.value] : []),
      },
      new Option("Find an archive…", ""),
      ...names.toSorted().map((name) => new Option(name)),
    );
    element.append(
      createElement("ul", { className: "legend" }, ...legend),
      description,
      picture,
      finder,
      ...(exclusions.length > 0 ? [createExclusionList(exclusions, network)] : []),
    );
    showSelection();
  }

  session.client
    .getNetwork(answer.version)
    .then(showNetwork, (error) => element.append(createErrorBox(error)));
  return { element, selectPeers, selectPaths };
}

/** @param {string} peerNames @param {Exclusion} exclusion @param {Network | undefined} network */
function describeExclusion(peerNames, { reason, mapping, detail, peers }, network) {
  // Each of these would connect a peer without a path to one that has a path.
  const suspendedNames = (network?.suspended_mappings ?? [])
    .filter(
      ({ source, target }) =>
        reason === "no_path" && peers.includes(source) && !peers.includes(target),
    )
    .map(({ name }) => name);
  return [
    createElement(
      "p",
      {},
      createElement("b", {}, peerNames),
      suspendedNames.length > 0
        ? `: no active mapping leads here. Suspended: ${suspendedNames.join(", ")}`
        : `: ${EXCLUSION_TEXTS[reason] ?? reason}`,
    ),
    ...(mapping === null ? [] : [createNote(`${mapping}: ${detail}`)]),
  ];
}

/** @param {Exclusion[]} exclusions @param {Network} network */
function createExclusionList(exclusions, network) {
  return createElement(
    "details",
    { className: "paths" },
    createElement("summary", {}, "Why archives are excluded"),
    ...exclusions.flatMap((group) => describeExclusion(group.peers.join(", "), group, network)),
  );
}
