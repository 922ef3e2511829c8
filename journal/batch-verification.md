# Batch verification

## The problem

With a signature on each transfer, 40,000 transfers a second need 560,000 checks a second, and certificates about
110,000 more. The native library, ACCP, takes 33 µs a check on a quiet core and about 50 µs when every hardware thread
is busy. That is the whole machine. A check had to become at least three times cheaper, under
[the same rule](signature-rule.md).

All figures here were measured, by timing loops that are not kept: thread CPU time, JDK 25, a Zen 5 EPYC at a load
average of 50 to 250. The noise is up to twofold, so each is given beside ACCP's in the same process. Read the ratios.

## The result

Microseconds for each signature, through `Ed25519.verifyAll`, hashing included, in a warm loop:

| Batch | Compilers | Together | ACCP | Ratio |
|---|---|---|---|---|
| 2,000 different keys | an executor's | 14.1 | 75 | 5.3 |
| 500 different keys | an executor's | 7.1; 10.0 in a busier minute | 43; 76 | 6.0; 7.6 |
| 200 different keys | an executor's | 9.4 | 48 | 5.1 |
| 128 different keys | a storage node's | 16.4 | 72 | 4.4 |
| 16 different keys | a storage node's | 21.6 | 43 | 2.0 |
| 41 committee keys | a storage node's | 14.9 | 59 | 4.0 |
| 21 committee keys | a storage node's | 14.1 to 17.7 | 54 | 3.1 to 3.8 |
| 5 committee keys | a storage node's | 27 | 37 | 1.4 |

**Short batches miss the target.** A call costs 150 to 250 µs however short it is, much of it one chain of doublings
that uses a single lane. Five committee signatures straight after a sleep, with cold caches, took 51 to 58 µs each,
which is no gain. Fewer than 8 claims, or 5 by committee keys, go to ACCP.

## The field

The time for one multiplication. Each vector figure is for eight.

| Kernel | ns | |
|---|---|---|
| Scalar, five limbs of 51 bits, `unsignedMultiplyHigh` | 40, where the vector kernel took 47 | seven times dearer for each number; dropped |
| Vectors, nine limbs of 29 bits, a counted loop over rows | 41 | the compiler unrolled it and spilled registers |
| The same, with a loop that counts by shifting | 29 | |
| **The same, with constants loaded from arrays** | **27** | the instructions alone would take about 19 |
| **Squaring, written out** | 31, where multiplying took 46 | a quarter of a second more to compile |
| Multiplying with AVX2, four lanes | 114, on the busy machine | never won a rehearsal in 60 s; narrow vectors no longer try |

Doubles with fused multiply-add were not built. Here an FMA and a 64-bit integer multiplication both took 0.16 ns, and
exact products in doubles need 144 of them against 81, or several instructions for each. Loops for the compiler to
vectorise by itself, as in [the erasure code](erasure-code.md), were not built either: they need hundreds of lanes, and
a certificate has 21.

## The sum

| Method | 21 keys | 41 | 128 | 500 | 2,000 | ACCP |
|---|---|---|---|---|---|---|
| Straus, a point in each lane (commit 738c0d3) | 16.8 | 13.1 | 11.1 | 10.5 | 10.3 | 33 |
| **Pippenger, a window in each lane** (replaced it in f2775fb) | 16.8 | 12.5 | 9.2 | 7.5 | 8.4 | 57 |

Neither row has known keys or the squaring. Textbook Pippenger reads and writes a bucket for each addition, which in
lanes is a gather and a scatter. `WeightedSum` sorts each window's terms by digit instead, keeps one running sum and
takes snapshots of it, so it only gathers.

At 500 keys the time now goes to multiplying (about 26%), squaring (24%, mostly square roots), gathering (17%), SHA-512
(7%), and nothing else above 5%.

- **Committee keys** are decoded once and kept with 2^128 times themselves, which halves the doublings: 21 signatures
  went from 16.8 to 12.0 µs, and 5 from 70 to 27. That takes 288 bytes a key. Tables of 18 KB a key came out about level
  on paper, before their cache misses, and were not built.
- **Account keys are not cached.** A key that repeats within a batch is decoded once and its weights are added. A cache
  that always hit would save about an eighth more. The figures above have no repeats.

## Warming up

The first batch of 21 took 110 to 320 ms, several hundred times its warm cost. So `SignatureWarmUp` rehearses in the
background and the scheme uses ACCP until a rehearsal has won by half. That took 3 s and 0.6 to 1.8 s of CPU, and 8 to
19 s with twelve nodes on two cores.

A wrong guess: that the vector kernel would be what is slow to compile. It takes about 0.2 s. The optimising compiler
spent far more on the plain code that calls it, inlining everything into each caller: 2.9 s for the package. Giving it
only five kernels took 1.2 s and lost about 3% of the speed. With the squaring, and on a busier machine, it is 1.7 to 2.2 s.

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
against `BigInteger` with every limb at its bound, with eight lanes and with four. The [long fuzz run](../docs/testing.md)
agreed with the libraries on 3,000,022 claims, in 265,764 valid batches and as many spoiled ones. About a fifth of the
claims had points of mixed order, and a tenth of the spoiled batches held two errors that cancel in a plain sum. Three
planted faults each failed the short tests: coefficients of 1, a cofactor of 4, and ignoring the sign of x.

One bug was met, by the first honest batch: `limbs[0] += 19 * overflow(limbs)` reads `limbs[0]` before the call changes it.
