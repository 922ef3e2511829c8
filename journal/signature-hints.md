# Square roots as hints

## The problem

Signatures are the largest part of an executor's work: 10.5 µs of about 25 a transfer with only AVX2. A quarter of that is one square root for each signature, which turns the 32 bytes of its R into a point.
The disperser has just taken the same root, and then all 13 executors take it again. Finding a root takes 260 multiplications, and checking one takes two.

## The options

| | Saves an executor, µs a transfer with AVX2 | Costs |
|---|---:|---|
| **The disperser sends its roots to the executors** | 2.7, measured | 36 bytes a signature to each executor: a third more on a disperser's uplink, and 7% on an executor's downlink |
| The roots go into the batch | The same | 7% more on every link and disk for ever, a new format, and a transfer of 500 bytes would weigh more than one unit |
| Scalars of half the length, by a lattice reduction for each signature | 0.5, on paper | A new argument for soundness. Keys that repeat gain nothing |
| Coefficients of 64 bits from a secret seed | 1.2, on paper | A forgery would pass once in 2^64 tries, and not in 2^128 |
| Windows of 10 or 11 bits, over 5,000 signatures or more | 0.4, on paper | The table of points leaves the cache |
| SHA-512 in vector lanes | 0.5, on paper | Another kernel for each start to compile |

## The design

`SignatureScheme.verifyAll` can write hints, and `takeHints` stores them. A storage node's lane collects them, and sends them as `SignatureHints` when it cuts a batch. The pieces go by way of the holders' disks, so the hints come first.
An executor keeps them in a table that is indexed by the first bytes of R, like [the one for keys](flat-ledger.md). So nothing ties a hint to a batch, and fetching and ordering know nothing of them.

A hint is squared and compared before it is used, and the sign comes from R. A wrong one sends its vector of points down the usual path. So no verdict depends on a hint, and a lying disperser can at most take the gain away.
Fewer than 64 hints are not sent, nor any over a full link. Members' own lanes send none, and an executor that is catching up has none.

## The result

A loop checked 13 batches of 120 keyed transfers, with 1.25 signatures each and Zipf's law over two million keys, with and without hints by turns in one JVM. The machine was a busy Zen 4. The figures are medians of thread CPU time, in µs a transfer.

| | Signatures, without | With hints | Storing the hints |
|---|---:|---:|---:|
| AVX2 | 10.50 | 7.70 | 0.10 |
| AVX-512 | 8.11 | 6.58 | 0.11 |

The loop leaves out the links. A message should cost its sender and its receiver about 40 µs each, which at nine batches a tick is a seventh of the gain at 15,000 transfers a second.
In a network of 4/4/4 at 10,000 a second, decoding R fell from 1.5 µs of an executor's profile to 0.3. The simulator's signatures have no hints, so only real processes send the message.
