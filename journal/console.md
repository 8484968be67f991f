# The web console

## Problem

A historian needs answers without SQL, from any peer, in a network of up to 800. The page shows text from other
members' databases while it holds a token, and it must cost a peer nothing until someone opens it.

## Options

The rejected options were judged by design, not measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Page code | ES modules with JSDoc types, read from the jar for each request | A framework with a bundler would make Node.js a requirement of the build, not only of the tests. |
| Markup | One element builder, and Trusted Types with no policy | Escaping in templates fails open when one call is forgotten. |
| Sign-in | A form; the token travels in a header | A token in the demo's link stays in the browser's history and in captured output. A cookie is sent to every port of a host, so to other peers. |
| Exact numbers | One regular expression wraps each number's digits before `JSON.parse` | The reviver's access to the source text is missing in older browsers, which would round silently. |
| CSV | Written in the page, and compared with the command line's in a test | An endpoint would run the query again, so the file could differ from the table, even in its status. |
| Picture | Layers by distance; dots, with names and arrows only on the selected paths | A force-directed drawing of 3,200 arrows hides the one path that matters, and has no room for names. |

## Measurements

`npm test` prints these for a mock answer of 100,000 rows from 800 peers. They are three runs in headless Chromium 156
on 4 cores of a loaded machine, and include the test driver's overhead.

| Step | Time |
| --- | --- |
| Show the answer | 378 to 459 ms |
| Show a path | 76 to 119 ms |
| Sort by a number | 91 to 118 ms |
| Sort by text | 376 to 409 ms |
| Download CSV | 303 to 439 ms |

## Mistakes

- Arrows first bent by a fixed rule. In the demo, `bonn` to `marbach` then passed behind `weimar` and looked like two
  mappings that do not exist. Only a screenshot showed it. Each arrow now takes the curve that crosses the fewest boxes.
- The formula rule first looked only at the start of a cell. A spreadsheet whose list separator is a semicolon can split
  `a;=1+1` into two cells, so the rule now applies after each possible separator.
- A saved search first showed the peer's error unchanged, as "line 1: parameter 2". It now names the field.
- Signing out first cleared only the storage, so other tabs kept the token in memory. A `BroadcastChannel` reached the
  open tabs, but cannot reach one that shows another page and keeps its `sessionStorage`. Each tab now compares the id of
  its sign-in with the one in `localStorage`.
- `fetch` has no timeout, and that of Java's `HttpRequest` ends with the response's head, so both clients hung on a
  stalled body. One timeout for the whole exchange would abort a large answer on a slow link, so theirs restarts with
  each chunk.
