# An executor's head start

## Problem

Decoding a batch and checking its signatures takes about as long as ordering it, so an executor should do both at once. It used to begin
when a disperser announced a certificate. With lanes nobody has a certificate before the block, so the only early news is the
pieces that holders forward: the 20 plain ones, and four more. Nothing vouches for those: a lying lane can disperse what is never ordered, and 20 lying holders can invent
a batch outright. The load is 90 batches a second, and up to 500 thin ones under attack (given, not measured).

## What was built

| What can grow | Its bound | Who pays |
|---|---|---|
| Pieces whose batch is incomplete | 256 pieces and 1 MiB for each holder; the oldest makes room | that holder |
| Batches checked ahead of their block | 2,048 units for each lane. A batch that is never ordered keeps its part for a lifetime | that lane |
| Forged headers and false pieces | the holder's forwarded pieces are ignored for a lifetime | that holder |
| Pieces that come late, or are replayed | ordered batches are remembered until they expire | nobody |
| Tasks | 8, of which unordered batches get at most 4, and only when no ordered batch waits | |

So a lying lane costs at most 2,048 signature checks in 30 s, and 1 MiB. Losing the head start costs a batch only time: when its block
comes, it is checked from the pieces at hand, and those that are lacking are fetched. `batches_without_head_start` counts these.

The block's certificate is checked whatever was done ahead. An early verdict says what the batch holds, and never that it may run.

A task takes up to 16 thin batches, and checks their headers' signatures jointly. Their transactions' signatures are still checked batch
by batch. With 60 holders, checking a batch of one transfer takes about 120 µs of one thread, of which its signature is 42 (measured). At 500
a second that is 6% of a core, so a joint check could save 2% at most, and was not built.

We did not use the background pool for unordered batches: a batch that had begun there would wait behind learners once it was ordered.

## When the orderers that we ask withhold the block

An executor keeps a request at two orderers. If both lie, it used to ask others after 300 ms, or 1,300 ms after an idle block. Shorter
fixed waits would have every idle executor asking all the time. Instead it goes by signs that a block is due:

- A peer attests a height that we lack: we wait one delay bound.
- A holder forwards pieces: we wait a tick and a view's deadline, 250 ms. This covers the case in which every executor is kept waiting.

It then asks 2, 4 and 8 more orderers, each after half as long again. That is more than the ten that may lie, within five delay bounds of
an attestation. One peer's word is enough, because waiting for five would fail just when five of the nine honest executors are kept
waiting. A false sign does little: for each block only a shorter wait than any before counts, so a liar causes about two more requests
for a busy block, and about 30 for an idle one. `SilentSourcesTest` has all three cases.
