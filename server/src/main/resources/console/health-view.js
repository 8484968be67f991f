/** Shows the network's warnings, its live role holders, and each member, those that are down first. */
import { formatAge } from "./age.js";
import { createNote, createTable, createWarningBoxes } from "./dom.js";
import { createReportView } from "./report-view.js";

/**
 * @typedef {object} MemberStatus
 * @property {string} name
 * @property {"up" | "down" | "unknown"} state
 * @property {string} voter_state
 * @property {number | null} last_contact_seconds
 * @property {string} release
 * @property {string} contact
 * @property {string[]} roles
 * @property {string[]} unapproved_roles
 * @property {{mapping: string, state: string, detail: string}[]} mapping_problems
 *
 * @typedef {object} NetworkStatus
 * @property {string[]} warnings
 * @property {{role: string, holders: number, live: number}[]} roles
 * @property {MemberStatus[]} members
 */

const UNKNOWN_MAPPINGS_WARNING =
  "no voter answered. Other members' mappings may be broken or suspended.";

const MEMBER_HEADINGS = [
  "Member",
  "State",
  "Last contact",
  "Roles",
  "Awaits approval as",
  "Release",
  "Contact",
];

/** @param {import("./sign-in.js").Session} session @returns {import("./links.js").View} */
export function createHealthView(session) {
  const { client } = session;
  return createReportView(async () =>
    createReport(...(await Promise.all([client.getNetworkStatus(), client.getStatus()]))),
  );
}

/** @param {NetworkStatus} network @param {import("./api.js").Status} ownStatus needs no voter */
function createReport({ warnings, roles, members }, ownStatus) {
  members.sort((a, b) => Number(a.state === "up") - Number(b.state === "up"));
  const counts = roles.map(({ role, live, holders }) => `${live} of ${holders} ${role}s`);
  const isKnown = members.every((member) => member.state !== "unknown");
  const problems = (isKnown ? members : [ownStatus]).flatMap(({ name, mapping_problems = [] }) =>
    mapping_problems.map(({ mapping, state, detail }) => [mapping, name, state, detail]),
  );
  return [
    ...createWarningBoxes(isKnown ? warnings : [...warnings, UNKNOWN_MAPPINGS_WARNING]),
    createNote(`Live: ${counts.join(", ")}.`),
    problems.length > 0
      ? createTable(["Mapping", "Owner", "State", "Cause"], problems)
      : createNote(
          `No mapping${isKnown ? "" : ` into ${ownStatus.name}`} is known to be broken or suspended.`,
        ),
    createTable(MEMBER_HEADINGS, members.map(createRow)),
  ];
}

/** @param {MemberStatus} member */
function createRow(member) {
  return [
    member.name,
    member.voter_state === "none" ? member.state : `${member.state}, ${member.voter_state}`,
    member.last_contact_seconds === null ? "unknown" : formatAge(member.last_contact_seconds),
    member.roles.join(", "),
    member.unapproved_roles.join(", "),
    member.release,
    member.contact,
  ];
}
