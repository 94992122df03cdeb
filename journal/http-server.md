# The HTTP server

Problem: the server of 0.2.0 (commit 26346e0) had one thread for each of at most 2,048 connections, and allocated each body
as soon as its header arrived. 2,100 stalled connections blocked `/healthz` for 29 s, and 100 stalled uploads took
1,644 MiB under a limit of 256. It also used `httplib::detail`.

| Option | Result |
|---|---|
| httplib's public server | Not built. It has a thread for each connection, and reads the bodies of refused requests ([transport.md](transport.md)) |
| llhttp on asio | Not built: conda-forge has no package |
| All of Boost.Beast | Not built. It needs Boost's asio beside the standalone one that the transport uses |
| Beast's header parser on standalone asio (chosen) | Header-only, and shares the transport's socket code |

Handlers still block, so each running one has a thread. No thread waits for a client.

An event loop alone does not bound memory: 2,100 connections that stalled after a TLS ClientHello took 107 KiB each, where
the first guess was 64. So the connection count follows `--memory-limit`, and a new connection replaces the one that has
waited longest for its client. One that has waited under 100 ms stays, or a burst of valid clients would evict each other.
Directly after those 2,100 connections, `/healthz` took 1.0 s, behind their handshakes, and then 1 ms.

A body's memory is reserved whole before it is read. Reserving as bytes arrive could deadlock uploads that each hold a part.
The price is that a stalled upload holds memory that it does not use, so it is closed after 2 s if another needs it.
100 stalled uploads of 16 MiB peak at 75 MiB.
