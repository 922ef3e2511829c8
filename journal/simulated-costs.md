# Links and work in the simulator

## The problem

On 33 real machines, 62980ae made honest members wait 10 to 195 s under faults for which the simulator showed under 2 s.
Its links had no rate and its work took no time, so a second copy of a transfer cost nothing. Such failures had to become
visible on one core, in a way that survives a change of protocol.

## The model

It is off unless a world is given [`Hardware`](../testing/simulator/src/main/java/granary/testbed/sim/cost/Hardware.java), so every
other seed keeps its trace. Nothing in it knows a message's type.

**Links.** Each message is encoded for its size. It waits in an outbox with the runtime's bounds: no room at 1 MiB, dropped
at 4. A link's connections take turns of 16 KB, and what arrives queues for the receiver's link. Each connection has a
congestion window that starts at ten packets, shrinks by three tenths at a loss and decays when idle. A lost packet holds up
those behind it. So 40 ms and 0.1% loss allow one connection about 1.4 MB/s, whatever the link's rate. A throttle puts all
connections in one queue of 1,000 packets.

**Work.** A process has the runtime's threads: the machine's own, four workers (eight in an executor), two background workers
and the disk's. An event runs in an instant while its cost is added up. The thread is then busy for that long, and the event's
messages, tasks and writes begin at the end. Links take turns of 1 ms on the thread, and threads turns of 3 ms on shared cores.
At an orderer the storage nodes' links share one turn, as in the runtime. They rotate within it, where the runtime serves the one that has used least.

| Work | Cost | From |
|---|---|---|
| Any event | 20 µs | assumed: the part of a message's cost that is waking a thread |
| A frame, at each end | 30 µs, and 0.7 ns a byte | with the event, [the measured](link-cost.md) 80 µs for 100 bytes and 147 for 50 KB |
| Signing; checking one | 17 µs; 50 µs | [measured](batch-verification.md) |
| Checking together | 250 µs, and 11 µs each | measured there, with AVX2 |
| Checking a piece | 0.75 ns a byte | [measured](executor-cost.md) |
| Coding or decoding a batch, with its hashes | 5 ns a byte | measured there for decoding: 2.4 µs a transfer |
| Applying a transfer and answering its watch | 6 µs | measured there, on the applying thread. [Half comes before the echoes](echo.md#what-it-costs) |
| A client's transfer, without signatures | 30 µs | fitted to the clients' cores in [the batch comparison](batch-size.md) |
| A write | 100 µs, and 1 ns a byte | estimated from the disk thread's 15% of a storage node |
| A sync | 1 to 4 ms more, in groups | the simulator's usual; [2 to 3 were measured](before-the-lanes.md#on-separate-machines) |
| A node, whatever its load | 5% of a core | fitted: compilers, collectors and the kernel |
| Starting a node again | 6 s of one core, ± a quarter | a restart [took 6 to 8 s](figures-under-faults.md#a-day-of-history) |
| Cold code after that | three times the cost, falling to once over 20 s | assumed |

Signatures are counted in a wrapper of the scheme, and coding in a subclass of `BatchCode`. Two figures are read by name, and
a new protocol must keep them: an executor's `results`, and the `bytes_cut` of whoever disperses.

**Scale.** We meant to let one transaction stand for many, and `--weight` does: it has the size and the costs of up to 16
transfers. But it saves little, because the time goes to messages and bytes. Forty quiet seconds at 15,000 a second take
80 to 100 s of one core unscaled, and 55 s with a weight of 8. So the default is not to scale. A weight shrinks watches and
receipts on the wire, and loosens every limit that counts transactions, such as the client's window. A collapse takes about
three seconds for each simulated one, and 10 GB or more, since every node's disk is in the heap.

## Against real runs

All simulated runs are of 62980ae's protocol. The real figures were given, or come from the pages named. Costs were fitted only
to runs without faults.

| No fault | Real | Simulated |
|---|---|---|
| One machine, 25,000/s shared: median; worst p99 | [146; 277 ms](batch-size.md) | 118; 173 ms |
| Its cores, of ordering / storage / execution / clients | 4.3 / 4.8 / 6.6 / 1.6 | 2.9 / 5.0 / 5.4 / 1.9 |
| Its MB/s sent, which were not fitted | 15 / 208 / 13 / 14 | 15 / 219 / 13 / 15 |
| One machine, 40,000/s shared: worst p99; cores | [277 to 352 ms; 18.5](../docs/performance.md) | 184 ms; 18.1 |
| One machine, 15,000/s each: worst p99; cores | 212 to 252 ms; 17 | 167 ms; 15.8 |
| Three sites, 40,000/s each: median; worst p99 | 490; 1,100 ms | 481; 739 ms at 500 Mbit/s. At 400, 537; 851. At 300 it does not keep up |

The real links of the fault runs are known only to have carried "a few hundred Mbit/s", and their fault schedules only in
outline. So each row ran on three kinds of hardware, all with three sites, 40 ms, 0.1% loss and 15,000 a second. These are
worst p99s in seconds, one for each seed. The files are in [`scripts/faults`](../scripts/faults).

| Faults, and seconds of load | Real | A link each, 200 Mbit/s | 33 machines, 300 | 33 machines, 500 |
|---|---:|---:|---:|---:|
| None | 0.7 | 0.6 | 0.6 | 0.5 |
| `power-loss.csv` with `--power-loss`, 100 | 90, 195 | **60**, **105**† | 55, **78**‡ | 39, 32 |
| `delay-ramp.csv`, 80 | 21.6 | 2.5 | 8.3, 7.1 | 9.8, 9.3, 11.8 |
| `throttled-dispersers.csv`, 70 | 10.4 | 4.6 | 2.0 | 1.6, 6.6 |
| `withhold-and-dawdle.csv`, 40 (50 at 300) | 8.9 | 20.8 | 30.5 | 15.0 |
| `flood-and-censor.csv`, 40 (50 at 300) | 17.5 | 64.5 | 51.0 | 4.6 |
| `lie.csv`'s lies, with the stand-ins spared, 40 | 3.0 | | | 2.6 |

† With a weight of 4, and before the costs were fitted. ‡ With a weight of 4. The first figure of each row at 300, but for the
throttle's, is of c991374, whose holders verify a piece before they charge for it.

**The collapse is reproduced in the bold runs.** From the nodes' return until the load ended they saved 7,500 to 10,000 of the
15,000 a second that were offered, and the backlog grew for as long as the load lasted. With 500 Mbit/s the ledger recovered,
30 to 40 s after the nodes were started, and one run at 300 recovered after 55 s. Clients and storage sent two to three times their usual
bytes, while only 1.2 to 1.5 times the transfers' bytes were cut into batches. So a limit of twice the bytes dispersed would not
by itself have caught this collapse.

**The ramp and the throttle show, but are understated:** the ramp by half on shared machines, and the throttle by a third to six
sevenths. One seed's throttle stayed under 2 s. The lies are overstated on thin links. The simulator therefore shows which faults
hurt, and no more than the order of the wait. Judge a design on several seeds and on all three kinds of hardware.

```sh
./granary sim --load 15000 --links 40:200 --sites 3 --loss 0.1 --duration 100 --faults scripts/faults/power-loss.csv --power-loss
./granary sim --load 15000 --links 40:500 --sites 3 --loss 0.1 --shared-machines --duration 80 --faults scripts/faults/delay-ramp.csv
```

## Wrong guesses

- The measured costs alone gave ordering and storage only a quarter and two fifths of their real cores. The cost of one more batch
  was about right, so the rest became a standing share, and not a factor on all work.
- A throttle first shared its rate fairly among connections, which gave 2.0 s at 500 Mbit/s and 6.1 s at 300. One queue for all is
  more like a real shaper, and we expected it to close the gap. It made no difference that the seeds' scatter would let us see.

## What it cannot show

- **Tails.** There are no pauses of the collector, noisy neighbours, jitter or slow disks, so a quiet p99 is a quarter to a half too low.
- **Work that is not counted.** An event costs the same whatever it computes, so a scan of a long queue is free. So are reads from
  disk, handshakes, and hashing outside the batch code, unless it is part of a transfer's fixed cost.
- **The network's own work.** The real machines' traffic went through tunnels on their own cores. TCP here has no retransmission
  time-outs that back off. Processes that share a machine talk through its link.
- **A large state.** There are 4,500 accounts, which cost as two million do, and no reads. Snapshots and checkpoints are small. All
  nodes take equally long to start, whatever they must load.
- **Members that lie.** A faults file can slow a member's link, and nothing else yet. `LoadRun` lets a caller add clients of its own.
- **Wrong answers,** beyond those that a client's own checks refuse. The checkers do not watch these runs.

The dispersed bytes are those of processes that never lied, so the ratio falls below one when liars did the dispersing.
