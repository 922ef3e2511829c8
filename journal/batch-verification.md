# Batch verification

## The problem

With a signature on each transfer, 40,000 transfers a second need 560,000 checks a second, and certificates about
110,000 more. The native library, ACCP, takes 33 µs a check on a quiet core and about 50 µs when every hardware thread
is busy. That is the whole machine. A check had to become at least three times cheaper, under
[the same rule](signature-rule.md).

All figures here were measured, by timing loops that are not kept: JDK 25, a Zen 5 EPYC at a load average of 50 to 250.
"AVX2" is the same processor with `-XX:UseAVX=2`; no Intel processor was measured. The noise is up to twofold, so each
figure is given beside others of the same minute. Read the ratios.

## The result

Microseconds for each signature, hashing included: the best of many warm loops, with a storage node's compilers. ACCP
took 30 in the same processes.

| Batch | AVX-512 | ACCP ÷ that | AVX2 | ACCP ÷ that |
|---|---|---|---|---|
| 2,000 different keys | 5.4 | 5.6 | 8.7 | 3.5 |
| 500 different keys | 5.6 | 5.4 | 9.4 | 3.2 |
| 128 different keys | 7.3 | 4.1 | 11.4 | 2.7 |
| 41 committee keys | 7.5 | 4.0 | 11.3 | 2.7 |
| 21 committee keys | 9.3 | 3.2 | 14.0 | 2.2 |

**Short batches miss the target, and on AVX2 so do certificates.** A call costs 100 to 250 µs however short it is, much
of it one chain of doublings that uses a single lane. With ACCP at 36, eight different keys took 25 (AVX2: 40) and five
committee keys 22 (AVX2: 35). Fewer than those go to ACCP.

The whole ledger, on one machine with builds running beside it, one run each:

| Load, a signature each | Commit | p50, ms | p99 | Worst p99 | Cores: ordering, storage, execution, clients |
|---|---|---|---|---|---|
| 40,000/s for 40 s | 1a840e1, and a first joint intake | 1,716 | 3,925 | 4,824 | 4.8, 6.0, 14.1, 2.9 |
| 40,000/s for 40 s | 2a72e50 | 310 | 541 | 636 | 2.2, 4.3, 10.0, 2.9 |
| 15,000/s for 30 s, AVX2 | 2a72e50 | 167 | 356 | 474 | 5.1, 4.6, 8.2, 2.2 |

The ledger, the links and ordering all became cheaper between the first two rows, so only part of that gain is from
signatures. The results of record are in [performance](../docs/performance.md).

## The field

The first kernels were for AVX-512. The time for one multiplication; each vector figure is for eight.

| Kernel | ns | |
|---|---|---|
| Scalar, five limbs of 51 bits, `unsignedMultiplyHigh` | 40, where the vector kernel took 47 | seven times dearer for each number; dropped |
| Vectors, nine limbs of 29 bits, a counted loop over rows | 41 | the compiler unrolled it and spilled registers |
| The same, with a loop that counts by shifting | 29 | |
| **The same, with constants loaded from arrays** | **27** | the instructions alone would take about 19 |
| **Squaring, written out** | 31, where multiplying took 46 | a quarter of a second more to compile |
| Multiplying with AVX2, four lanes | 114, on the busy machine | never won a rehearsal in 60 s |

Loops for the compiler to vectorise by itself, as in [the erasure code](erasure-code.md), were not built: they need
hundreds of lanes, and a certificate has 21.

### Without AVX-512

On such machines signatures were checked one by one, and 15,000/s did not keep up. AVX2 has no 64-bit multiplication
and no signed 64-bit shift, so the compiler made each out of several instructions. But it uses the 32 × 32 bit
multiplication where it can see that both factors are masked. The candidates were timed as kernels, in ns for one
multiplication / one squaring; only the winner was tested for right answers.

| Kernel | AVX2, four numbers | AVX-512, eight |
|---|---|---|
| Signed limbs, as above | 95 / 58 | 27 / 19 |
| Scalar, five limbs of 51 bits (one number) | 19 / 13.5 | |
| Doubles with fused multiply-add, twelve limbs | 57 / 23 | 34 / 23 |
| **Unsigned limbs, masked as they are loaded** | **33 / 20** | **26 / 18** |
| The same, with the multiplication written out | 35 / 22 | 33 / 18 |
| The same, with two limbs in each word | 42 / 21 | 24 / 18 |

So one kernel serves both widths. Unsigned limbs leave less room (magnitudes multiply to 7, not 14), which is why a
difference is now carried. On AVX2, 500 signatures went from 23.9 to 11.9 µs each. The last carry was then split in two,
which removed the last 64-bit multiplications. With two lanes (SSE) a batch took 39 µs a signature against ACCP's 35,
so those machines, and any without the Vector API, still check one by one.

Squarings that wait for each other, as in a square root, take 27 ns and not 20. Looping inside the kernel made that 26
(AVX-512: 24 to 21), too little for a second copy of it.

## The sum

| Method | 21 keys | 41 | 128 | 500 | 2,000 | ACCP |
|---|---|---|---|---|---|---|
| Straus, a point in each lane (commit 738c0d3) | 16.8 | 13.1 | 11.1 | 10.5 | 10.3 | 33 |
| **Pippenger, a window in each lane** (replaced it in f2775fb) | 16.8 | 12.5 | 9.2 | 7.5 | 8.4 | 57 |

Neither row has known keys or the squaring. Textbook Pippenger reads and writes a bucket for each addition, which in
lanes is a gather and a scatter. `WeightedSum` sorts each window's terms by digit instead, keeps one running sum and
takes snapshots of it, so it only gathers.

In a real run the field was only about half of the cost of a check. Gathering missed the cache, and sorting digits, a
`TreeSet` of claims and 2.1 KB of garbage a signature made up much of the rest. So each thread now keeps its arrays
(0.8 KB of garbage), saved points have two limbs in a word, weights lie flat, and a table of recent signatures replaces
the set. Mean CPU µs a signature, for batches of 2,000 drawn by Zipf's law from two million keys, all variants side by side:

| Variant | AVX-512 | AVX2 |
|---|---|---|
| Before (1a840e1) | 8.3 | 12.7 |
| **After (2a72e50)** | **5.7** | **11.1** |
| In parts of 1,024, to stay in the cache | 6.6 | 11.5 |
| Touching all of a step's points before loading any | 5.9 | 11.9 |
| With a cache of 16,384 decoded account keys | 5.7 | 11.0 |

With AVX-512 and 2,000 different keys, the time goes to multiplying (21%), squaring (18%, mostly square roots),
gathering (16%, still cache misses), SHA-512 (about 7%), and nothing else above 4%.

- **Committee keys** are decoded once and kept with 2^128 times themselves, which halves the doublings: 21 signatures
  went from 16.8 to 12.0 µs, and 5 from 70 to 27. That takes 288 bytes a key. Tables of 18 KB a key came out about level
  on paper, before their cache misses, and were not built.
- **Account keys were not cached,** until they got [hints](flat-ledger.md). A key that repeats within a batch is decoded once and its weights are added. A cache
  that always hit would save about an eighth more. A real one saved 1%, as above: the hottest keys already repeat within
  the batch.

## Who checks together

- **Dispersers** checked each request by itself, and a request often has too few signatures to gain. `Intake` now lets
  parcels wait for company, until 64 KB have come or for half of the time left to the next cut. A fixed delay would have
  added to every transfer's latency; this one ends in time for the same batch, unless the check takes the other half.
  A failed joint check is repeated one transaction at a time, and the sender is then checked apart for a minute. So
  each member can spoil only the checks under way, once a minute, and never another's verdict.
- Tasks of 128 KB were tried first. They checked twice as far ahead of the fair queue, and the test of a member that
  dumps its books failed. The size was halved and the test left as it was.
- **Not merged:** a certificate's header with its holders, and a seal's two quorums. On paper each would save 0.03 of a
  core in the whole network.

## Signing

It stays in ACCP, whose engine keeps only its last key. Signing with a key that had to be loaded took 16 to 18 µs, and
10 with an engine of its own, which costs 150 bytes of heap and the native key. A key gets one at its third signature.

## Warming up

The first batch of 21 took 110 to 320 ms, several hundred times its warm cost. So `SignatureWarmUp` rehearses in the
background and the scheme uses ACCP until a rehearsal has won by half. That took 3 s and 0.6 to 1.8 s of CPU, and 8 to
19 s with twelve nodes on two cores.

A wrong guess: that the vector kernel would be what is slow to compile. It takes about 0.2 s. The optimising compiler
spent far more on the plain code that calls it, inlining everything into each caller: 2.9 s for the package. Giving it
only five kernels took 1.2 s and lost about 3% of the speed. With the squaring, and on a busier machine, it is 1.7 to 2.2 s.

The unsigned kernels warm up as the signed ones did: 2.4 to 5.4 s and 0.7 to 1.0 s of CPU, with either width.

The module `jdk.incubator.vector` prints a warning at start, so only nodes, `bench` and `campaign` ask for it. A program
that embeds the client gets the speed with `--add-modules=jdk.incubator.vector`, and the same verdicts without.

## Safety

- **A no is never final.** A batch that fails goes to the libraries, one signature at a time. A fault in our arithmetic
  could otherwise make a warm executor void a batch that a cold one accepts. It also bounds abuse: a bad signature
  makes a batch cost what it did before, plus one joint check.
- **A yes is final,** so the tests ask the equation directly. The coefficients are 128 bits of a hash of the whole batch.
- **Votes and holders' signatures** are checked together once there is a quorum. `Forgers` remembers whose signature was
  false, and checks that node's alone from then on, so a liar cannot keep spoiling the joint check.

The 65 edge cases get their verdicts alone, doubled and among others, with the key known and not. The field is tested
against `BigInteger` with every limb at its bound. The [long fuzz run](../docs/testing.md) was repeated on 2a72e50 in each
width, and never disagreed with the libraries:

| Vectors | Claims | Long batches, valid and as many spoiled |
|---|---|---|
| Eight lanes, AVX-512 | 3,000,636 | 1,000 |
| Four lanes, AVX2 | 3,000,140 | 1,000 |
| Four lanes, AVX-512's instructions | 1,500,077 | 1,000 |
| Two lanes, SSE, which no node selects | 1,500,078 | |

About a fifth of the
claims had points of mixed order, and a tenth of the spoiled batches held two errors that cancel in a plain sum. In the
first version, three planted faults each failed the short tests: coefficients of 1, a cofactor of 4, and ignoring the sign of x.

One bug was met, by the first honest batch: `limbs[0] += 19 * overflow(limbs)` reads `limbs[0]` before the call changes it.
