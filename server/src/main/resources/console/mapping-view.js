/** Lists the mappings whose target is this peer, and opens one of them or a draft in the editor. */
import {
  createButton,
  createElement,
  createErrorBox,
  createField,
  createNote,
  createToolbar,
  createWarningBoxes,
} from "./dom.js";
import { createMappingEditor, readUnsavedEdit } from "./mapping-editor.js";

/** @param {import("./sign-in.js").Session} session @returns {import("./links.js").View} */
export function createMappingView(session) {
  const { client } = session;
  /** @type {ReturnType<typeof createMappingEditor> | undefined} */
  let editor;
  let lastRequestId = 0;
  const list = createElement("ul", { className: "mapping-list" });
  const deletedList = createElement("ul", { className: "mapping-list" });
  const deletedArea = createElement(
    "details",
    {},
    createElement("summary", {}, "Deleted mappings"),
    deletedList,
  );
  const sourceSelector = createElement("select");
  const problemArea = createElement("div");
  const errorArea = createElement("div");
  const lateOutcomeArea = createElement("div", { role: "status" });
  const editorArea = createElement(
    "div",
    {},
    createNote("Choose a mapping, or draft one from another archive's tables."),
  );
  addEventListener(
    "beforeunload",
    (event) => {
      if (editor?.hasUnsavedChanges()) event.preventDefault();
    },
    { signal: session.signOutSignal },
  );
  // Restored without a request, so that no failure can lose it.
  const unsavedEdit = readUnsavedEdit();
  if (unsavedEdit !== null) showEditor(unsavedEdit);

  /** @param {unknown} error */
  function showError(error) {
    errorArea.replaceChildren(createErrorBox(error));
  }

  async function refreshList() {
    const [network, status] = await Promise.all([client.getNetwork(), client.getStatus()]);
    const problems = status.mapping_problems ?? [];
    /** @param {import("./api.js").Mapping[]} mappings */
    const createItems = (mappings) =>
      mappings
        .filter((mapping) => mapping.target === session.name)
        .map(({ name }) =>
          createElement(
            "li",
            {},
            createButton(name, () => openEditor(() => loadMapping(name)), "link"),
            ...problems
              .filter((problem) => problem.mapping === name)
              .map(({ state }) => createElement("b", { className: "badge error" }, state)),
          ),
        );
    problemArea.replaceChildren(
      ...createWarningBoxes(
        problems.map(({ mapping, state, detail }) => `${mapping} is ${state} (${detail})`),
      ),
    );
    list.replaceChildren(
      ...createItems([...network.mappings, ...(network.suspended_mappings ?? [])]),
    );
    deletedList.replaceChildren(...createItems(network.deleted_mappings ?? []));
    deletedArea.hidden = !deletedList.hasChildNodes();
    const sources = network.peers
      .map((peer) => peer.name)
      .filter((name) => name !== session.name)
      .sort();
    const selectedSource = sourceSelector.value;
    sourceSelector.replaceChildren(
      ...sources.map((name) => new Option(name, name, false, name === selectedSource)),
    );
  }

  /** @param {string} name */
  async function loadMapping(name) {
    const revisions = await client.listRevisions(name);
    const latest = revisions[revisions.length - 1];
    return { name, sql: latest.sql ?? "", baseVersion: latest.version, isDraft: false, revisions };
  }

  async function loadDraft() {
    if (sourceSelector.value === "") await refreshList();
    const source = sourceSelector.value;
    if (source === "")
      throw new Error("The network has no other archive to map from. Invite one first.");
    const [network, sql] = await Promise.all([
      client.getNetwork(),
      client.draftMapping(source, session.name),
    ]);
    return {
      name: `${source}_to_${session.name}`,
      sql,
      baseVersion: network.version,
      isDraft: true,
    };
  }

  /** @param {import("./mapping-editor.js").MappingDocument} mapping */
  function showEditor(mapping) {
    editor?.closeEditor();
    lateOutcomeArea.replaceChildren();
    editor = createMappingEditor(
      session,
      mapping,
      () => refreshList().then(() => errorArea.replaceChildren(), showError),
      (message) => {
        lateOutcomeArea.append(message);
        // The open editor may show the mapping that the closed one has just changed.
        editor?.refreshHistory();
      },
    );
    editorArea.replaceChildren(editor.element);
    editor.focusText();
  }

  /** @param {() => Promise<import("./mapping-editor.js").MappingDocument>} loadDocument */
  async function openEditor(loadDocument) {
    const requestId = ++lastRequestId;
    errorArea.replaceChildren();
    try {
      const mapping = await loadDocument();
      if (requestId !== lastRequestId || (editor && !editor.confirmDiscard())) return;
      showEditor(mapping);
    } catch (error) {
      showError(error);
    }
  }

  async function openLink() {
    errorArea.replaceChildren();
    await Promise.all([refreshList().catch(showError), editor?.refreshHistory()]);
  }

  const sidebar = createElement(
    "div",
    { className: "card" },
    createElement("h2", {}, `Mappings into ${session.name}`),
    list,
    deletedArea,
    problemArea,
    createToolbar(
      createField("New mapping from", sourceSelector),
      createButton("Draft", () => openEditor(loadDraft)),
    ),
    errorArea,
    lateOutcomeArea,
  );
  return {
    element: createElement("section", { className: "mappings" }, sidebar, editorArea),
    openLink,
  };
}
