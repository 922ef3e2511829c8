# B220. The clients' process grew to tens of gigabytes after an outage

Found by a developer or a reviewer during the fixes. Which of them was not recorded.

## How it showed

In `campaign --size full --only storms`, the process that holds the 45 clients grew to 73 GB, and the kernel killed it. After another outage it reached 21 GB of the 24 allowed.

It was reproduced on the small network with `bench --rate 4500 --duration 70 --accounts 20000`, and `5000,pause,execution:0-2,40000` as the fault. Near the end of the outage the clients were confined to one processor,
as they in effect are on a machine with 104 nodes. The live heap grew to 2.6 GB, and went on growing while the backlog shrank. With processor to spare, an outage of ordering took only 0.4 GB.

| In the histogram at the peak | Instances | MB |
|---|---:|---:|
| `Hash`, nearly all in Merkle paths | 27,631,257 | 1,326 |
| `ProvenResult` | 1,959,553 | 47 |
| Checks that wait in `ResponseVerifier` | 216,784 | 9 |
| `PendingTransaction`, the backlog | 171,968 | 7 |

## Cause

About 2 GB was honest executors' replies that waited for their checks: eleven results for each open transfer. A client that is short of processor finds its receipts late, asks for them again, and falls further behind ([B38](B38-reads-behind-a-backlog.md)).
Its only bound was 2^20 hashes for each executor, which is about 65 MB. For 13 executors and 45 clients that is 38 GB.

The process took about twice its live heap: 4.9 GB were committed for 2.6 GB. And `bench` and `campaign` let it have 70% of the machine, beside nodes that need 50 to 75 GB of 125. That accounts for the 73 GB by arithmetic; no histogram was taken at full size.

## Fix

- All the replies that wait in one client may hold 100 MiB, counted in bytes ([B45](B45-heavy-replies.md)). For 45 clients that is 4.7 GB. The backlog is at most 16,384 transfers for each member, at about 2.4 kB each, which is 1.8 GB.
- A client asks again only as fast as each executor answers ([B38](B38-reads-behind-a-backlog.md)).
- The heap of `bench` and `campaign` is a quarter of the machine's memory.
- The heaps that genesis allows 13 executors add up to more than one machine has. So `MemoryGuard` stops a run on a fresh full-size network, and kills its nodes, once the machine has under 2 GiB available.

## Cost

A very long run may need a larger heap in `GRANARY_JAVA_OPTS`. A run that the guard stops leaves the nodes' logs and no record. The guard reads `/proc/meminfo`, so it works only on Linux, and does not see a container's limit.

## Tests

`ResultsAfterOutageTest` has 13 executors answer one client that falls behind. Without the bound the client held 577 MB of their replies. `MemoryGuardTest` tests the guard's watch, but not the stop itself.
The small case was run again with an early version of the two fixes in the client: the live heap peaked at 1.6 GB, of which about 0.6 GB was the backlog, and every transfer was saved. No full-size run was made.

## Attempts to break it

No run with processes was made. Watches of others' transactions could still bring each result 65 times, though within the same 100 MiB: see [B281](B281-watched-backlog.md).

`MemoryGuard` still does not see a container's limit. It is in no release, and in a container the kernel kills only that container's processes, so it was left as it is.
