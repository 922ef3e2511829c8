# B41. A stranger froze a node with a certificate that is slow to parse

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

Ten connections a second, each with a certificate of 90 KB, stopped an orderer's main thread for 22 s. With one other orderer down, transfers ended as `unknown`.

## Cause

`PinnedKeys` gave an unauthenticated certificate to Java's parser, which takes quadratic time on nested sequences. That held the TLS engine's lock, which the main thread needs to close the link.

## Fix

A certificate of over 1,024 bytes is refused before anything in it is read, and BoringSSL refuses a long list by itself. The JDK's TLS, which is used only where BoringSSL does not load, parses before it asks. So a node's JVM limits a handshake message to 4 KiB.

## Cost

None. A client in another program that falls back to the JDK's TLS keeps that JVM's limit of 32 KiB, since a library must not change it.

## Tests

`SlowCertificateTest`, which failed without the fix. Since [B147](B147-stranger-floods-a-handshake.md) it fails only if both fixes are taken out. The original attack was run again on real processes, with one other orderer down: six of six transfers settled, and the commands took 3.2 to 4.2 s on a busy machine, against 3.5 s without it.

## Attempts to break it

A stranger could still fill memory behind its hello: [B147](B147-stranger-floods-a-handshake.md). By reading, BoringSSL does the key exchange of each new connection on the main thread, and nothing limits their rate.
What a flood of new connections costs was not measured.

`LinkCredentialTest.aLongCertificateIsRefusedBeforeItIsParsed` now guards the limit on the length by itself.
