/** State that survives a reload of this browser tab. Signing out removes it. */

const KEY_PREFIX = `peerquery.state:${location.pathname}:`;

/** @param {string} name */
export function readTabState(name) {
  return JSON.parse(sessionStorage.getItem(KEY_PREFIX + name) ?? "null");
}

/** @param {string} name @param {unknown} value */
export function writeTabState(name, value) {
  try {
    sessionStorage.setItem(KEY_PREFIX + name, JSON.stringify(value));
  } catch {
    // Past the storage quota, the page keeps its state in memory only.
  }
}

export function clearTabState() {
  for (const key of Object.keys(sessionStorage)) {
    if (key.startsWith(KEY_PREFIX)) sessionStorage.removeItem(key);
  }
}
