# The caveats of the manual of 0.2.0

A model listed 51 sentences of that manual that qualify a promise, W1 to W51. Each was read again against today's manual, to find those that admit a wrong result, loss, leak or hang.

| Verdict | Caveats |
| --- | --- |
| A bug, fixed, and the caveat is rewritten or gone | W10 (two old disks), W42 (a removed table under `refresh: manual`, and code rows in earlier versions), W9 (a sole voter's old disk, once a member that has seen more asks) |
| A bug, fixed in part; the rest is in the README's known issues | W1 and W2 (late responses), W12 (reverted voters), W14 (copies), W18 (healthy peers as `timeout`), W32 (SQLite logs), W45 (revoked tokens in a backup), W49 (headers of text files) |
| A bug, open, in the README's known issues | W4 and W5 (cycles that do not close), W31 (wide rows), W33 ([a `references` entry whose parent has no index](bugs/spellings-without-an-index.md)), W39 (finite cycles) |
| The contract's definition of an answer | W23, W24, W25, W26, W27, W30, W35, W50 |
| The stated trust between members, or a choice of the operator | W8, W11, W34, W40, W41, W43, W44, W46, and W45's peer that is cut off: an expelled member with unmodified software confirms no version, so it runs no query |
| An answer follows the mapping as written, and no sample can prove that right | W6, W7 |
| A truthful refusal or `partial`, which is the price of safety or needs speed work | W3, W13, W15, W16, W17, W19, W36, W37, W47 |
| A limit of a format, a notice or a probe, with no wrong row | W28, W29, W38, W48, W51 |
| A limit of the evidence | W20, W21, W22. `ChasedRingTest` now checks chased answers against stored rows. |

W13 became stricter: without witnesses a start needs all five voters. [That entry](start-without-witnesses.md) has the reason.
