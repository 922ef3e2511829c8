# The cost of a message, and of starting a JVM

All figures are ours, on a 32-thread EPYC with AVX-512.

## Problem

At 40,000 transfers a second the 60 storage nodes took 5.7 cores. Stack samples put 30% of that in sending and receiving,
10% in a holder's own rules and checks, 15% on the disk's thread and 11% in the compilers. No single method had 3%. These
nodes run [mostly unoptimised code](one-machine.md), in which every layer of a library is paid for.

## Options

One thread sent a message to each of 13 others, ten times a second, with a node's JVM options. All the variants ran at the
same time, beside other work that kept the caches cold, so the rows compare with each other and with nothing else. These
are microseconds of the whole process for one message, both ends, in the last 24 s of a minute. It was a throwaway program.

| | 100 bytes | 50 KB |
|---|---:|---:|
| Netty and the JDK's TLS, as it was | 99 | 217 |
| The same, with the pooled allocator | 92 | 189 |
| The same as it was, with the optimising compiler (2 s more to compile, in each JVM) | 70 | 160 |
| Netty and BoringSSL | 89 | 169 |
| **The same, with the pooled allocator and three of Netty's switches** | **80** | **147** |
| Our own selector loop on the JDK's TLS | 76 | 134 |
| Netty with no TLS, as a floor | 57 | 96 |

Our own loop would be a little cheaper still, and would make us the owners of a TLS state machine. BoringSSL it is, with
the pooled allocator and only one of the switches (flight-recorder events off).

The starting design had set BoringSSL aside because it refuses Ed25519 certificates. It need not see one. Each process makes
a P-256 key, and its genesis key signs a certificate for that. This also removed our own security provider, which had been
put first in every JVM that embedded the client, and the native library never holds a key that signs for the ledger.

Two things came with it. A dialer that finds another network's name now waits before it hangs up, or the listener never
learns why and says nothing to its operator; a test caught that. And a large frame leaves in slices, because its buffer is now
native memory, which has a lower limit than the heap.

**What it gained.** Storage went from 5.7 cores at 20 batches a second to 5.4 at 26, in single runs. We had hoped for more:
the guess that forwarding plain pieces was most of storage's cost was wrong, and it is about a tenth.

## Starting

A network of 104 JVMs spends most of its start parsing and verifying the same classes. The JDK's ahead-of-time cache does
that once for a build, from a rehearsal of 12 s. A rehearsal that itself uses the cache takes 10.5 CPU-seconds, not 12.6.

- The JDK will not link classes ahead of time, or keep its profiles, in a JVM that has an incubating module, and the Vector API is one.
  So we get the smaller half of the feature.
- By default the cache is mapped at a random address, so every node rewrote and kept its own 47 MB of it. That is switched off,
  for local networks and trials only. A production node does not use the cache.

## Memory

The serial collector grows its old generation rather than collect it, so a storage node's heap reaches its maximum whatever it
holds. A disperser was 412 MB with a heap of 256 MB, half of it garbage. The heap is now 224 MB.
