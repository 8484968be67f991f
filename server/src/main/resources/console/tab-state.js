/** State that survives a reload of this browser tab. Signing out removes it. */

const KEY_PREFIX = `peerquery.state:${location.pathname}:`;
let isReadOnly = false;

/** @param {string} name */
export function readTabState(name) {
  return JSON.parse(sessionStorage.getItem(KEY_PREFIX + name) ?? "null");
}

/** @param {string} name @param {unknown} value */
export function writeTabState(name, value) {
  if (isReadOnly) return;
  try {
    sessionStorage.setItem(KEY_PREFIX + name, JSON.stringify(value));
  } catch {
    // Past the storage quota, the page keeps its state in memory only.
  }
}

/** Ignores all later writes of this page. */
export function disableTabStateWrites() {
  isReadOnly = true;
}

/** Also removes the URL's fragment if the state holds that URL, and so keeps a newly opened link. */
export function clearTabState() {
  for (const key of Object.keys(sessionStorage)) {
    if (!key.startsWith(KEY_PREFIX)) continue;
    if (sessionStorage.getItem(key) === JSON.stringify(location.href))
      history.replaceState(null, "", location.pathname);
    sessionStorage.removeItem(key);
  }
}
