# Square roots as hints

## The problem

Signatures are the largest part of an executor's work: 10 µs of about 25 a transfer with only AVX2. A quarter of that is one square root for each signature, which turns the 32 bytes of its R into a point.
The disperser has just taken the same root, and then all 13 executors take it again. Finding a root takes 260 multiplications, and checking one takes two.

## The options

| | Saves an executor, µs a transfer with AVX2 | Costs |
|---|---:|---|
| **The disperser sends its roots to the executors** | 2.7, measured | 36 bytes a root to each executor: half as much again on a disperser's uplink, and a tenth on an executor's downlink |
| The roots go into the batch | The same | A tenth more on every link and disk for ever, a new format, and a transfer of 500 bytes would weigh more than one unit |
| Scalars of half the length, by a lattice reduction for each signature | 0.5, on paper | A new argument for soundness. Keys that repeat gain nothing |
| Coefficients of 64 bits from a secret seed | 1.2, on paper | A forgery would pass once in 2^64 tries, and not in 2^128 |
| Windows of 10 or 11 bits, over 5,000 signatures or more | 0.4, on paper | The table of points leaves the cache |
| SHA-512 in vector lanes | 0.5, on paper | Another kernel for each start to compile |

## The design

`SignatureScheme.verifyAll` can write hints, and `takeHints` stores them. A storage node's lane collects them, and sends them as `SignatureHints` when it cuts a batch. The pieces go by way of the holders' disks, so the hints come first.
An executor keeps them in a table that is indexed by the first bytes of R, like [the one for keys](flat-ledger.md). So nothing ties a hint to a batch, and fetching and ordering know nothing of them.

A key needs a root too, unless it has been met lately. So the disperser also sends the roots of the keys that are missing from its own table, which are about those that the executors lack.

A hint is squared and compared before it is used, and the sign comes from R. A wrong one sends its vector of points down the usual path. So no verdict depends on a hint, and a lying disperser can at most take the gain away.
Fewer than 64 hints are not sent, nor any over a full link. Members' own lanes send none, and an executor that is catching up has none.

## The result

A loop checked 13 batches of 120 keyed transfers, with 1.25 signatures each, with and without hints by turns in one JVM. The machine was a busy Zen 4. The figures are medians of thread CPU time for the signatures and for storing the hints, in µs a transfer, from one run each.

| | No hints | For each R | Also for new keys | Bytes of hints a transfer |
|---|---:|---:|---:|---|
| AVX2, Zipf's law over two million keys | 9.91 | 7.85 | 7.19 | 45, then 57 |
| AVX-512, the same | 7.31 | 6.60 | 6.23 | 45, then 57 |
| AVX2, evenly over 20 million | 12.05 | 9.04 | 7.67 | 45, then 81 |

Hints for keys cost the disperser up to 0.4 µs a transfer. Our first figures for R alone were too good, 2.7 µs with AVX2 and 1.4 with AVX-512. That loop's disperser ran in the executor's class loader, and so shared its caches.

The loop leaves out the links. A message should cost its sender and its receiver about 40 µs each, which at nine batches a tick is a seventh of the gain at 15,000 transfers a second.
In a network of 4/4/4 at 10,000 a second, decoding R fell from 1.5 µs of an executor's profile to 0.3. The simulator's signatures have no hints, so only real processes send the message.
