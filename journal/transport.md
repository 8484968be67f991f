# The cost of a message, and the trust model

## Problem

800 peers that each get 40 messages a second handle 32,000 messages a second. The budget is 10 cores for everything, so
the CPU cost of one message at an ordinary peer (C1 only) matters more than that of a subquery.

## Method

A throwaway harness: 100 processes on a shared 32-core AMD EPYC virtual machine, 3 relays, 400 queries/s, a fixed 25 ms
interval (10 subqueries a message), and an evaluator that does no work. Other jobs loaded the machine, so the variants
ran at the same time, about 12 peers each, in one run of 15 s after 40 s of warm-up. It was not repeated.

| Variant | CPU per message | PSS |
| --- | --- | --- |
| Netty's `SslHandler`, allocator and outbound queue | 411 µs | 52 MiB |
| **`SSLEngine` on shared buffers, written straight to the socket** | **286 µs** | 50 MiB |
| The same, with a handoff to an evaluator thread and back | 422 µs | 50 MiB |
| The same as the bold row, with transparent huge pages | 260 µs | 53 MiB |
| ... with deeper C1 inlining | 272 µs | 59 MiB |
| ... with C2 only | 266 µs, and 3 s more CPU in the first minute | 63 MiB |
| ... with earlier on-stack replacement, or denser code | 288 µs, 283 µs | 50 MiB |

In a separate run, Netty's pooled allocator cost the same as its adaptive one (434 µs against 421 µs).

## What the profile showed

We expected syscalls and encryption to dominate. A message took three syscalls, the kernel 20% and BoringSSL 4%. The
rest was flat: no Java method reached 1%, and `ArrayList.isEmpty` cost as much as `malloc`. We infer that a peer
wakes with cold caches and pays for each distinct piece of code that it touches; the machine offers no hardware counters
to confirm that. It fits the small gain from C2, and the 30% gain from removing layers.

`TlsChannelHandler` is the result. After it, the kernel (26%) and BoringSSL (6%) put the floor near 90 µs.

Encrypting a whole message at once blocked the event loop. A peer that sent 20 MiB on a saturated machine was taken for
silent. The handler now encrypts only what the socket takes, at most 1 MiB a turn.

Netty's in-memory channel does not register with an epoll event loop, so a peer reaches itself over TCP like any other.

## Direct calls after the handshake

Once relays [predicted most results](predicted-results.md), the usual message was a check of a few bytes. In its profile
each distinct Java method still cost about 1 µs, and Netty's channel, buffers and `SSLEngine` with `java.nio` made a third.

The load for these figures was one repeated query, so that 200 peers on 8 cores answered only checks, every 30 ms. The
variants ran side by side on 19 peers each, once.

| Variant | Event loop's CPU per message | PSS |
| --- | --- | --- |
| `SSLEngine` on Netty's channel (another run, which includes about 10% for HTTP) | 219 µs | 49 MiB |
| **`DirectTlsSocket`: an epoll handle, and BoringSSL on raw addresses** | 145 µs | 49 MiB |
| ... with deeper C1 inlining | 137 µs | 59 MiB |
| ... with huge pages for `malloc` | 143 µs | 51 MiB |
| ... without compiling at start, which we hoped would pack the hot methods | 140 µs | 48 MiB |
| ... without Netty's buffer checks | 143 µs | 49 MiB |

The side-by-side group with the old path was void, because a busy asker fell into it.

Two JVM options followed. The event loop's `run` method never returns, and stayed in the interpreter: a lower back-edge
threshold took the interpreter from 6.3% of the samples to 0.5%. The monitor deflation thread woke four times a second, for
0.2 ms in all, and is now off. Lower invocation thresholds, meant for the rarer code of subqueries with rows, showed no
difference beyond the noise.

A check now costs about 135 µs: 38% kernel, 18% BoringSSL and libc, 14% Netty's event loop. A thread of its own for the
relay's connection would save the last share, but every handler of that connection would need a lock, and a pong would
no longer prove that the event loop runs. It was not built. Relays, whose code is compiled by C2, gained nothing
measurable from the direct calls.

## Trust

| Option | Verdict |
| --- | --- |
| A network-wide certificate authority | Every inviter needs its key, and a departure needs a revocation list. Not built. |
| **Self-signed keys that the registry pins** | The member directory is the revocation list, and there is no shared secret. |

Generating 1,000 identities and syncing each to disk took 7.8 s on one thread.
