# The benchmark's own decisions

[docs/bench.md](../docs/bench.md) says what the benchmark does. This says why. Only the last section has
measurements; the rest was decided by argument.

**Rows wait unsigned.** An overload of 80,000 a second for two minutes leaves millions of transfers waiting.
Signed, each is 500 bytes and several objects, and its id ages toward the end of its window. So a member's
backlog is row numbers, and a row is signed when its client has room. It is still timed from when it was due.

**A retry keeps its bytes.** The memo is random, so signing again would make another body and a conflict. The
trace is read ahead, so a transaction is kept only if its id comes again, and only until then.

**The warm-up is ordinary transfers, there and back.** One transaction with both operations would cancel whatever
its outcome, but it has two signers, and would compile other code than the load uses. Pairs need a last step that
undoes whatever was left unmatched.

**A rollback's disk is copied before time 0.** A running database can be copied consistently only while its process
is paused, and a pause inside the run would be a fault that nobody asked for. The price is that a rollback always
loses the whole run so far, never just its last seconds.

**Infinity is `1E+999`.** `Infinity` is not JSON, and in JavaScript `null <= 500` is true.

**A gap needs somebody waiting.** Otherwise a sparse trace would report its own pauses as stalls.

## The first runs at full size

5,000 a second for 60 s with a signature each, on a 32-core machine that other builds and networks kept
saturated (load average 90 to 300). The latencies say nothing of the ledger, but the runs showed three things.

1. All 299,413 transfers were saved, with a p99 of 54 s. The 45 clients together got about one core, and each executor
   0.78. Every node had been started in a session of its own, and Linux's autogroup scheduling shares a busy machine
   equally between sessions, whatever their threads. A benchmark's nodes now stay in its session. The next run was then
   one session among the machine's other work, was seen to get about 7 cores in all, and was stopped. Nodes that `up`
   starts still have a session each, so a saturating benchmark on those will starve its own clients.
2. The benchmark's process grew to 17 GB under the default collector settings. It now has a fixed young generation.
3. The warm-up allowed 46,000 transfers under way, and buried the cold nodes
   (12,228 of 74,190 answered after 40 s). It now allows about one second of load.
