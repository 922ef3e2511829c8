# The speed of the ways in

On 4/4/4 a gateway carried about 1,000 single payments a second, and fewer in bulks from 256 callers than from 8. The TypeScript client made 190 payments a second, and a
statement of 100,000 entries took 7 to 18 s. Figures outside "Measured" are single runs on a shared machine of 32 cores, at a load of 10 to 30, with 10,000 accounts and Zipf payers.

## The gateway

| Step | Why | Singles a second | Bulks of 100 from 256 callers |
|---|---|---:|---:|
| Before | | 2,200 from 512 callers, at 2.6 ms of CPU | 1,843 from 8, at 1.3 ms a payment |
| More places, queues, shared reads of payers, one sync for many lines of the log, and derived keys kept | These were built together, since each alone leaves another as the limit | 7,100 from 2,048, at 0.6 ms | 19,000 to 29,000, at 0.12 to 0.2 ms |
| A proof of one record is checked on the client's thread if its seal is known and the worker is busy | The two hand-overs cost more than the path. A read had taken 150 µs of that thread and 57 of a worker | no change | no change; it is for scattered payers |
| Ranges that were worth reading are remembered | A round was five round trips in a row. A bulk's wait for its payers fell from 340 ms to 80 | | 30,000 |
| A second client for those reads | They waited behind receipts. 80 ms fell to 47 | | 34,000 |

**Places were the first limit.** Eight bulks of 100 that each wait 400 ms are 2,000 a second, whatever the processors do. More callers got less because each refusal was held for a second,
while the place that it wanted stood empty. Now a request over its share waits in its caller's own queue. It stays only while that queue moves, so a stalled gateway still says 429 after a second.

**A bulk queues for all its memory before it is parsed.** Requests that each held a tree and waited for the rest could fill a share and all stand still.
Charging by the stated length before the body comes would let a stalled body hold 100 MB for nothing. Weighing places by length was dropped on paper: references treble a body, but hardly its cost.

**The payers' keys are still read for every request,** by reads that are sent after it began. Remembering keys, and passing a `wrong-key` on along the key's chain, would remove the reads.
But a bulk whose payer has moved to a key that the gateway lacks would then be sent in part, where it is now refused whole ([B23](bugs/B23-bulk-signed-with-old-keys.md)).

**A bulk still waits for two blocks.** Its transfers must run only if the key is bound to this bulk. A claim can demand that keys are unused, but not that one has a certain use.
If the transfers went along with the opening, a cancellation, a mistake or another body could win the key while they paid. That needs a new rule in the ledger.

Wrong guesses:

- That reading a range only after 100 single reads, and not 12, would help. It did not: the number of round trips mattered, and not their cost.
- That such a proof could always be checked at once. `SteadyReadsTest.aNarrowLinkIsNotSwamped` then got 98% of its reads, where it demands all. Offering hedges before the check did not cure that, and the cause
  was not found. It is probably a thin margin in the hedging, as in [B637](bugs/B637-hedges-on-a-narrow-link.md). Replies on a narrow link find the worker idle, so they now go the old way.
- That the carrier threads should be limited. With 8 in place of 32, a single payment took 0.6 ms and not 0.8, since fewer threads are woken. But the rate was the same, and a few statements or a hung HSM could then hold them all.

## TypeScript

| Step | Signed and submitted a second | CPU each | `transfer` a second |
|---|---:|---:|---:|
| Before | 211 | 6.0 ms | 93 |
| Node's Ed25519 and `http`; a signature that this process made is not checked again | 840 | 1.5 ms | 703 |
| Layouts write into one buffer, with no detour through hexadecimal and `bigint`; Node's hash | 1,758 | 0.76 ms | 972 |

All three ran under the profiler. Curve arithmetic was 43% at first, and `fetch` with its streams about 20%, which alone was twice the whole budget.
Node's check lacks the cofactor, so the client checks the encodings itself, and gives what Node refuses to the portable library. Both ways get the 65 edge cases right.
What is left is flat: HTTP is about a third, and signatures an eighth.

## Statements

The command built the whole text in memory, copied it twice, and made a JSON object for each row of CSV. It now writes as it goes. JAXB took half of a `camt.053`, and
writing its 183 MB a quarter. It is now written as text, with no indentation. For 100,000 entries the rows of CSV and JSON were the same as before, and so were the first 200,000 elements of XML.

`follow` now reads its accounts' assets 256 at a time and by ranges, where it read 32 singly. Single payments share a claim signature, and a bulk's claims take the largest tree
that keeps each transfer within one unit of weight. None of these three was timed by itself.

## Measured

The commits ran by turns on a quiet machine of 32 AMD EPYC cores with only AVX2, for 5 s a load after 14 s of warm-up. Every answer was `settled`. A mistake in the script ended
four of the six runs before it compared the feeds, among them all of 28fd7362. That comparison passed afterwards on the shared machine, with 1,213,788 entries.

| Payments a second | 9fc37213 | 28fd7362 | Target |
|---|---|---|---:|
| Bulks of 100, 256 callers | 1,138, 1,148, 1,220 | 27,001, 29,422, 30,479 | 40,000 |
| 1,024 callers, which ran before those, on colder code | | 22,672, 29,637, 27,649 | no less |
| 8 callers | 3,043, 3,295, 3,574 | 1,856, 1,929, 1,845 | |
| Singles, 2,048 callers | 1,316, 1,197, 1,244 | 7,062, 7,082, 7,432 | 10,000 |
| The gateway's µs for each of those | 3,626, 3,482, 3,566 | 809, 700, 763 | |

**Both targets are missed by over a quarter.** No request got 429, and no thread was seen over 55% busy. Callers that wait for answers get their number divided by the wait, and the ledger's round trip
is about 180 of a single payment's 280 ms, and twice 300 ms of a bulk's 700. So the rates follow the ledger's wait from here. The gateway's CPU is still far from its floor of a
signature and a few system calls, perhaps 60 µs for a single payment and 20 in a bulk. Its profile is flat, and a fifth is in the kernel.

These are single runs on the shared machine, at a load of about 50, so they do not show whether the targets are met on a quiet one.

| | Now | Target |
|---|---|---|
| TypeScript: signed and submitted; by `transfer`, which verifies the gateway's signatures too | 1,514; 753 a second | 2,000 |
| A statement of 100,000 entries as CSV; JSON; `camt.053`. They had taken 6.9, 12.4 and 18.0 s at a load of 14 | 3.9; 3.7; 5.4 s | 3 s |

**Among 2 million accounts bulks are far slower,** presumably because scattered payers are read singly, with a seal each. One run at a load of 60, with shared signatures, gave 9,441 a second from 256 callers
and 13,187 from 2,000. A look-up of many accounts in one message is the next step. 7,000 callers of single payments, who overflow the queue, got 5,406, and the heap needed no full collection.
`scripts/gateway-crowd` passed on that network. An earlier run had served the modest caller through every flood, but a rebase broke the checkout's build before its last checks.

## A second attempt

`d9d9c2e1` ran by turns with four changes on top of it, on a quiet machine with only AVX2. The manual's figures for commands are from the "after" columns, and those for TypeScript from the last row below.
Its other rows are of [`64d3b868` and `ad9612db`](figures-of-0.3.0.md), or of [`3b17c5a9`](ceilings.md#every-run).

| | Before | After | Before | After | Before | After |
|---|---:|---:|---:|---:|---:|---:|
| Host wait, s | 960 | 548 | 0.5 | 1.0 | 4.8 | 1.4 |
| Singles a second, 2,048 callers | 2,900 | 5,436 | 7,750 | 8,026 | 7,219 | 8,030 |
| Bulks of 100, 256 callers | 16,709 | 22,978 | 32,838 | 30,047 | 30,882 | 29,240 |
| `pay` of 240,000 rows, s | cut off | 12.48 | 10.70 | 11.78 | 13.49 | 12.47 |
| Of one row | 2.82 | 1.45 | 1.40 | 1.58 | 1.70 | 1.50 |
| `transfer` | | 1.18 | 1.10 | 1.20 | 1.12 | 1.02 |
| `balance` | | 0.88 | 0.94 | 1.04 | 1.01 | 0.97 |

The commands' balances were right. The gateway's answers were all `settled`, but a broken build of the TypeScript package ended each run before they were compared with the feeds.

| Change | What it gave by itself | |
|---|---|---|
| A local gateway starts with 512 MiB of heap (`8fce7c06`). Its collector had been 15% of a profile | Singles gained 4 and 11%, and bulks lost 8 and 5% | Reverted |
| `pay` uses six threads, since code that is being profiled shares its counters (`a953cac9`) | Checking the file took 11.7 s of CPU in place of 15.6. Paying it was no quicker | Reverted, but for looking up each pair once, which was not timed alone |
| The TLS key's tables and the parser of genesis are prepared beside the main thread, and signed jars are opened after logging has searched them | Nothing that the table shows. In nine turns on the shared machine, `transfer`'s median fell from 0.91 to 0.77 s, and `balance`'s from 0.72 to 0.67 | Kept |
| TypeScript keeps loaded keys and assets' scales, and makes hexadecimal without copies (`65524732`) | In one pair, with every entry checked: 1,556 to 1,706 signed and submitted, and 662 to 1,246 by `transfer`. Host wait was 197 and 55 s, which favours the second. On the shared machine `transfer`'s CPU fell by 17%, and the other's by 1% | Kept |

A wrong guess was that the class cache's profiles delay the optimising compiler in a large `pay`. With `-XX:-AOTReplayTraining` it took as long.

**The targets for the gateway, TypeScript, `transfer` and the large file are still missed.** The file spends about 3.7 s outside paying, 4 until its first receipt, mostly on marking its pairs, and 3 to 4 on its rows.
Those steps follow each other, so 5 s needs a design in which marks weigh less.

## A third attempt

The targets were now 15,000 single payments a second, 60,000 in bulks of 100, and 20,000 reads. The work was done on four cores, which also ran the twelve nodes and the callers.
Rates there say little, so each change was judged by processor time and by what bounds the requests in flight. Each figure is a single run, and runs of one build differed by 10%.

| | Floor | Measured, of the gateway | On its busiest single thread |
|---|---:|---:|---:|
| A single payment | about 60 µs | 580 to 650 µs | 25 to 50 µs |
| A transfer in a bulk of 100 | about 20 µs | 124 µs, or 140 to 165 in the member's own lane | about 15 µs |
| A read, from 256 callers | about 40 µs | 320 µs | 40 µs |

So on 32 cores the processors are not the limit, and the client's thread is one only near 65,000 transfers or 25,000 reads. **The limit was the number of requests in flight.**
15,000 payments that each wait 250 ms are 3,750 at once, and a caller could have 2,048. 60,000 in bulks that wait 700 ms are 420 bulks, and it could have 256.
The old figure for reads came from 16 callers who each waited 2 ms, so it measured that wait. The script now also times 256.

| Change | Why | What it gave by itself |
|---|---|---|
| Twice the places for payments and small bulks, within the same 512 MiB | A heap histogram under load showed 15 KiB for a waiting payment, which was charged 128, and 2.6 KiB for a bulk's transfer, which was charged 12. They are now charged 64 and about 6, and a long transaction pays for its length once it is signed | Four cores cannot show it |
| The gateway's JVM has the vector module | A client that leaves the shortcut checks each signature before it makes a batch. The gateway did so one by one, which was 28% of its profile under overload | Not timed alone |
| A key in memory signs on the caller's thread | Each signature had a thread and a timer, in case its signer was a device. A bulk waited for about 70 of those in turn | With the next row: 124 to 116 µs in bulks, and 577 to 584 singly, which is within the noise |
| A token is looked up once in each view of the revocations | It took three HMACs and three reads of RocksDB for a payment, or 4% of the profile | See above |
| TypeScript's `transfer` has Node's other threads verify its three signatures | Its one thread is the limit | That thread's time fell from 1,230 to 828 µs, and in a disturbed pair from 1,717 to 1,025 |

Not checking the signatures that the process has just made would save more in the own lane. That check stayed, because one false signature voids a batch and suspends the lane.
What is left of a single payment's profile is flat: the collector has 13%, waking threads 7%, the socket 7%, writing JSON 4%, and the signature 3%.

With 4,096 payments in progress the live heap was 147 MiB, against 265 charged. With 509 bulks of 100 it was 146 MiB, against 293.
Four of `scripts/gateway-crowd`'s floods ran on the four cores, and the modest caller was always served. But under "small trees" `/ready` took 14 s, where 5 are promised.
A second run took 6.3 s, and `d21de96e` took 0.9 s, as it refused three quarters of that flood where this code refused none. So on a small machine
this is probably a price of the further places, but no run has isolated that change.
That flood's bodies were just under the 64 KiB above which only two are parsed at once, so hundreds of threads were ready to run ahead of the probe. The limit is now 16 KiB.
On four crowded cores the longest probe then took 3.0 and 0.3 s, against 7.7 s and under 5 s before. That is too few runs to call it settled.

### Bulks of operations

`POST /v1/operations/bulk` is a second kind of request for the path that bulks of transfers take, so its opening, keys, retries and cancellation are theirs. Each transaction is checked by the code that checks a single one.
Only the reads differ: accounts come from the reader that a caller's bulks share, by ranges and without their proofs, and holds are read 256 at a time.

- One route for both kinds was rejected. A transfer names no asset and may take a route, and an operation does neither.
- An opening cannot ask for a free number, since that is found by trying the whole request again.
- A transaction that can no longer be signed once its bulk has begun stays open, and the caller cancels it. A note that refused it would rest on what only this gateway lacks.

On the four cores, with 256 callers and 100 in a bulk, transfers ran at 8,600 to 10,400 a second, issues at 10,700 and 11,000, trades of two operations at 5,100 and 6,300, and holds and their posts at 4,700.
A post needs a read of its own hold, which is the next thing to share.

### The large file

`pay` was not changed, apart from its signing. Of 30 s for 240,000 rows on the four cores, 4 went before the check ended, 8.5 until the first row was paid, mostly on marking pairs, and 16 on the rows.
Checking its own signatures in its own lane was 18% of its processor time. Marks could go lot by lot ahead of the rows, but the ledger would carry as many keys, so that alone will not reach 5 s.

### On 32 cores

The first run, of `2367b4a3` with AVX2, lost the lines of single payments and bulks. It gave 8,060 reads a second, 41,951 transfers in bulks beside them (`d21de96e`: 36,464), 36,678 issues, 21,986 trades, 10,563 holds,
1,248 by TypeScript's `transfer`, and 13.5 s for the large file.

## A fourth attempt

The work was again done on four cores that also ran the twelve nodes, on a machine with a load of 130 to 190. So the figures of each step are samples of a profile, at 2 ms each, and single runs.

### Reads were limited by a rule

Three runs had given 7,469, 7,975 and 8,060 reads a second, from 16 callers as from 256, and the client's thread was only 70% busy. The guess was that this thread and the tips of the executors were the limit. It was wrong.
An executor proves 1,048,576 leaves a second, and charges 129 for one record with its path and seal. That is **8,128 reads a second**. The same limit held the reads of payers, and those of holds.

| Option | |
|---|---|
| Raise the executor's rate | It keeps reads to a fifth of the thread that applies blocks |
| Spread reads over the executors | It gains four times here, but each read still costs the gateway a message, a seal and a whole path |
| Keep readings until the floor rises | It helps only accounts that are read twice within a block |
| A batch of reads at a time in the gateway | A read would wait for the batch before it, which doubles its wait on a far link |
| **Reads that one round of tips releases share a request** | Chosen. No read waits longer |

Lists already had a request for many keys under one proof, so there is no new message. The client takes each key's own path out of that proof, and callers get the same bytes as before.
Among 10,000 accounts a key then costs the executor about 35 leaves, and an account that several callers want is read once. `AccountFinder` and bulks of holds ask for many keys directly, and the finder's rounds double
while its accounts stay scattered. Before version 3 is active, reads go singly.

On the four cores the rate rose from 4,691 to 6,930 a second. The gateway's time for a read fell only from 261 to 233 µs, since over half of it is HTTP and the access log.

### The large file

On 32 cores `5a9e3cb1` took 5.4 s to check 240,000 rows, 4.8 more until the first lot was paid, 3.0 for the rows, and 0.7 to end. The floor is about 3 s: 1.4 to start, and 456,000 units of weight at 300,000 a second,
since a pair's mark weighs as much as a row.

| Change | Why | Samples before, and after |
|---|---|---|
| Bare digits skip the patterns of CSV, and an asset's name is parsed once | Each row met about ten patterns | 1,064 on the main thread; 324 |
| Rows are validated on all cores, and outcomes are matched by a merge | Each was a serial pass with a cache miss for each row | 805 on the main thread with the report; 332 |
| Receipts show which marks were taken, and marks are looked up in sorted order | A pair was looked up five times, and is now three | 6,156 in the cache; 4,107 |
| A payer's rows go together, in trees that leave a row at one unit of weight | A lot with one busy payer gave all its rows long paths, so the send window counted each twice. Lots in the order of fingerprints also shared few signatures | 1,597 in signing; about 580 |
| A named run opens its version while it marks | The pause between marks and rows let the send window shrink again | Not timed alone |

The main thread fell from 4,223 samples to 1,956. The client's thread is now the longest serial part, at 2,300 to 3,000. It is a dozen cache misses for each row, and no method has over a tenth.
Smaller trees cost a file with one payer about 0.25 signatures a row in place of 0.016, and save it a third of its bytes. A key in a device keeps the large trees.

- Marking each lot's pairs just before its rows would hide the marks' round trips. It was rejected: a run that was killed would leave pairs unmarked that it may still pay, and a file without a name could pay them too.
- The parallel collector took 811 samples where G1 took 2,033, but made two full collections. With or without huge pages, checking the file took 8.3 to 9.2 s, which is within the noise. The options stayed.

### TypeScript

12,000 recorded answers were played back to each build by turns. The one thread's time for a `transfer` fell from 787 and 801 µs to 656 and 693.
Remembering the joins of Merkle paths, and avoiding `bigint` for counts and signatures, showed nothing by themselves in one noisy pair. The rest is the order of fields: in Node 20, `{ ...old, added }` takes 2.7 µs and
`{ added, ...old }` 0.2. What is left is flat: HTTP, the collector, and handing three signatures to other threads. A young generation of 64 MB took another 18% in one run, but that is the application's option.

### On 32 cores

`scripts/measure-payers targets` ran once for each commit with AVX2, and not by turns. Every answer was right. The opening beside the marks and the changes to TypeScript came after these runs.

| A second | `5a9e3cb1` | `30eecbee` | Target |
|---|---:|---:|---:|
| Singles: 2,048 callers; 4,096 | 8,325; 12,666 | 9,204; 14,254 | 15,000 |
| In bulks of 100: 256 callers; 512 | 44,411; 60,688 | 43,230; 56,126 | 60,000 |
| Reads: 16 callers; 256 | 7,964; 8,087 | 6,752; 43,008 | 20,000 |
| Their p99 beside bulks | 132 ms | 107 ms | 100 ms |
| Issues; trades; holds | 31,947; 20,977; 10,164 | 38,900; 25,728; 24,083 | half of transfers of their weight |
| TypeScript's `transfer` | 1,137 | 1,002 | 2,000 |
| `pay` of 1 row; 4,800; 240,000 | 1.77; 3.28; 13.93 s | 1.58; 2.40; 11.11 s | 5 s |
| That file: checked; first lot paid; last | 5.4; 10.2; 13.2 s | 2.6; 6.2; 10.9 s | |

The readers ask for 1,000 accounts by Zipf's law, so many share an account. Uniform reads among millions were not timed. **Sixteen readers got 15% less,** probably since a shared proof is checked on a worker and a single one was not.

**The large file gained only in its check.** Marks and rows took 7.8 s before and 8.3 after, so the lighter rows showed no gain on this network. The guess had been that the send window was the limit.
In the simulator, which charges no processor time, a lone member had 160,000 transfers saved in 750 ms, so no rule is. The client's one thread is the likeliest limit, and several clients are the next thing to try.
Singles are limited by places: a caller may have 4,096, and each waits 274 ms.
