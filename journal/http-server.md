# The HTTP server

## Problem

Every peer serves HTTP, and most of 800 peers are asked rarely. The server must cost almost nothing when idle, must
cancel a query when its client disconnects, and must bound its memory under bad input.

## Options

These were judged by design, not measured.

| Option | Verdict |
| --- | --- |
| The JDK's `com.sun.net.httpserver` | It adds threads and a second TLS stack, and a handler learns of a disconnect only when it writes. |
| A web framework | Every loaded class costs each peer about 3.4 KB of private memory (16.7 MiB for 4,900; see [peer-jvm.md](peer-jvm.md)). |
| Netty's codec with `HttpObjectAggregator` | It buffers a body before the token is checked, and its 413 lacks the API's error shape. |
| Netty's codec with one handler of our own (chosen) | It could run on the transport's event loop, so that a forwarded query crosses no thread. It later got [its own](admission.md), and [four for HTTPS](deadlines.md#new-connections-on-a-saturated-core). |

## Consequences

- A request is authorized from its headers. A refused body is read and discarded, because closing a socket with unread
  bytes resets it and the client may never see the 401 or 413.
- The endpoints that every peer serves stream their JSON, so an ordinary peer does not load the object mapper.
- `/ready` does not ask the voters on each call. Otherwise a monitor would make each peer hold connections to all of
  them, and an outage of the voters would mark peers unready that still answer subqueries and versioned queries.
