# Cheaper links

## Problem

At 100 transfers a second the 104 nodes took 12 cores, and profiles gave about half of that to sockets, TLS and encoding. A throwaway program had halved the cost of a holder's
messages, from 1.11 ms a tick to 0.58, with a selector loop of its own and no Protobuf. So we expected to replace Netty.

**Method.** One real 13/15/4 network ran 200 to 500 keyed transfers a second on four cores of a Zen 5 that other work kept busy. Old and new nodes ran side by side in it, each with its own class cache,
which also showed that they understand each other. The figures are threads' processor time for a tick, over 15 to 25 s. Those of one run compare with each other, and with nothing else.

## What the profile said

| % of the process, without compilers | Orderer before | after | Holder before | after |
|---|---:|---:|---:|---:|
| Netty | 14.6 | 7.8 | 17.6 | 11.0 |
| Of that, its TLS handler, its pooled buffers and its way to the socket | 9.9 | 0.8 | 10.9 | 0.6 |
| Of that, its way from the socket, and its loop | 4.7 | 7.0 | 6.7 | 10.4 |
| The engine and BoringSSL | 4.2 | 4.3 | 4.0 | 6.2 |
| The kernel's sockets, and waking | 8.8 | 8.7 | 12.0 | 11.0 |
| Protobuf, and our code around it | 4.5 | 4.1 | 6.3 | 5.7 |
| Our links | 3.9 | 3.2 | 4.4 | 3.9 |

The two profiles are of different loads, and each is a share of its own total. The way from the socket now includes our use of Netty's buffers, which used to count with the handler.

The guesses that were wrong: frames for one peer already shared a write and a record, a broadcast was already encoded once, and a busy link already sent no pings.
Nothing was wasteful by structure. The code runs with cold caches and without the optimising compiler, so a message costs in proportion to the number of different methods that it passes. Calls through an interface alone take 6% of an orderer.

## What was kept

| Change | Its gain |
|---|---|
| **A proven link drives the TLS engine itself,** in four buffers that its loop shares, and writes straight to the socket | About 7 points of Netty's share |
| A link that waits for its turn is paused only once 8 KiB wait | An orderer of 31 made 59 calls of `epoll_ctl` a tick. Not timed alone |
| A frame of up to 2 KiB skips the count of its fields | 0.9% of an orderer or holder, by the profile |
| The dial plan rests while no link is missing, and otherwise looks only at those | 1.0 to 1.4 ms a second on each of 104 nodes, by a profile at full size |
| These four together | An orderer's loop: 7.22 to 6.32 ms, 8.67 to 7.83, and 7.35 to 6.45. A holder's: 3.72 to 3.15. A disperser's: 5.23 to 4.57, and 6.20 to 5.40. **That is 10 to 15% of a loop, and 6 to 11% of a node** |
| `MemberId` compares itself without method handles | It took 0.8% of all nodes, by the profile. Not timed |

Netty's handler still runs every handshake, so whatever a stranger can send meets the library and the old limits. We own only the loop around `wrap` and `unwrap`, which `TlsRecords` takes over in the round after a peer is proven.
Our first buffers for the handshake had a fixed 2 KiB. The limit on unproven input then paused a socket just short of a whole record, and `LinkCredentialTest` caught it.

The [emulated link](emulated-links.md) now also writes straight to the socket, and does not queue what may arrive at once. Its delays and rates are as before. It takes 3 to 4% of a node. **That is a gain for the measurement, and none for the product.**

## Dialing a node that is down

With three of 27 nodes killed every ten seconds, a holder's refused attempts took twice as long as its handshakes: about 0.8 ms each, of which the kernel has 40%. At full size about a hundred nodes and clients dial each node,
some twenty times in a start of ten seconds. We estimate 1 to 1.7 cores while all nodes restart.

After a refusal the dialer now waits up to 0.8 s, and then up to 1.6 s. That makes nine attempts of the twenty. The price is that a link returns 0.3 s later on average, and 0.8 s at worst.
Two old and two new holders then ran side by side on an idle ledger, while three others were killed four times, for 8 s. The old loops took 3.6 ms a second more than when calm, and the new 2.0.
That is 7 ms less for each restart and each dialer, and includes the cheaper dial plan. **It is one run.** Scaled to full size it would be about one core while all nodes restart, which was not confirmed.

A silent machine is dialed as before. We did not have the starting node dial everybody instead: clients cannot be dialed, and two ends that dial together waste a handshake, which costs six refusals.

## BBR

On an emulated link of 40 ms that losses had aged, a sudden block of 39 kB took 227 ms with CUBIC and 72 with BBR, at the median. So nodes ask for BBR on their links to nodes at other addresses than loopback.
A test shows that a socket takes the option. The gain was not confirmed between separate machines.

## What lost

| Attempt | Result |
|---|---|
| The loop sleeps 1 or 3 ms before it blocks, so that messages share a wake-up (`36beff81`) | An orderer's loop took 8.40 and 8.36 ms against 7.83, and a holder's 4.36 and 4.40 against 4.08. Few messages come that close together, and each nap is one more wake-up |
| The optimising compiler for the allocation of lambdas, which takes 3% of a node | 7.48 ms against 7.83 in one run, and 6.48 against 6.45 in another. The time is a cache miss on the class, whoever makes it |
| Huge pages for all of a JVM's anonymous memory, without the class cache | 3% of a loop, and no better than with the cache |
| Fewer keep-alive probes | Not built. Those of 8,000 idle connections take about a tenth of a core, and a slow link needs the first after one second |
| Our own selector loop | Not built. Netty is left with 8 to 11% of a node, and the JDK's channels would take perhaps half of that. They also cannot set `TCP_USER_TIMEOUT`, which ends a dead link in 10 s, nor choose BBR |
| Messages without Protobuf's objects | Not built. They take about 3% of a node, and every message would need a reader and a writer by hand |

## What is left

The prototype's halving was of a program that did nothing else. In a real node the transport that any design needs, which is the kernel and the cipher, takes 12 to 15%, and all that we could still remove about 10%.
The target of 4 cores therefore needs fewer messages and syncs, and cannot be had from cheaper ones.
