# The console: what may it claim?

A dashboard usually repeats what servers say of themselves. Here a third of them may lie, and the page is what a member's
operator will believe. So each figure needed a source that a liar cannot bend, or else a label.

## Behind whom?

`granary status` prints the highest height that any node claims. On a dashboard, one node claiming a great height would
turn all the others amber. A median of the claims would do within a layer's budget of faults, but not beyond it, which is
when people look. The console compares each claim with a height whose finalization it verified 5 s earlier.

## The rate

Blocks hold certificates, which give a batch's bytes and not its count. The choices, of which only the last was built:

| Source | Trouble |
|---|---|
| Executors' counters | their word |
| Bytes, divided by a usual size | a guess, and it counts repeated copies |
| Fetching every batch | as much traffic as a fourteenth executor |
| The sealed block records, which count results | a client could get one only with a receipt |

So there is one new pair of messages, `RecordsRequest` and `Records`, answered from memory and rationed by member. A second
whose records are not all there is drawn as unknown, so an executor that leaves some out cannot make the ledger look slow.

## Latency: a wrong guess

The first version timed from the cut time in a batch's header, which is signed and costs nothing to read. On a small
network at 500 transfers a second it showed about 120 ms, while the benchmark that made the load measured a median of
76 ms for the whole trip. A part cannot be longer than the whole. Dispersers set that time back by up to 100 ms, for the
sake of orderers with slow clocks; it is a bound, and was never a timestamp.

Timing only the gateway's own transfers would show nothing of other members', and a probe would make a read-only page
write. The console now opens one batch a second and starts from the times in its transactions' ids. In the same setting, on a
busy machine, the benchmark's median was 83 ms and so was the median of the console's seconds. The tail is another matter:
the benchmark's p99 was 320 ms over its run, and the console's 177 ms over the last 10 s. A sample can miss a tail.

Watching a full-size network at 10,000 transfers a second took 0.14 of a core in the gateway, over 20 s on a busy machine.
What it adds to the nodes' work was not measured.

## No framework

`./granary up` must not need Node, so a framework would have meant committing its output. The pages are lists and cards,
and a 40-line `dom.js` builds them from text nodes. That also let the policy forbid every Trusted Types sink outright.

## The code

`granary.gateway.watch` does the watching. The pages are plain ES modules in [the gateway's resources](../clients/gateway/src/main/resources/granary/gateway/console), with no build step.
They use only the TypeScript client's bundle and the Inter typeface (SIL Open Font License). The Content-Security-Policy allows only the gateway's own files, and no string as markup.
`scripts/photograph-console` retakes the pictures.

## What the console costs

## What it costs

The gateway watches only from the console's first request until 45 s after its last. However many are looking, it asks for every node's status every 2 s, each new seal,
and each second the new blocks, one batch and new evidence. A journey rebuilds at most 16 MiB of batches. Blocks older than the last 256 show no count of transactions.
