# Overload, dumps and backlogs

The windows and timers here have since been replaced: see [lanes](lanes.md).

Figures are ours, from single runs of 104 processes on one machine that other work was using too, unless they say otherwise.

## The problem

Offered twice the peak, the ledger should save at least 36,000 a second, in bounded memory, and fairly. One member's 200,000
transfers should be done in 10 s without holding up the rest. And an outage's backlog should drain.

Every queue was bounded already, but the bounds were far apart. Forty-five members could have 737,000 transfers out, which
is 15 s of work, while dispersers turn away what has waited 3 s and no client timer is longer than 5 s. So under saturation
healthy nodes looked dead. [In one run](one-machine.md) 594,000 of 799,000 transfers were sent again, to more dispersers, in
thinner batches, which made the machine slower still.

## The backlog waits in the client

A queue inside the ledger does nobody any good, so the client keeps it short (`Window`). While saves take under 750 ms the
window is wide open, and nothing changes. Beyond that it is set to what the member gets saved in 750 ms, and 1,024 more.
That is the rule of delay-based congestion control, and it has two properties that we wanted:

- Each member with a backlog keeps the same 1,024 transfers queued, so **all are served at the same rate**, and a member that
  offers less than that rate is served in full.
- The wait inside the ledger settles at 750 ms and 46,000 transfers' worth: 1.7 s at 50,000 a second, 3 s at 20,000. It needs
  no idea of the capacity, nor of which layer limits it.

| Rejected on paper | Why |
|---|---|
| A smaller fixed window | One member's dump needs 10,000 out, and 45 such windows are 9 s of work |
| Tighter lag limits in storage | Executors report once a second, and `Busy` from everybody looks like a fault |
| Halving on a late save | It cannot tell a fault's one late block from overload, and would slow the recovery |

The lag limits, 24 and 48 blocks, are unchanged. With the window they were not reached, and they remain for clients that
do not hold back. Fairness against those is the disperser's queue for each member.

## Pacing without fits and starts

An executor whose id window is crowded used to stop storage outright until its debt was paid. Clients would take every such
stop for their disperser's fault, and scatter. It now first holds blocks back, by its debt beyond one second, and the windows
follow that smoothly. Storage is stopped only at a debt of 4 s. This was argued from the code, before any run had shown it.

## What was measured

15,000 a second, then a dump, then 80,000 a second for 30 s:

| | |
|---|---|
| 200,000 at once | done in 6.8 s. The other members' worst p99 was 629 ms |
| 80,000 a second | 67,700 saved a second over the last 25 s, never 0.4 s without a save. Nobody was told `Busy` |
| Fairness | the eight members that offered 1,960 to 6,600 a second got 1,350 to 1,980, in no order. Those under 1,400 got nearly all |
| Sent again | 46,686 of 3,124,208 |
| The longest wait | 22.7 s, which the rule gives to whoever offers most |

With 11 orderers paused for 30 s at 15,000 a second, saving resumed 0.3 s after they woke, and the backlog was gone after
9 s. Dispersers said `Busy` meanwhile, so most of it had waited in the clients.

Two whole minutes at 80,000 were not run here, so the pacing above has not been seen on real processes.

`WindowTest` runs 45 windows against a queue at 20,000 and 50,000 a second: the queue never runs dry, and a member that
offers nine times as much as the others gets less than a quarter more.

## The clients' processors

The benchmark's 45 clients took 3.0 cores at 40,000 a second, 1.3 of them in thread pools, mostly waking up. Each answer
started a virtual thread, and each transfer woke another only to be put in the signing queue. Now an application can take
answers on the client's own thread, and the benchmark queues a transfer itself unless a key must be prepared first. They take
2.0 cores, measured alone with AVX2 only; faster signature checks and links landed in between, and have their part in that.
Each member still verifies every seal and path for itself.
