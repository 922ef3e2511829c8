# The field in doubles, and longer equations

Signatures were the largest part of an executor's work: 222 of its 738 ms a second, at 31/60/13 and 15,000 transfers a second with only AVX2. That is 15 µs a transfer.
A transfer brings an estimated 1.2 to 1.4 signatures, since members sign their claims in small groups. Half of the time was the weighted sum, and a quarter square roots.

The loops below ran old and new code by turns in one JVM, on a busy Zen 5. They give the median of thread CPU time, for signatures drawn by Zipf's law from two million keys. "AVX2" is `-XX:UseAVX=2`.

## The field

[The first field](batch-verification.md#the-field) had nine limbs of 29 bits, because AVX2 multiplies only 32 bits by 32. A multiplication was about 270 vector instructions, and needed 22 registers where AVX2 has 16.

A fused multiply-add computes all 106 bits of a product before it rounds, so two of them can give both halves of it. Five limbs of 51 bits then take 25 products of five instructions each, about 190 in all, and 16 registers.
An earlier trial of doubles lost because it used twelve limbs of 21 bits, whose products needed no rounding.

| | AVX2, before | After | AVX-512, before | After |
|---|---:|---:|---:|---:|
| A multiplication of a vector, ns | 31.4 | 20.9 | 40.2 | 25.2 |
| A squaring | 21.0 | 14.9 | 22.1 | 16.7 |
| A signature among 2,000, µs, without its SHA-512 | 6.5 | **4.7** | 5.6 | **4.4** |
| Among 500 | 7.6 | 5.3 | 6.5 | 5.0 |
| Among 170 | 9.9 | 6.7 | 8.5 | 6.0 |
| Among 30 | 18.3 | 12.5 | 16.2 | 12.2 |

A second run gave 31 to 35% less with AVX2, and 20 to 25% with AVX-512. Dispersers and the checks of certificates gain alike.

Java rounds only to the nearest, so limbs are signed, and the low half of a product may be negative. A product of limbs must stay within 2^102 of zero, so two sums cannot be multiplied.
The saved points therefore hold -dxy: each of an addition's last four products then has a difference, which is carried, as one factor. The arithmetic is exact, and the same on every processor.

| Tried | Result |
|---|---|
| Four squarings side by side, not two | No gain: the processor is already full |
| The Vector API without bounds checks | No gain beyond the noise, as before. The profiler charges a kernel's time to its first check |
| Gathering the next points before adding these | From 3% better to 4% worse, in three runs |
| Adding the high halves inside the multiply-add | On paper: a column of five products overflows the exponent's range |
| Coefficients of 64 bits | Rejected. It would save a quarter of the sum, but the coefficients follow from the batch, so a forger could search for a pair of errors that cancel |
| Dispersers send the x of each R | Not built. It would save the square root, now a quarter of 4.7 µs, for 32 more bytes a signature on every link and disk |

## Waiting for company

An executor checked the first batch of a tick at once, and the others when that task had ended, so an equation had a few hundred signatures. Yet on links of 40 ms a batch is forwarded about 100 ms before its block is final.

A forwarded batch now waits for a third of the average lead, and for half a tick at most. Batches that fill a task do not wait, nor does any batch that is ordered. A fixed delay would have added to the median where links are short.
A task now takes up to 64 batches, since members' own lanes make 45 thin ones a tick. By the table, a signature costs 4.7 µs and not 6.7, or 12.5 in the thin lanes.

## How far from the roofline

With AVX2 the field is now 60% of a check, gathering points 12%, and the scalars 6%. The kernels run at about two vector instructions a cycle, on a processor whose other thread is busy.
Among 2,000, a signature needs about 80 multiplications and 80 squarings of a vector, which is 2.9 µs at their present cost.

At full size, signatures then took 173 ms of an executor's second, where they had taken 222. Those are single profiles on different machines, and the later one was the slower and had nearly all transfers in thin batches.

## Checks

`FieldTest` compares each operation with `BigInteger`, with limbs at both bounds and at powers of two, where a rounding ties. [The long fuzz run](../docs/testing.md) took a million claims and 1,000 long batches in each width, and never disagreed with the libraries.

A second reading by a model derived the bounds at every call and found no fault: a product of limbs reaches three quarters of 2^102, and a column 220 of the 256 times 2^50 that `Field` assumes.
Over a million products in each width, with limbs at or near their bounds in every pattern of signs, agreed with `BigInteger`, and the edge cases' verdicts held without FMA and under the quick compiler.
Only one gap showed: dropping the carry from the addition of two points passed the curve's tests and the short fuzz run, so `FieldTest` now adds points whose limbs are at the bounds.
Without FMA a batch is over 100 times slower than the library, so the warm-up never approves it; where AVX2 is present all the same, the warm-up spends about an eighth of a core for ten minutes before it gives up.

## In a network

One network of 4/4/4 ran two executors of `ce8b353f` beside two with these changes, [the hashing](hashing-in-groups.md) and [the start's](executor-restart-cost.md). All four restarted together, at 6,000 keyed transfers a second among 2 million accounts.
Its four cores were overloaded at first, and shared with other work, so read the ratios. It saved 748,957 transfers with no violation. Its last root was not judged, because the benchmark had not started these executors.

| | AVX2, before | After | AVX-512, before | After |
|---|---:|---:|---:|---:|
| CPU seconds in the first 90 s | 49.5 | 45.1 | 47.7 | 43.6 |
| Then, the workers' µs a transfer | 26.1 | 20.4 | 20.1 | 17.5 |
| The loop's, which depend on how many clients chose that executor | 20.5 | 24.5 | 23.4 | 23.5 |

**The target of 14 µs in all is missed.** The workers' fifth is 3 to 6 µs, and the loop and the disk gained nothing that this run shows.
