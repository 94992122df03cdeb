# Peer transport and TLS

## Problem

A worker of the full nightly job sends about 2 GB, in frames of 50 KB to 2 MB, on 2 cores that also count rows. Off
loopback all of it is encrypted. Recovery needs one property from the transport: a frame arrives, or its sender is told.

## Batching TLS records

`asio::ssl::stream` has a 17 KiB buffer, so it makes a system call for each record. `ByteStream` instead connects
OpenSSL to a `StreamBuffer` through a custom BIO, and transfers the whole buffer in one call. We did not build the
`asio::ssl::stream` variant: the 17 KiB row is our own code with that buffer size.

`net_benchmark` on loopback, pinned to 2 cores of a busy 32-core machine. The figures are core-seconds a GB for sender,
receiver and kernel together, including the allocation of each frame: median (range) of three alternating runs.

| Buffer | 50 KB frames | 300 KB | 2 MB |
|---|---|---|---|
| TLS, 17 KiB | 2.69 (2.68-3.22) | 2.48 (2.42-2.62) | 2.48 (2.14-2.54) |
| TLS, 64 KiB | 1.92 (1.85-1.95) | 2.09 (1.87-2.38) | 2.09 (1.43-2.37) |
| TLS, 256 KiB (chosen) | 2.01 (1.76-2.01) | 1.94 (1.73-1.95) | 1.94 (1.50-1.97) |
| Plaintext | 1.00 (0.89-1.19) | 1.52 (1.51-1.56) | 1.19 (1.17-1.28) |

Batching saves about a quarter. 64 and 256 KiB differ by less than the noise. We kept 256 KiB because it fills four
packets at an MTU of 60,000 bytes, and because an idle connection holds no buffer: the connections of a thread recycle
one block.

We guessed that encryption would be the largest remaining cost. In a profile with 300 KB frames, AES-128-GCM took 11% at
both ends together, and the frame checksum took 12%, because the packaged xxHash has no AVX2 code. Thread wake-ups in
the kernel took more than either.

One sender reaches 1,000 new peers in 0.36 s without TLS and in 1.8 s with it, with all 1,001 transports on 2 cores.

## One port for TLS and plaintext

A worker that listens on 0.0.0.0 must serve a client on its own machine, and that client cannot know how the worker
listens. A client that tries one protocol and falls back to the other could send a request twice. So the server peeks at
the first byte. It accepts a TLS handshake from any address, and plaintext only from a loopback address. A client uses
TLS unless the host is loopback. OpenSSL contexts are created on first use, so a local cluster creates none.

## Reading HTTP bodies outside httplib

httplib 0.43 reads the body of a request that a pre-routing handler has refused. It also limits a body to 8 KiB if it
has the form content type, which `curl -d` sends by default, and it polls each idle connection every 10 ms. So the
server owns its sockets and threads and reads bodies itself. httplib parses headers and writes responses. This uses
`httplib::detail`, which an upgrade of the pinned version may change.
That server was later replaced: see [http-server.md](http-server.md).

## What a sent byte can still gain

On the test machines a GB each way costs about 16 core-seconds. `net_benchmark` puts the transport, TLS and TCP at 0.8 to 1.5 of
them, so the rest is the machines' tunnel. With 300 KB frames, AES takes 16%, the kernel's copies 7%, the checksum 7% and our own
copies 6%. Removing both of the last two would save 0.2 of a worker's 80 core-seconds, so neither was changed. CUBIC instead of BBR
made no difference on loopback.
