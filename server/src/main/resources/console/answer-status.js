/** States whether an answer is complete, its version, and what is missing. */
import { getFullName } from "./api.js";
import { createButton, createElement, formatCount } from "./dom.js";

const MAX_NAMED_PEERS_PER_REASON = 8;

/** @type {Record<string, string>} */
const REASON_TEXTS = {
  unreachable: "Could not be contacted",
  timeout: "Did not answer in time",
  overloaded: "Too busy to answer",
  database_error: "Reported a database error",
  layout_changed: "Changed tables that a mapping needs",
  row_limit: "Too many matching rows; narrow the search",
  rewriting_limit: "Mappings too complex to follow to the end",
};

/** @param {string} reason */
export function describeReason(reason) {
  return REASON_TEXTS[reason] ?? reason;
}

/**
 * @param {import("./api.js").Answer} answer
 * @param {(peers: string[]) => void} onSelectPeers @param {() => unknown} onRetry
 */
export function createStatusBanner(answer, onSelectPeers, onRetry) {
  const isComplete = answer.status === "complete";
  const peerCount = formatCount(answer.covered.length + answer.unreached.length, "archive");
  const summary = isComplete
    ? `${peerCount} searched.`
    : `Rows may be missing: ${answer.unreached.length} of ${peerCount} did not answer in full.`;
  const banner = createElement(
    "div",
    { className: `banner ${answer.status}` },
    createElement("strong", {}, isComplete ? "✓ Complete answer" : "⚠ Partial answer"),
    createElement(
      "span",
      { className: "summary" },
      `${formatCount(answer.rows.length, "row")}. ${summary}`,
    ),
    createElement("b", { className: "version" }, `Mappings version ${answer.version}`),
  );
  if (answer.confirmed_at) {
    const time = new Date(answer.confirmed_at).toLocaleString();
    banner.append(
      createElement("b", { className: "limit" }, `Changes after ${time} may be missing.`),
    );
  }
  if (answer.limit_reached) {
    banner.append(
      createElement(
        "b",
        { className: "limit" },
        `The list ends at its LIMIT of ${formatCount(answer.rows.length, "row")}. More rows match.`,
      ),
    );
  }
  if (isComplete) return banner;

  const reasons = new Set(answer.unreached.map((entry) => entry.reason ?? ""));
  const items = [...reasons].map((reason) => {
    const peers = answer.unreached
      .filter((entry) => entry.reason === reason)
      .map((entry) => entry.peer);
    const buttons = peers.map((peer) =>
      createButton(getFullName(answer, peer), () => onSelectPeers([peer]), "link"),
    );
    const item = createElement(
      "li",
      {},
      `${describeReason(reason)}: `,
      ...buttons.splice(0, MAX_NAMED_PEERS_PER_REASON),
    );
    if (buttons.length > 0) {
      item.append(
        createElement(
          "details",
          {},
          createElement("summary", {}, `and ${buttons.length} more`),
          ...buttons,
        ),
      );
    }
    return item;
  });
  banner.append(
    createElement(
      "div",
      { className: "unreached-peers" },
      createElement("ul", {}, ...items),
      createButton("Try again", onRetry),
    ),
  );
  return banner;
}
