# Executors choose who forwards to them

## The problem

Holders forwarded the first 24 pieces of each batch, and the pieces' numbers rotate with the batch's id. That had two costs.

- Nine batches in a tick reach nearly all 60 holders, so a tick had up to 780 forwarded messages where 312 would carry the same bytes.
- The 24 were always neighbouring seats, and the drill restarts neighbours together. Five of them out broke every batch that needed them all. Each broken batch cost every executor a round trip and single requests.
  In the drill's restarts executors made 130,000 to 300,000 of those. Twenty withholding holders broke nearly every batch, for as long as they liked.

## The options

| Option | Verdict |
|---|---|
| Forward more pieces | Rejected on paper. Ten holders out need 30 pieces, which is a quarter more on every executor's link, all the time |
| The disperser sends the whole batch to each executor | Rejected on paper. A disperser's link would carry 16 copies and not 3, which is 280 Mbit/s at the burst. A prototype saved at most 5% on one machine. For thin batches alone it would be a second path, and 45 lanes would need as many messages |
| **Each executor chooses 24 holders, which forward all their pieces** | Built. A tick has 312 messages however many batches it has, and the bytes are as before |

## The design

`WantForwarding` replaces `PauseForwarding`. It sets one flag at the holder, which lasts for the epoch. The executor repeats it after a new link, and to one holder in turn four times a second.
An executor that has said nothing gets the first 24 pieces as before, so version 2 needs no other rule.

- Executors begin at different places in one order of the holders, so each holder serves five or six. The order keeps neighbours apart.
- A forwarder is replaced when its link breaks, or when it misses three batches that others forwarded. Each piece in time makes up for a quarter of a miss.
  A new one answers only for batches whose first piece came a receipt deadline after it was chosen. Otherwise a long queue in ordering would make every new one fail.
- If most forwarders are late, the executor's own link is full. They are then paused as before, and not replaced.
- While blocks are over 8 s old, every holder still forwards to everybody, whatever was chosen. The executor could have decided that, but after a pause it takes itself to be at the tip for a moment, and would triple the load on its link.

Liars can still forward only what nobody waits for, and so keep their seats. That costs the round trip which withholding always cost, so the bound on the wait is unchanged.

## What it gains

These are single simulated runs at 31/60/13, with 15,000 transfers a second over 40 ms links. Five more holders are killed every 2 s, for 4 s each, during 9 s.

| | Before | After |
|---|---:|---:|
| Single requests for pieces | 51,432 | **0** |
| Batches that had to be fetched, over all executors | 7,345 | 0 |
| Forwarded messages a second | 5,829 | 3,116 |
| All messages a second | 53,671 | 40,758 |
| Median; p99, ms | 396; 593 | 378; 551 |

## What it costs

Two thirds of the forwarded pieces are now parity, so an executor always has some 13 plain pieces to solve for. It used to solve by elimination, and then code all 40 parity pieces again.
Lagrange's formula now gives the 40 missing pieces from the 20 in one step, and its half a megabyte of sums is reused. On one core with AVX2 and cold caches, that took a batch of 80 KB from 161 µs to about 130, and one of 500 bytes from 36 to 30.
These were single runs on a busy machine.

## What is still fetched

An executor now asks for all of a block's batches of which it has no piece in one request to each holder, and holders answer that from memory. It used to do so only for blocks over a second old. The hedge comes as soon as a single fetch's.
Batches with some pieces at hand are still fetched singly, since each needs other holders.

A batch with too few forwarded pieces was fetched after 550 ms even while other batches were being ordered. That only fetched hoards, so it now waits for a real stall.

## Completing batches in bulk

Batches with some pieces at hand were the last to be fetched singly, and they were most of the fetched ones: 209,000 requests in the drill's restarts, and 94,000 beside six lying members.
They now join their block's request, as do the batches of notarized blocks and of a stall. The pieces at hand count, and so does one that is forwarded after its block. Holders that have given fewest are asked first.

All holders get the same request, so some pieces come needlessly. A thin batch shares a request with any other. One whose pieces are over 1 KiB shares only with those that lack about as many, which at most doubles its bytes.
A request of its own for each holder would be exact. It was not built, since the requester does not say which of those it asks are only probes.

| Single runs of the simulator, 6 s, seed 5 | Single requests; in bulk, before | After |
|---|---|---|
| `searched-bare-quorum-and-flood` | 294,053; 4,373 | 3,095; 28,605 |
| `searched-member-hoards` | 115,339; 6,758 | 8,439; 53,334 |

The second column also has other changes to the clients, which made both attacks' waits longer with or without this one. So no gain in the wait is shown. On real processes the drill's restarts then made 22,000 single requests and 50,000 in bulk.

## Forwarders were replaced wholesale

A miss counted whenever anybody had forwarded the batch. But a lying disperser can give its pieces to only half of the honest holders. Under `searched-member-hoards` an executor then replaced up to 23 of its 24 forwarders at once,
and took the withholders back, since the reserve was a plain queue. We found this only by printing one executor's choice at each review.

A miss now counts if most of the others forwarded the batch, or if the forwarder has sent nothing for 2 s. The holder that has failed least often is tried next, and a failure without a single piece counts as four.
In one pair of runs, replacements fell from 1,061 to 219, and the longest wait from 5.2 s to 2.8. These attacks vary a great deal from run to run.

**Asking the quickest holders first gained nothing.** We had guessed that liars which answer just within the timeout were holding fetches up. With and without it, two thirds of the batches took 256 to 511 ms, and the longest waits were 1.81 and 1.76 s. It was not kept.

## A busy lane is checked further ahead

A shared lane could have a weight of 4,096 checked before it was ordered. A lane of 6,000 a second passes that once ordering takes 0.7 s, and the rest was then checked after its block, just when waits were long already.
A lane may now go beyond its budget by what it has had ordered in about the last 1.5 s, while all lanes together have under 32,768. Junk earns nothing, and the memory grows by about 16 MB at most. The simulator's calm runs never reach the old budget, so the gain was not measured.
