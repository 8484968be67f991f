/** Obtains the token and stores it for this tab, or on request for this browser. */
import { ApiClient, ApiError } from "./api.js";
import {
  createElement,
  createErrorBox,
  createField,
  createForm,
  createNote,
  createSubmitButton,
  createToolbar,
} from "./dom.js";
import { clearTabState } from "./tab-state.js";

/** @typedef {import("./api.js").Status & {client: ApiClient}} Session */

const STORAGE_KEY = `peerquery.token:${location.pathname}`;
const INVALID_TOKEN_MESSAGE = "This archive does not accept that token. Each archive has its own.";

/**
 * Names the browser's current sign-in, in localStorage, and the one that a tab belongs to, in its
 * sessionStorage. A message would miss the tabs that are unloaded or show another site.
 */
const SIGN_IN_ID_KEY = `peerquery.sign-in:${location.pathname}`;

/** Resolves once the peer has accepted a token. @returns {Promise<Session>} */
export async function signIn() {
  clearSignedOutTab();
  const token = sessionStorage.getItem(STORAGE_KEY) ?? localStorage.getItem(STORAGE_KEY);
  if (token === null) return showSignInForm();
  storeSignInId();
  return openSession(token).catch(showSignInForm);
}

/** Signs out all tabs of this console. */
export function signOut() {
  removeToken();
  clearTabState();
  localStorage.removeItem(SIGN_IN_ID_KEY);
  sessionStorage.removeItem(SIGN_IN_ID_KEY);
  location.replace(location.pathname);
}

for (const type of ["storage", "pageshow"]) {
  addEventListener(type, () => clearSignedOutTab() && location.replace(location.pathname));
}

function storeSignInId() {
  const id = localStorage.getItem(SIGN_IN_ID_KEY) ?? String(Date.now());
  localStorage.setItem(SIGN_IN_ID_KEY, id);
  sessionStorage.setItem(SIGN_IN_ID_KEY, id);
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
  if (!/^[ -~]+$/.test(token)) throw new Error(INVALID_TOKEN_MESSAGE);
  const client = new ApiClient(token);
  try {
    return { ...(await client.getStatus()), client };
  } catch (error) {
    throw error instanceof ApiError && error.status === 401
      ? new Error(INVALID_TOKEN_MESSAGE)
      : error;
  }
}

/** @param {unknown} [initialError] @returns {Promise<Session>} */
function showSignInForm(initialError) {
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
