# The TypeScript client

## Problem

A gateway is a convenience that a bank should not have to trust. So a second implementation of every check was needed, in a
language where numbers lose digits and the platform's own cryptography follows another rule. Wherever it differs from Java,
one of the two believes something false or refuses something true.

## The signature rule

Each candidate was run on the 65 edge cases that Java uses (measured, Node 20.20, @noble/curves 2.5.2):

| | Wrong verdicts | Which |
|---|---|---|
| Node's WebCrypto | 35 | accepts 25 with a small-order or non-canonical point; refuses 10 that need the cofactor |
| noble, as it comes (ZIP 215) | 35 | accepts every small-order and non-canonical point |
| noble, strict | 5 | accepts an R of small order |
| **noble, strict, and a check of R's order** | 0 | |

A check takes 2.3 ms (measured on a busy machine), so a full-size seal of 26 signatures should take about 60 ms. Signatures
that held are remembered, since a block's receipts share a seal. WebCrypto would make every verifier
asynchronous. Node's own synchronous check [now goes first](ways-in.md#typescript), as the native library does in Java.

## Other choices

- **A layout is declared once**, as a value that reads, writes and gives the TypeScript type. Hand-written pairs of readers
  and writers would be twice the code, and could drift apart.
- **JSON is read by a parser of our own**, of 30 lines, behind `JSON.parse` as the judge of grammar. A receipt shows amounts
  as JSON numbers, and `JSON.parse` reads 2^60 and 2^60 + 1 alike, and keeps the last of two fields with one name. Either
  would let a file show what its proof does not say.
- **The gateway's JSON is not read at all**, but for the proof. Comparing its `balance` with the proof would catch one more
  kind of lie, but a lie that nobody reads does no harm, and the client would then break whenever the JSON changed.
- **`submit` does not throw when the gateway lies.** It answers `unknown`, with the lie as the cause. The tests' lying proxy
  shows why: it forwards the payment, and then forges a refusal. A caller that took an exception for failure would pay twice.
- **A read is held to the floor at its start**, not at its end. Otherwise an honest answer that was overtaken would look like
  a lie, and a busy client's reads could starve.
- **A kept floor is the name of an empty file.** Node has no file locks, and two processes that each read a number and write
  a higher one can lower it. Making the higher name before removing the lower cannot.
- **Pages, not server-sent events.** `follow` asks for one proven page after another. A stream can go quiet without proving
  that nothing happened; an empty page comes with a fresh seal.
- **The bundle is committed**, so that running a ledger needs no Node. It is not minified, and a test rebuilds it and compares.

## What the tests missed at first

Changing every byte of every proof found nothing, and says less than it seems to: a hash catches all such changes, whatever
else is left unchecked. So checks were removed by hand, one at a time, 19 in all. The offline tests missed seven. Six needed
a proof that is *genuine but about something else*, such as another member's entry in a feed, or a true statement of a shorter
period, and now have tests. The seventh, that a subtree's records lie on the way to the key, is implied by the hashes.

## A store and a member are required

A client with no stored handovers starts from genesis, where a gateway with retired keys can keep it. That was the default, in the Java tutorial too. The TypeScript client now needs a `store`, which has the floor's two methods and two for the handovers.
`folderStore` reads the folders of `folderFloor`. The Java client connects only from a `DirectorySource`, and the form that stores nothing has a name that says so.
Storing beside the genesis file unasked would have broken no program, but `Genesis.parse` has no file, and the folder may be read-only or another's.

Without `member`, the client guessed the member from its first transfer, by rules that [B2380](bugs/B2380-transfer-trusted-a-former-member.md) had already mended once. The guess is gone, and `transfer` and `keyOutcome` throw before they send.
A client that only reads, or signs for itself, has no use for a member, so the option is not required of it.
