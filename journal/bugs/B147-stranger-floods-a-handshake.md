# B147: a stranger's bytes piled up behind its handshake

Found by a reviewer who was trying to break an earlier fix.

## How it showed

It was found while trying to break [B43](B43-half-closed-links.md). With a step of its handshake waiting for the one thread that runs them, a stranger sent 2 MiB behind its hello, and the node read and kept it all.
A stranger can keep that thread busy, and may have 512 connections.

## Cause

Netty's TLS handler collects its input while a step waits, and goes on reading. A peer has no quota until it has proved who it is.

## Fix

`UnprovenInputLimit` stops reading a socket after 16 KiB, until the handshake has ended. A peer that hangs up is read further by Netty, and is dropped at 80 KiB.

## Cost

An honest dialer that sends more than 16 KiB at once waits in its own socket until its proof has been checked.

## Tests

`UnprovenInputTest`, whose two cases failed before. It was not run on real processes.

## Attempts to break it

A second reader looked for a link that stays paused, and for an honest peer that passes 80 KiB while it is connected, and found neither. `UnprovenInputTest` and `LinksTest` also pass with the JDK's TLS in place of BoringSSL.

It was suspected that strangers could freeze the main thread with key exchanges. They could not, in a node on loopback that was sent 500 hellos at once for each of four groups. The exchange runs on the thread for handshakes.
The main thread spent 37 to 140 ms of processor time on each burst, and at most 38 ms between two turns of the machine. A sustained flood was not measured.

The thread for handshakes spent 0.2 ms on a hello with X25519 or P-256, 1.5 ms with P-384, and 3.4 ms with P-521. So 512 strangers can put about 1.7 s of work ahead of each step of an honest handshake. Offering only X25519 would cut that, and has not been done.
