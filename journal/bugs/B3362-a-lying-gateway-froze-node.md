# B3362: one reply of a lying gateway froze a TypeScript client's process

Found by independent testing of the clients and connectors, by a model.

## How it showed

A statement's reply was 256 MiB of `{},`. Node's only thread was still blocked after 420 s, and had taken 4 GB.

## Cause

`Link.exchange` bounded a reply's bytes, and gave them all to `JSON.parse`. A tree of tiny values takes many times the room and time of its text.

## Fix

Every reply passes through `fieldsOf`. It scans a long one once, and leaves out each field with more than 100,000 values before it parses the rest. If the rest has over 200,000, the reply counts as empty.
The only true fields that large are the entries for people, which the client never reads.

## Options that lost

Refusing a reply with many values would refuse a long, true statement. A streaming parser would be a new dependency in the console's bundle, for one loop.

## Cost

One more pass over a reply that is longer than 100,000 characters.

## Test

`link.test.ts`.
