# Links and work in the simulator

## The problem

On 33 real machines, 62980ae made honest members wait 10 to 195 s under faults for which the simulator showed under 2 s.
Its links had no rate and its work took no time, so a second copy of a transfer cost nothing. Such failures had to become
visible on one core, in a way that survives a change of protocol.

## The model

It is off unless a world is given [`Hardware`](../testbed/src/main/java/granary/testbed/sim/cost/Hardware.java), so every
other seed keeps its trace. Nothing in it knows a message's type.

**Links.** Each message is encoded for its size. It waits in an outbox with the runtime's bounds: no room at 1 MiB, dropped
at 4. A link's connections take turns of 16 KB, and what arrives queues for the receiver's link. Each connection has a
congestion window that starts at ten packets, shrinks by three tenths at a loss and decays when idle. A lost packet holds up
those behind it. So 40 ms and 0.1% loss allow one connection about 1.4 MB/s, whatever the link's rate.

**Work.** A process has the runtime's threads: the machine's own, four workers (eight in an executor), two background workers
and the disk's. An event runs in an instant while its cost is added up. The thread is then busy for that long, and the event's
messages, tasks and writes begin at the end. Links take turns of 1 ms on the thread, and threads turns of 3 ms on shared cores.

| Work | Cost | From |
|---|---|---|
| Any event | 20 µs | assumed: the part of a message's cost that is waking a thread |
| A frame, at each end | 30 µs, and 0.7 ns a byte | with the event, [the measured](link-cost.md) 80 µs for 100 bytes and 147 for 50 KB |
| Signing; checking one | 17 µs; 50 µs | [measured](batch-verification.md) |
| Checking together | 250 µs, and 11 µs each | measured there, with AVX2 |
| Checking a piece | 0.75 ns a byte | [measured](executor-cost.md) |
| Coding or decoding a batch, with its hashes | 5 ns a byte | measured there for decoding: 2.4 µs a transfer |
| Applying a transfer and answering its watch | 6 µs | measured there, on the applying thread |
| A client's transfer, without signatures | 30 µs | fitted to the clients' cores in [the batch comparison](batch-size.md) |
| A write | 100 µs, and 1 ns a byte | estimated from the disk thread's 15% of a storage node |
| A sync | 1 to 4 ms more, in groups | the simulator's usual; [2 to 3 were measured](../docs/performance.md#on-separate-machines) |
| A node, whatever its load | 5% of a core | fitted: compilers, collectors and the kernel |
| Starting a node again | 6 s of one core, ± a quarter | a restart [took 6 to 8 s](../docs/performance.md#a-day-of-history) |
| Cold code after that | three times the cost, falling to once over 20 s | assumed |

Signatures are counted in a wrapper of the scheme, and coding in a subclass of `BatchCode`. Two figures are read by name, and
a new protocol must keep them: an executor's `results`, and the `bytes_cut` of whoever disperses.
