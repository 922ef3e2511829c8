# One signature rule

## The problem

Ed25519 libraries agree on honest signatures and disagree on crafted ones. If one executor accepts a transaction
that another refuses, their roots differ, and any member can craft that transaction. Signature checks are also the
largest cost in the system: each transfer is checked 14 times, and its key has usually not been seen lately.

## The rule

It is the starting design's: canonical S, A and R; no A or R of small order; the cofactored equation, because that
is the one that batch verification can reproduce exactly. `Ed25519Encoding` checks the bytes. Then the Amazon Corretto
Crypto Provider (ACCP, native) checks the stricter cofactorless equation, and Bouncy Castle decides whatever ACCP
does not accept. Where ACCP does not load, Bouncy Castle works alone and reaches the same verdicts.

The tests run 65 edge cases through both paths. Ten of them are valid only with the cofactor. Another test works the
small-order points out from the curve's equation, since the code holds them as constants.

Lists of signatures now go first to our own [batch equation](batch-verification.md), under the same rule.

## What was measured

One thread, JDK 25, an EPYC shared with other work, 80-byte messages, the best of six loops over 4,000 keys.

| Operation | ACCP | Bouncy Castle |
|---|---|---|
| Verify, the same parsed key again | 33.5 µs | – |
| Verify, a new key from the provider's key factory | 34.8 µs | – |
| Verify, a new key handed over as bare bytes | 36.1 µs | 73.0 µs |
| Sign, the same key again | 8.4 µs | – |
| Sign, a new key | 15.4 µs | 55.3 µs |
| Derive a public key | 7.7 µs, by reflection | 27.2 µs |

The starting design measured the JDK's own check at 530 µs.

## Choices

- **No key cache.** Parsing a key is under a tenth of a check, so two million account keys and 104 node keys take
  the same path, and there is no map for a peer to grow.
- **Bare bytes, not the key factory.** The starting design expected to need ACCP's `registerEdKeyFactory` property,
  which must be set before anything in the process touches the provider. ACCP's source shows that it converts a
  foreign key itself, and frees that native copy at the next key, where factory keys wait for the garbage collector.
  The difference in time is within the noise. Over 960,000 checks on eight threads, each with a different key from
  the last, resident memory stayed at 215 MB.
- **Public keys come from Bouncy Castle.** ACCP is faster, but only through a class that is not public. A signer
  derives its public key on first use or is told it, so making one takes 0.07 µs. Signing never uses the key that it
  was told: two signatures of one message under different public keys would reveal the private key.

## What it costs

In a later and noisier run the finished class took 45 µs to accept, 104 µs to refuse, 21 µs to sign with a new key and
40 µs to derive one; eight threads checked 152,000 signatures a second. A refusal runs both libraries, and so does a
signature crafted to need the cofactor, so a liar can make a check cost two to three times as much and no more.
That is true of one signature. A batch could cost far more, until [B25](bugs/B25-dear-void-batches.md) was fixed.
Loading ACCP takes about 350 ms in each process. It refuses messages over 1 MiB, which go to Bouncy Castle.
