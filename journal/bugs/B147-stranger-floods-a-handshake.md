# B147: a stranger's bytes piled up behind its handshake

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
