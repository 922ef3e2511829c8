# B128: a flood of probes used up the gateway's file descriptors

Found by a reviewer who was trying to break an earlier fix.

## How it showed

Three processes opened some 3,000 connections a second to a gateway whose ledger was silent, and asked each for `/ready`. The gateway reached its limit of 20,000 open files.
After a second such flood, and after one of `/v1/errors`, a probe got no answer in 10 s and in 8 s. The machine was overloaded.

## Cause

Sockets were accepted faster than they were set up, and the table of connections sees only those that are set up. Since [B22](B22-false-readiness.md), nothing bounded the probes that wait either.

## Fix

The gateway stops accepting while it has 512 sockets more than its table allows. At most 512 probes wait for one check, and a further one is told at once whether an answer was proven in the last 5 s.

## Cost

In a flood, new connections wait in the system's queue. A probe beyond those 512 can get an answer that is 5 s out of date.

## Tests

`GatewayReadinessTest` has the bound on probes, which alone did not help against this flood. The bound on sockets has no test. With both, a flood of 96,000 probes in 20 s
left 4,043 files open and no error in the log, and the next probe got its 503 in 4.9 s.

## Attempts to break it

A second reader held 7,000 connections to a gateway with a silent ledger, half of them mute and half in the middle of a header, to see whether the bound on sockets would shut others out.
All were accepted, and a new caller got its 200 in 0.4 s. This was not tried under TLS.
