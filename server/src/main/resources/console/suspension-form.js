/** Suspends one of the mappings on the paths by which a row can have come. */
import {
  createElement,
  createErrorBox,
  createField,
  createForm,
  createNote,
  createSubmitButton,
} from "./dom.js";
import { findRevision } from "./mapping-history.js";

/** @param {import("./api.js").ApiClient} client @param {string[]} mappingNames */
export function createSuspensionForm(client, mappingNames) {
  const selector = createElement("select", {}, ...mappingNames.map((name) => new Option(name)));
  const reasonInput = createElement("input", { required: true, maxLength: 1000 });
  const outcomeArea = createElement("div");

  async function suspendMapping() {
    const name = selector.value;
    const reason = reasonInput.value;
    try {
      const { version } = await client.suspendMapping(name, reason);
      const revisions = await client.listRevisions(name).catch(() => []);
      outcomeArea.replaceChildren(
        createNote(describeSuspension(name, reason, findRevision(revisions, version))),
      );
    } catch (error) {
      outcomeArea.replaceChildren(createErrorBox(error));
    }
  }

  return createElement(
    "details",
    {},
    createElement("summary", {}, "Suspend a mapping on these paths"),
    createForm(
      suspendMapping,
      createField("Wrong mapping", selector),
      createField("Reason", reasonInput),
      createSubmitButton("Suspend"),
      outcomeArea,
    ),
  );
}

/** @param {string} name @param {string} reason as submitted @param {import("./api.js").Revision} [revision] */
function describeSuspension(name, reason, revision) {
  if (revision === undefined) return `${name} is suspended.`;
  const { version, author, suspension_reason } = revision;
  return suspension_reason === reason
    ? `${name} is suspended in version ${version}.`
    : `${name} was already suspended in version ${version} by ${author} (${suspension_reason}). Your reason was not saved.`;
}
