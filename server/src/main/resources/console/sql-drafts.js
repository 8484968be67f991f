/** Keeps SQL that was typed but not run, under the URL at which it was typed. */
import { createButton, createElement, createNote } from "./dom.js";
import { formatLink } from "./links.js";
import { readTabState, writeTabState } from "./tab-state.js";

/** @typedef {{sql: string, params: string[]}} Draft */

const STATE_NAME = "sql-drafts";
const MAX_EXCERPT_LENGTH = 80;

export function createDraftList() {
  /** @type {Map<string, Draft>} */
  const draftsByUrl = new Map(readTabState(STATE_NAME));
  const element = createElement("div");

  /** @param {string} url @param {Draft | undefined} draft undefined removes the entry */
  function setDraft(url, draft) {
    if (draft?.sql.trim()) draftsByUrl.set(url, draft);
    else draftsByUrl.delete(url);
    writeTabState(STATE_NAME, [...draftsByUrl]);
  }

  /** Gives the draft of `url` a URL of its own, so that typing at `url` keeps it. @param {string} url */
  function moveDraft(url) {
    /** @param {number} number */
    const formatDraftUrl = (number) => formatLink({ view: "sql", draft: String(number) });
    let draftNumber = 1;
    while (draftsByUrl.has(formatDraftUrl(draftNumber))) draftNumber++;
    setDraft(formatDraftUrl(draftNumber), draftsByUrl.get(url));
    setDraft(url, undefined);
  }

  /** Links to each draft but the one in the editor. @param {string} currentUrl */
  function showOtherDrafts(currentUrl) {
    element.replaceChildren();
    for (const [url, { sql }] of draftsByUrl) {
      if (url === currentUrl) continue;
      const excerpt =
        sql.slice(0, MAX_EXCERPT_LENGTH) + (sql.length > MAX_EXCERPT_LENGTH ? "…" : "");
      const discardDraft = () => {
        setDraft(url, undefined);
        showOtherDrafts(currentUrl);
      };
      element.append(
        createNote(
          "Typed earlier and not run: ",
          createElement("a", { href: url }, excerpt),
          " · ",
          createButton("Discard", discardDraft, "link"),
        ),
      );
    }
  }

  return {
    element,
    setDraft,
    moveDraft,
    showOtherDrafts,
    getDraft: draftsByUrl.get.bind(draftsByUrl),
  };
}
