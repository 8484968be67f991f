import assert from "node:assert/strict";
import { test } from "node:test";
import { compareCells, formatCell, parseExactJson } from "../../main/resources/console/cells.js";
import { formatCsvCell } from "../../main/resources/console/downloads.js";

test("parsing keeps every digit and leaves strings unchanged", () => {
  const texts = ['1 "2" \\', "\\\\-3", '{"digits":"4"}'];
  assert.deepEqual(parseExactJson(JSON.stringify(texts)), texts);
  assert.deepEqual(
    parseExactJson("[-9223372036854775808,0.10000000000000000001,true]").map(formatCell),
    ["-9223372036854775808", "0.10000000000000000001", "true"],
  );
});

test("sorting separates numbers that round to one double, with null last", () => {
  const ascending = [
    "-9007199254740993",
    "-9007199254740992",
    "-0.10000000000000000001",
    "-0.1",
    "2",
    "2.00000000000000000001",
    "10",
  ];
  for (const direction of /** @type {const} */ ([1, -1])) {
    const expected = direction === 1 ? ascending : ascending.toReversed();
    const cells = [null, ...expected.toReversed().map((digits) => ({ digits }))];
    assert.deepEqual(
      cells.sort((left, right) => compareCells(left, right, direction)).map(formatCell),
      [...expected, ""],
    );
  }
});

test("CSV text is no formula under another list separator", () => {
  assert.deepEqual(["a;=1+1;b", "\t=1", "a\r\n@b", "a; b-c", { digits: "-1" }].map(formatCsvCell), [
    `"a;'=1+1;b"`,
    `"\t'=1"`,
    `"a\r\n'@b"`,
    `"a; b-c"`,
    `"-1"`,
  ]);
});
