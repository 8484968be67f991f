/**
 * The page's state in the URL fragment, which a browser sends to no server. It never holds a token.
 *
 * @typedef {{view: string, search?: string, sql?: string, params?: string[], version?: number,
 *   year?: string, archive?: string, draft?: string}} Link
 * @typedef {{element: HTMLElement, openLink: (link: Link) => unknown}} View
 */

/** @param {Link} link */
export function formatLink({ params = [], ...fields }) {
  const fragment = new URLSearchParams();
  for (const [name, value] of Object.entries(fields)) {
    if (value !== undefined) fragment.set(name, String(value));
  }
  for (const value of params) fragment.append("param", value);
  return `${location.origin}${location.pathname}#${fragment}`;
}

/** @returns {Link} */
export function readCurrentLink() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  const version = fragment.get("version");
  // Ignoring a malformed version would silently answer from another graph.
  if (version !== null && !/^\d{1,15}$/.test(version)) {
    throw new Error(
      `The link's version is "${version}"; expected an integer. Copy the whole link again.`,
    );
  }
  return {
    view: fragment.get("view") ?? "",
    search: fragment.get("search") ?? undefined,
    sql: fragment.get("sql") ?? undefined,
    params: fragment.getAll("param"),
    year: fragment.get("year") ?? undefined,
    archive: fragment.get("archive") ?? undefined,
    draft: fragment.get("draft") ?? undefined,
    version: version === null ? undefined : Number(version),
  };
}

/** Adds a history entry, with a `linkpush` event instead of `hashchange`. @param {Link} link */
export function pushLink(link) {
  const url = formatLink(link);
  if (url !== location.href) history.pushState(null, "", url);
  dispatchEvent(new Event("linkpush"));
}
