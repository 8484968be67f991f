/**
 * The page's state in the URL fragment, which a browser sends to no server. It never holds a token.
 *
 * @typedef {{year?: string, archive?: string, kind?: string, all?: string,
 *   names?: string[], ids?: string[]}} Filters
 * @typedef {Filters & {view: string, search?: string, sql?: string, params?: string[],
 *   version?: number, draft?: string}} Link
 * @typedef {{element: HTMLElement, openLink: (link: Link) => unknown}} View
 */

/** @param {Link} link */
export function formatLink(link) {
  return `${location.origin}${location.pathname}#${formatParameters(link)}`;
}

/** @param {Partial<Link> & {text?: string, query?: string, record?: string}} values */
export function formatParameters({ params = [], names = [], ids = [], ...fields }) {
  const parameters = new URLSearchParams();
  for (const [name, value] of Object.entries(fields)) {
    if (value !== undefined) parameters.set(name, String(value));
  }
  for (const [name, values] of Object.entries({ param: params, name: names, id: ids })) {
    for (const value of values) parameters.append(name, value);
  }
  return parameters;
}

/** @param {URLSearchParams} parameters @returns {Filters} */
export function readFilters(parameters) {
  return {
    year: parameters.get("year") ?? undefined,
    archive: parameters.get("archive") ?? undefined,
    kind: parameters.get("kind") ?? undefined,
    all: parameters.get("all") ?? undefined,
    names: parameters.getAll("name"),
    ids: parameters.getAll("id"),
  };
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
    ...readFilters(fragment),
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
