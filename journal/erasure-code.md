# The erasure code

## The problem

Every batch is coded 20-of-60 by its disperser, then decoded and coded again by each of 13 executors. A burst is
20 MB/s. The starting design measured Java's Reed-Solomon libraries at 45 MB/s, which is most of a core on every
executor, and proposed a Vector API kernel: 1,400 MB/s once compiled, under 1 MB/s until then.

## What was tried

Encoding 512 KB at 20-of-60, one thread, JDK 25, an EPYC with AVX-512. These are best-of-four timing loops, not
JMH, so read them to about 20%. A dash was not measured.

| Kernel | MB/s | AVX2 only | C1 only | First call |
|---|---|---|---|---|
| A 64 KB multiplication table, byte by byte | 53 | – | – | 50 ms |
| Vector API nibble lookup, one input and one output at a time | 649 | 170 | under 0.5 | 231 ms; 6.8 s with C1 only |
| Vector API, tuned (the starting design's figure; not rebuilt) | 1,400 | – | – | – |
| Longs: 32 multiples of each input, then two XORs for each coefficient | 435 | 439 | 63 | 25 ms |
| Longs: subset sums of five inputs, Horner's rule over the coefficients' bits | 615 | 437 | 91 | 19 ms |
| **The same, with doubling and adding in one pass** | **663** | **567** | **159** | **16 ms** |

Slices of 256, 512 and 1,024 words gave 581, 663 and 643 MB/s.

## The choice

The last row, which departs from the starting design. It is plain Java that the JIT vectorises by itself. Against
a tuned Vector API kernel it costs about 0.4 ms more for a full batch, or 1.6% of a core at burst rate. For that:

- A node that has just restarted, which is when it has most to decode, does not meet a thousand-fold cliff.
- There is one kernel, where the Vector API needs a second for small pieces and cold JVMs.
- It does not depend on an incubator module, so there is no flag for embedders to forget, no API that may change
  with the next JDK, and no warning on every command's standard error.

The finished class, including its copying and allocation:

| Data | Encode | Decode from parity alone | Decode from the plain pieces |
|---|---|---|---|
| 500 KB | 926 µs | 544 µs | 47 µs |
| 25 KB | 64 µs | 82 µs | 3 µs |
| 500 B | 9 µs | 29 µs | 1 µs |

Decoding solves only for the missing data pieces, so nothing is cached.

The matrix is ISA-L's Cauchy matrix. Every square part of it is invertible, which ISA-L's Vandermonde matrix does
not promise at this size, and an auditor can check a batch with a library that we did not write. The tests compare
36 encodings with ISA-L 2.30; `isal-vectors.c`, beside the vectors, makes them again.

## A wrong turn

The first timings put every kernel under 100 MB/s. They were taken on a large, untouched heap in a virtual machine;
with a small heap and `-XX:+AlwaysPreTouch` the two fast kernels of that round ran five to seven times faster. So they most likely measured
the first touch of fresh memory, a cost that nodes with large young generations will pay too.

## Hashing the pieces in lanes

Of checking a batch's coding, hashing the 40 parity pieces cost as much as making them. `Sha256Lanes` took only inputs of up to five blocks, and transposed them word by word. It now takes any length, transposes by
perfect shuffles of vectors, and extends the schedule between the rounds. The coder also keeps its half megabyte of sums from one batch to the next. Thread CPU time, best of 30, on a busy machine, over two runs:

| | Before | Now | With AVX2 only: before; now |
|---|---:|---:|---:|
| SHA-256 of 64 bytes, in bulk | 58 to 64 ns | 61 to 64 | 120; 119 |
| Of 430 bytes | 309 to 345 ns | 169 to 178 | 352; 318 |
| Of 11,000 bytes | 6.5 to 6.9 µs | 3.9 to 4.1 | 6.4; 6.5 |
| Checking a batch of 90 transfers | 168 µs | 132 with the lanes alone; 103 with the sums kept | 172; 130 |
| Of 450 | 571 to 659 µs | 522 to 529 | 527; 543 |

That is 23 ns a block. Generated straight-line code reaches 16, on inputs that are padded already. With AVX2, eight lanes take a third longer than the processor's SHA instructions, so the warm-up leaves them off.
Short inputs gained nothing: copying them in and their hashes out costs as much as before. A Vector API coder at 2.2 GB/s would save about 0.5 µs a transfer more, and was not built, for the reasons above.
