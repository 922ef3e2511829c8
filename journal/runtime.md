# The runtime: links, disks and processes

The layers see only ports. This is what stands behind them on a real machine, and why. Figures were measured on a
32-core VM that other work was using at the same time, one run each unless it says otherwise, so read them as orders of
size. Options marked "argued" were not built.

## One thread for a machine and its sockets

104 nodes share 32 cores in our tests, so a wake-up is the cost to avoid. A machine runs on its sockets' event loop:
a message is read, decoded and handled with no hand-over, and whatever the events of one round send shares one write.
Handshakes, disk writes and tasks have other threads.

The price is that one peer could keep that thread. So a link gets a turn of 1 ms, shared among all of one member's
connections. When the turn is over its socket is not read until the others have had theirs, and the flood backs up in
the flooder's own queue. Callbacks from workers and the disk take turns in the same way, because Netty would otherwise
run them for a long stretch before looking at a socket or a timer.

| Bound | Value |
|---|---|
| A frame | 4 MiB; 64 KiB into an orderer from anybody but an orderer |
| Queued for one peer | 4 MiB, then messages are dropped; `hasRoom` is false from 1 MiB |
| Half-read and unsent frames of one node, or of one member's clients together | 16 MiB |
| Connections of one member | 64 |
| Unfinished handshakes | 512, for 20 s each; then the oldest from the busiest address makes room |

Only one write is with a socket at a time. Netty's TLS handler takes a buffer of a whole record (16 KB) for even the
smallest write, so a queue of small writes to a peer that does not read would have been far larger than its count of bytes.

These bounds are per peer. A third of all nodes and many members, all filling theirs at once, could still exceed the
256 MB heap that a local network gives a storage node. That has not been tried.

## Dead links

Heartbeats were argued against: one a second each way on 10,000 connections is 20,000 wake-ups a second. The kernel
does it instead (keep-alive after 5 s, now 1 s; dead after 10 s without an acknowledgement). Measured with machines that do
nothing: **104 nodes and 45 clients, 10,036 connections, 0.03 cores** in all the nodes together. The kernel's own work on
the probes is not in that figure.

What this cannot see is a paused process, whose kernel still answers. The layers have their own timers for that.
Redialing backs off to at most 0.8 s.

## Handshakes

The starting design measured the JDK's Ed25519 at 530 µs a check against ACCP's 35, and a full network makes about
20,000 handshake ends as it starts. The JDK's TLS takes the first provider that offers an algorithm, so a small provider
of ours goes first. It offers the ledger's own Ed25519, and ACCP's ECDH on P-256 (ACCP 2.5 has no X25519). Putting all of
ACCP first would also have replaced the hashes, ciphers and randomness of any application that embeds the client; as it is,
such an application gets our Ed25519 verification and ACCP's ECDH. TLS signs through the same `Signer` as everything else.

Measured: 45 clients in one cold JVM made their 4,680 links in 6.2 s. The nodes' handshake threads spent about 3 ms
on each end, since most of that code never runs often enough to be compiled well.

That was the first version. Links now run on BoringSSL; see [the cost of a message](link-cost.md).

The network's hash is the application protocol's name, so a member with the wrong genesis file is turned away with a
clear reason even though its key is right.

## The disk: failure is not damage

A disk that **fails** has lost nothing, so the node halts and tries the same data again every second, once 64 MiB are
free. **Damaged** data is set aside (the first and the latest copy are kept) and the node starts as one that has lost its
disk. Only a bad checksum, a missing file or an unreadable record counts as damage; every other error is a failure,
because a wrong verdict of damage throws good data away.

RocksDB's recovery modes each have a gap:

- Its default, point in time, stops quietly at the first bad record, and so forgets votes that were synced after it.
- Absolute consistency calls the torn tail of an ordinary crash damage. A power cut would wipe every node at once.
- Tolerating a torn tail is what we want, but a log that was cut short, or deleted, looks just the same.

We first used the last, with an unsynced mark beside the log. That missed [a hole in the middle](bugs/B4-hole-in-the-store.md), and took
[an ordinary power cut on ext4](bugs/B6-torn-write-taken-for-damage.md) for damage. Now the replay stops at the first bad record, and the store decides for
itself whether anything confirmed is gone: it counts its commits, and syncs the mark before it confirms one. `DamageSweepTest` flips, zeroes, cuts and deletes.

Recycling log files would make each sync cheaper, since the file's size would not change. It
hides where a log ends, so it is off, as is preallocation. On a full network that had just
started, one orderer's 45 syncs took 4 ms at the median and 41 ms at most.

Values of 2 KiB and more go to blob files. RocksDB's own collection of them rewrites the oldest quarter at every
compaction, garbage or not, and a storage node's files hold almost none. With no collection, one kept piece would pin a file of
expired ones for ever. So it is switched on only for a sweep, when half of the space is garbage (argued; the test checks
that space comes back, not what it costs).

**A really full disk:** one node of each layer had its data on a 100 MiB tmpfs, which was then filled. All three reported
`halted` with the reason, transfers went on settling, and all three were `ready` within 4 s of the space being freed,
with their data. The test that runs everywhere injects the error instead.

## Starting 104 JVMs

`up --size full --accounts 2000000` took 33 s: 5 s for the keys, 4 s to create and launch the nodes, 22 s until all
were ready. The largest resident sizes were 174 MB (ordering), 166 MB (storage) and 690 MB (execution), before any load.

Starting cost 734 core-seconds, of which 347 were the compilers and 173 the main threads loading classes. The starting
design guessed 500 for compiling. With machines that do nothing, start and links alone cost 534.

An ahead-of-time cache (`-XX:AOTCache`, trained on one storage node) brought a resumed start to 510 core-seconds and
15 s. But it must be trained again after every build, which takes a node's start and about 5 s more, so the first `up` gains
nothing. It is not used; `GRANARY_NODE_JAVA_OPTS` can pass it.

Native libraries are unpacked once into the network's folder. Otherwise every killed node would leave 27 MB in `/tmp`.

A small network also comes up on two cores, and `LocalNetworkIT` passes there in about 100 s. At full size, by hand and
with no load: SIGKILL of all 104 and then `up` resumed in 33 s on a very busy machine; with 10, 20 and 4 nodes killed a
transfer settled; with an 11th orderer killed the answer was unknown, and that transfer ran once when the orderer returned.

## Not killing a stranger

A pid file holds the process id, the boot id, the process's start in clock ticks, and the folder's own path. Java's
start time was not enough: it is computed from the boot time, which moves when the clock is set, and Java calls a dead
process alive until somebody reaps it. The path means that `down` in a copy of a folder leaves the original running.
