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
