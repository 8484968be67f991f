/** Opens a CSV file in LibreOffice Calc. */
import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import { promisify } from "node:util";

/** Returns the sheet as flat OpenDocument XML. @param {string} csv @param {string} separator */
export async function importCsv(csv, separator) {
  const directory = await mkdtemp(path.join(tmpdir(), "peerquery-spreadsheet-"));
  try {
    await writeFile(path.join(directory, "answer.csv"), csv);
    // The filter's options are the separator, the quote (34) and UTF-8 (76).
    const options = [
      `-env:UserInstallation=file://${directory}/profile`,
      `--infilter=CSV:${separator.charCodeAt(0)},34,76`,
    ];
    await promisify(execFile)(
      "soffice",
      [...options, "--headless", "--convert-to", "fods", "answer.csv"],
      { cwd: directory },
    );
    return await readFile(path.join(directory, "answer.fods"), "utf8");
  } finally {
    await rm(directory, { recursive: true });
  }
}
