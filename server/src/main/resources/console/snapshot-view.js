/** Lists the age and the copies of each member's snapshot, this peer's first. */
import { formatAge } from "./age.js";
import { createElement, createNote, createTable, formatCount } from "./dom.js";
import { createReportView } from "./report-view.js";

/** @param {import("./sign-in.js").Session} session @returns {import("./links.js").View} */
export function createSnapshotView(session) {
  return createReportView(async () => {
    const snapshots = await session.client.listSnapshots();
    snapshots.sort((a, b) => Number(b.peer === session.name) - Number(a.peer === session.name));
    if (snapshots.length === 0)
      return [
        createNote("No archive publishes snapshots. Each query reads the archives' databases."),
      ];
    return [
      createNote(
        "Queries read these archives as of their last publish, from any copy that is running. Other archives are read live.",
      ),
      createTable(["Archive", "Published", "Size", "Copies", "Notes"], snapshots.map(createRow)),
    ];
  });
}

/** @param {import("./api.js").Snapshot} snapshot */
function createRow(snapshot) {
  const age = formatAge(snapshot.age_seconds);
  const time = snapshot.published_at;
  return [
    snapshot.peer,
    createElement("time", { dateTime: time, title: new Date(time).toLocaleString() }, age),
    `${(snapshot.byte_count / 1e6).toLocaleString("en", { maximumSignificantDigits: 3 })} MB`,
    [snapshot.peer, ...snapshot.mirrors].join(", "),
    [
      snapshot.pending_mirrors.length > 0 &&
        `no copy yet at ${snapshot.pending_mirrors.join(", ")}`,
      snapshot.missing_mirror_count > 0 &&
        `${formatCount(snapshot.missing_mirror_count, "mirror")} to be found`,
      snapshot.suspended && "suspended until its next publish",
    ]
      .filter(Boolean)
      .join("; "),
  ];
}
