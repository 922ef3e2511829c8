# B42. One faulty node relayed handshakes, locked a member out and cut honest links

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A faulty node passed the bytes of those who dialled it on to an honest node, and withheld their close. In two minutes a member had no place left at any honest executor. Links between honest orderers broke 336 times in 70 s.

## Cause

A dialer accepted any key of genesis, proved its own, and only then looked at who had answered.

## Fix

Each dialer has a TLS context that trusts only the node that it dialled. It refuses any other before it sends its own certificate.

## Cost

One TLS context for each node that a process dials, made at its first connection.

## Tests

`RelayedHandshakeTest`, whose two cases fail without the fix. The original attacks were run again on real processes: after 220 relayed handshakes no executor had refused the member, and with 238 between orderers all transfers settled.

## Attempts to break it

No other relay was found by reading. The contexts were not small: [B148](B148-key-store-for-each-node.md).
