# B3360: stalled TLS connections ended the gateway

Found by independent testing of the clients and connectors, by a model.

## How it showed

A caller with no token opened 12,000 connections. Each sent a hello of 30 kB and a part of the next message, and then waited. The gateway ran out of heap, and exited.

## Cause

`ConnectionTable` bounded the number of connections, and not what they held. A part of a TLS record holds a buffer of 17 kB, and a long hello holds several times its length.
The same mistake needed no TLS: each header of four bytes in an unfinished head becomes a field and its strings.

## Fix

- Whenever the server begins to wait for a socket, `MeteredEndPoint` reckons what that socket's input holds: a buffer, a handshake, a part of a later TLS message, a head, and what the session keeps of the hello.
  Idle connections may hold 96 MiB in all. Over that, the address or token that holds the most loses its oldest. A connection that is idle between requests is charged nothing, so all 12,288 may stay.
- Handshakes take turns, one for each core. With the first change alone the heap still reached 529 MB, presumably because the closing of evicted connections queued behind thousands of handshakes.
- TLS has a pool of its own, with at most 512 spare buffers of a size. The server's pool kept about 110 MB after a flood, even with a limit of 16 MiB in bytes.

| Connections | Live heap before | After |
|---|---|---|
| 12,000, each within a short first record | 357 MB | 184 MB |
| 12,000, each within a hello of 32 kB | 738 MB | 49 MB |
| 12,000, each after a long hello | Out of memory | 141 MB |

An idle TLS connection was measured at 10 kB, with 5,900 of them. So the plan for 1 GiB is 512 MiB for requests, 96 for unfinished input, 120 for connections, and about 300 for the caches, the client and the collector.
No run has filled all of those at once.

## Options that lost

A few hundred places for unfinished handshakes would cut off a caller that opens its 4,096 connections together, and would not bound heads or later records.
A lower `jdk.tls.maxHandshakeMessageSize` applies to the whole process, and leaves the buffers.

## Cost

During such a flood, a slow handshake from the flood's own address may be evicted, and its caller must connect again. The reckoning reads a length from Jetty's `HttpConnection`, which is an internal class.

## Test

`GatewayTlsTest.connectionsThatStallWithMuchInputAreEvictedAndIdleOnesAreNot`.

Its first form demanded that the first socket be evicted, and failed once on a crowded machine. The server's threads take sockets up in no fixed order: one run evicted sockets 0 to 92 and 412 to 499, and spared most between them.
It now demands 100 evictions, and `UnfinishedInputTest` checks that the oldest goes first.
