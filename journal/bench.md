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

## The files of a run in 0.5.0

| File | |
|---|---|
| `transfers.csv` | `id,from,to,amount,due_us,sent_us,saved_us,outcome,height,position`: a row for each row of the load, in its order. `outcome` is `settled`, `refused:REASON`, `expired`, `unknown` or `invalid` (the client would not send it). Only the first two have `saved_us`, `height` and `position`. `sent_us` is taken before signing, and is empty if the run ended first. |
| `reads.csv` | `member,account,sent_us,done_us,height,balance`. The last three are empty if there was no answer. |
| `roots.csv` | `node,height,state_root`: what each execution node signed, liars too. It is asked every second, so a wipe loses little. |
| `balances.csv` | `account,balance`: every account at the end, proven under one sealed root. |
| `start-balances.csv` | The same at time 0, on a network that was already running or with a side load. |
| `register.csv`, `start-register.csv` | `record,bench_key`: the register under the same two roots, in the hex of its [layouts](../docs/formats.md), and for each account the key with which the load would sign for it. An account of the load that is no more than its row in the balances is left out. |
| `trades.csv`, `record-reads.csv`, `feeds.csv`, `statements.csv` | The answers to the side load, or to `--lien-trades`, which fills only the first and writes no `unknown` row beforehand. Each row begins `member,sent_us,done_us,height,time_ms`, the last two of the receipt's block or the seal; bodies, records and entries are in hex. A transaction has an `unknown` row from before it is first sent. `side-load.json` has the members' keys and limits and the ledger time of the starting balances, and `side_load` in the summary counts what happened. |
| `run.json` | What a checker needs besides: the accounts and their starting balances, the committees' sizes, the height and root of `balances.csv`, and the faults with the nodes that they struck and their real times. A fault held all of its nodes from `struck_us` until `released_us`. |
| `report.html` | Rate and latency over time with the faults marked, time by stage, CPU and bytes by layer. |
| `timeline.csv` | Rates, latencies and each layer's peak memory, for each second, or in 900 steps of a longer run. |
| `logs/` | The nodes' logs, if the network was fresh. |

[The history checker](../docs/bench.md#the-history-checker) judges the record from these files alone. The benchmark adds what they cannot show: that each
receipt is of the very body that was sent, and that every root a client accepted is the one that honest executors signed.

### summary.json

Percentiles are exact, by nearest rank, and infinity is written `1E+999`. The measured period runs from time 0 to the last outcome. "By layer" means an object with `ordering`,
`storage`, `execution` and `client`, which is the benchmark's whole process. A killed node's last second is lost from its counts.

| Key | |
|---|---|
| `offered`, `saved`, `unanswered` | rows in all, with a receipt, and `unknown`. `outcomes` counts each word |
| `saved_per_second` | over the load and the time that it took to save the last of it. `saved_per_second_during_load` stops with the load |
| `p50_ms`, `p90_ms`, `p99_ms`, `p999_ms`, `max_ms` | from due to saved |
| `worst_p99_ms` | of the worst member in the worst 10 s (0 to 10, 10 to 20 and so on, by due time): `worst_member`, `worst_from_second` |
| `member_p99_ms` | of each member, over the whole run |
| `longest_gap_ms` | the longest time without a save while a transfer was waiting. Only an id's first outcome counts as a save |
| `late_per_million`, `over_5_s` | of a million rows, how many were not saved within 2 s of being due; and how many in all were not within 5 s. `within_reservations` has the same, also by second, for [the drill](../docs/campaign.md#the-drill) |
| `wait_to_send_p99_ms` | from due until the member took it up |
| `reads`, `reads_unanswered`, `read_p50_ms`, `read_p99_ms`, `batches_per_second`, `blocks_per_second`, `views_per_second` | |
| `signatures` | made by the members |
| `cpu_seconds`, `sent_bytes`, `cores` | by layer, summed over its nodes and across their restarts. |
| `transaction_bytes` | of the load's transactions that were sent. A retry does not count again, and the side load does not count |
| `dispersed_bytes` | in the lanes of all storage nodes and members that told no lie in the run, before coding, from time 0 to the end |
| `disk_bytes` | by layer: the files in the data folders at the end, the warm-up's included. Nodes on other hosts count as 0 |
| `max_rss_bytes` | by layer: the peak of its largest process, since that process started |
| `max_node_cores`, `max_node_sent_bytes_per_second` | by layer: its busiest node. `processes` has every node |
| `cpu_seconds_per_million` | of all processes, for a million saved |
| `stages` | how often each stage was passed, and its mean time. The waits for a tick are in no stage |
| `sent_bytes_by_kind`, `counters` | by layer: bytes by message, and how much each of the nodes' own metrics grew. `client.in_own_lane` counts the transactions that members dispersed themselves |
| `faults`, `not_ready` | the faults as they happened, and the nodes that were dead or had not recovered at the end |
| `lies` | for each lie, how often it was `told`, and how often honest nodes and clients met it (`caught`) |
| `load_machines`, `clock_skew_ms` | how many machines played the members, and the measured bound on their clocks' difference |
| `violations` | their number. `violation_details` lists them, and `balances_checked` says whether the balances could be read |
| `not_judged` | each check that the record was too incomplete for, and why: no final balances, an unanswered trade, or no roots. `bench` and `check` print these as `NOT JUDGED`. They do not change the exit code |
