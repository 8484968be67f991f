/** Obtains the token and stores it for this tab, or on request for this browser. */
import { ApiClient, ApiError } from "./api.js";
import {
  createButton,
  createElement,
  createErrorBox,
  createField,
  createForm,
  createNote,
  createSubmitButton,
  createToolbar,
} from "./dom.js";
import { clearTabState, disableTabStateWrites } from "./tab-state.js";

/** @typedef {import("./api.js").Status & {client: ApiClient, signOutSignal: AbortSignal}} Session */

const STORAGE_KEY = `peerquery.token:${location.pathname}`;

class InvalidTokenError extends Error {
  constructor() {
    super("This archive does not accept that token. Each archive has its own.");
  }
}

/**
 * Names the browser's current sign-in, in localStorage, and the one that a tab belongs to, in its
 * sessionStorage. A message would miss the tabs that are unloaded or show another site.
 */
const SIGN_IN_ID_KEY = `peerquery.sign-in:${location.pathname}`;

const signOutController = new AbortController();

/** This page's sign-in. In the back-forward cache, a page outlives its tab's. @type {string | undefined} */
let pageSignInId;

/** Resolves once the peer has accepted a token. @returns {Promise<Session>} */
export async function signIn() {
  clearSignedOutTab();
  const token = sessionStorage.getItem(STORAGE_KEY) ?? localStorage.getItem(STORAGE_KEY);
  if (token === null) return showSignInForm();
  storeSignInId();
  return openSession(token).catch((error) =>
    error instanceof InvalidTokenError ? showSignInForm(error) : showLoadFailure(error),
  );
}

/** Keeps the token and the unsaved text, and says so. @param {unknown} error @returns {Promise<Session>} */
function showLoadFailure(error) {
  return new Promise((resolve) => {
    const form = createForm(
      () => resolve(signIn()),
      createElement("h1", {}, "You are still signed in"),
      createErrorBox(error),
      createToolbar(createSubmitButton("Try again"), createButton("Sign out", signOut, "link")),
    );
    document.body.replaceChildren(createElement("main", { className: "sign-in" }, form));
  });
}

/** Signs out all tabs of this console. */
export function signOut() {
  removeToken();
  clearTabState();
  localStorage.removeItem(SIGN_IN_ID_KEY);
  sessionStorage.removeItem(SIGN_IN_ID_KEY);
  closeSession();
}

for (const type of ["storage", "pageshow"]) {
  addEventListener(type, () => {
    if (pageSignInId === undefined) {
      // Another tab has stored a token for the browser, so this page's form is outdated.
      if (localStorage.getItem(STORAGE_KEY) !== null) location.reload();
    } else if (pageSignInId !== localStorage.getItem(SIGN_IN_ID_KEY)) {
      clearSignedOutTab();
      closeSession();
    }
  });
}

/** Removes this page's access and content before the reload, which the user can cancel. */
function closeSession() {
  disableTabStateWrites();
  signOutController.abort();
  const anchor = createElement("a", { href: location.pathname }, "Sign in");
  document.body.replaceChildren(
    createElement("main", {}, createNote("You have signed out. ", anchor)),
  );
  location.replace(location.pathname);
}

function storeSignInId() {
  pageSignInId = localStorage.getItem(SIGN_IN_ID_KEY) ?? String(Date.now());
  localStorage.setItem(SIGN_IN_ID_KEY, pageSignInId);
  sessionStorage.setItem(SIGN_IN_ID_KEY, pageSignInId);
}

/** Removes this tab's token if another tab has signed out, and returns whether it did. */
function clearSignedOutTab() {
  const id = sessionStorage.getItem(SIGN_IN_ID_KEY);
  if (id === null || id === localStorage.getItem(SIGN_IN_ID_KEY)) return false;
  sessionStorage.removeItem(STORAGE_KEY);
  sessionStorage.removeItem(SIGN_IN_ID_KEY);
  clearTabState();
  return true;
}

function removeToken() {
  sessionStorage.removeItem(STORAGE_KEY);
  localStorage.removeItem(STORAGE_KEY);
}

/** @param {string} token */
async function openSession(token) {
  // fetch rejects some other characters in a header, which would look like a network failure.
  if (!/^[ -~]+$/.test(token)) throw new InvalidTokenError();
  const signOutSignal = signOutController.signal;
  const client = new ApiClient(token, signOutSignal);
  try {
    return { ...(await client.getStatus()), client, signOutSignal };
  } catch (error) {
    throw error instanceof ApiError && error.status === 401 ? new InvalidTokenError() : error;
  }
}

/**
 * Removes the token and the state of the tab's last user first, since the form looks signed out.
 * @param {unknown} [initialError] @returns {Promise<Session>}
 */
function showSignInForm(initialError) {
  removeToken();
  clearTabState();
  sessionStorage.removeItem(SIGN_IN_ID_KEY);
  pageSignInId = undefined;
  const tokenInput = createElement("input", {
    type: "password",
    required: true,
    autocomplete: "current-password",
  });
  const rememberInput = createElement("input", { type: "checkbox" });
  const errorArea = createElement("div", {}, initialError ? createErrorBox(initialError) : "");
  return new Promise((resolve) => {
    async function submitToken() {
      const token = tokenInput.value.trim();
      try {
        const session = await openSession(token);
        removeToken();
        (rememberInput.checked ? localStorage : sessionStorage).setItem(STORAGE_KEY, token);
        storeSignInId();
        resolve(session);
      } catch (error) {
        errorArea.replaceChildren(createErrorBox(error));
      }
    }
    const form = createForm(
      submitToken,
      createElement("h1", {}, "Search the archives"),
      createNote(
        "Paste the token that this archive gave you. Its administrator finds it in the file query.token.",
      ),
      createField("Access token", tokenInput),
      createToolbar(
        createSubmitButton("Sign in"),
        createElement("label", {}, rememberInput, " Stay signed in on this computer"),
      ),
      errorArea,
    );
    document.body.replaceChildren(createElement("main", { className: "sign-in" }, form));
    tokenInput.focus();
  });
}
