# Records and filters that outlast a commit

## Problem

A commit ended a live member's summary, its filters and its cached records at every coordinator. With one commit a minute at each member, the cache could not fill.
