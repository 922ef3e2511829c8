# B148: a client spent a second of its main thread on TLS contexts

Found by a reviewer who was trying to break an earlier fix.

## How it showed

The fix of [B42](B42-relayed-handshake.md) gave each dialled node a TLS context. Making 104 took 970 ms of processor time, on the thread that also runs the machine, at each start of a command.

## Cause

For each context, Netty encrypted the link's key into a new key store, and decrypted it again.

## Fix

All the contexts share one key manager. The 104 now take 63 ms in a cold JVM.

## Cost

None.

## Tests

`DialingCostTest`, which counts processor time, and fails without the fix.

## Attempts to break it

A second reader read the change. The shared key manager is a class of Netty's OpenSSL provider, so `LinksTest` and `UnprovenInputTest` were run with that provider turned off. They passed.
