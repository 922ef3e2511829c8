# Machines behind ports, and who handles a failing disk

*Decided on paper, before any measurement.*

## Problem

The same logic must run on real sockets and in a simulator where one seed gives one trace. It must also survive a full disk,
a failed sync and rotten bytes, in each of three layers.

## Options

**Shape.** A machine could return a list of effects for its caller to perform, as etcd's Raft does. That leaves "sync before
you send" to every caller. With callbacks on small ports, the rule is written once, where the vote is signed:
`disk.sync(writes, () -> send(vote))`. Virtual threads would read better still, but have no supported deterministic
scheduler.

**Disk failures.** Each layer could handle each failure at each write. After a failed sync nobody knows what is on disk, so
every handler would have to rebuild its state from the disk anyway, which is a restart. So the host turns a failed write
into a crash, and damage into an empty disk. Each layer then has two recoveries, both of which the simulator draws often.

The price: one rotten block costs a node its whole store, and it counts as faulty until it has refilled. The damaged folder
is set aside rather than deleted.

**Encoding.** Almost every message is made of signed structures that need a fixed layout anyway, so Protobuf is only the
envelope. We kept it for unknown-field tolerance and a schema that other languages can compile, at the cost of one mapping
class for each family and one more copy of each frame.
