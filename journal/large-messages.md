# Large messages between peers

## Problem

A connection wrote whole messages in order. Over 10 Mbit/s, one answer of 50,000 rows made the small queries of the same asker wait 3.6 s.
Nothing was compressed.

## Options

| Option | Finding |
| --- | --- |
| A second connection for large messages | Not built. It costs a TLS handshake and a slow start just when a large message is due. |
| Fragments of all messages in turn, as in HTTP/2 | Not built. The receiver would hold any number of unfinished payloads, and its budget admits one for each connection. |
| **Fragments, which only a much smaller message may interrupt** | Chosen. The unfinished payloads form a stack, whose sum is about 4/3 of the first at most. The budget still admits only that one. |
| A deflate stream for each connection | Not built. Its state is about 300 kB, and a relay has hundreds of connections. |
| **Each fragment deflated by itself, at level 1** | Chosen. One state serves an event loop, and no step blocks it for more than 32 KiB of work. |

Interleaving alone cannot pass what the kernel already holds, so `TCP_NOTSENT_LOWAT` limits that to one fragment. It was not measured alone.

## Numbers

Two transports in one process, with a proxy that passes 10 Mbit/s. One reply has 4.5 MB of generated JSON rows, and a request for 3 kB starts every 50 ms. Two runs each.

| Build | Large reply | Bytes received | Small replies: median, slowest |
| --- | --- | --- | --- |
| Before | 3.6 s | 4.6 MB | 1,840; 3,530 ms |
| Interleaved | 3.8 s | 4.8 MB | 88; 136 ms |
| Interleaved and compressed | 1.0 s | 1.4 MB | 70; 89 ms |

The proxy's own buffer accounts for part of the remaining wait. The second row is slower because the small replies now share the link.

| CPU of both event loops on loopback | 20 kB | 4.5 MB |
| --- | --- | --- |
| Before | 0.05 to 0.07 ms | 5.0 ms |
| Interleaved | 0.07 ms | 6.2 ms |
| Interleaved and compressed | 0.19 to 0.26 ms | 55 ms |

Compression costs 11 ms for each MB, which equals the time that it saves at about 500 Mbit/s. It is therefore off on loopback. On a faster local network it
costs CPU for nothing; a link's speed is not known in advance.

## What is left

The results from one relay to one coordinator are one ordered stream. On a slow link between those two, a large answer still delays the others.
