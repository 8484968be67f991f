/** Suspends one of the mappings on the paths by which a row can have come. */
import {
  createElement,
  createErrorBox,
  createField,
  createForm,
  createNote,
  createSubmitButton,
} from "./dom.js";

/** @param {import("./api.js").ApiClient} client @param {string[]} mappingNames */
export function createSuspensionForm(client, mappingNames) {
  const selector = createElement("select", {}, ...mappingNames.map((name) => new Option(name)));
  const reasonInput = createElement("input", { required: true, maxLength: 1000 });
  const outcomeArea = createElement("div");

  async function suspendMapping() {
    const name = selector.value;
    try {
      const { version } = await client.suspendMapping(name, reasonInput.value);
      outcomeArea.replaceChildren(createNote(`${name} is suspended in version ${version}.`));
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
