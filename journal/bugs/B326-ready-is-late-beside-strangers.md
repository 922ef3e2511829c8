# B326: `/ready` misses its five seconds beside strangers on a starved machine

This bug is open.

## How it showed

In `scripts/nemesis`, on `4a2c7f4e`, 300 connections with no token each asked a gateway for `/openapi.json` 60 times, and read nothing. The gateway had no ledger.
Two of twelve probes beside them took 5.53 and 5.17 s, where P65 promises 5. A third took 4.84 s. The twelve probes with no strangers took at most 4.36 s.
A process of its own took the time. The machine had 32 cores and a load of about 80 to 170.

## Cause

The gateway's log has 3.8 and 4.0 s for those two, so the deadline of [B200](B200-ready-misses-its-five-seconds.md) was kept. It begins when the probe's head has been read, and leaves one second for everything else.
Here that took 1.7 and 1.1 s. The probe's connection is accepted, read and written by the same threads as the strangers', and the pause of [B312](B312-refusals-take-the-processors.md) holds back only refusals.
The record does not show where the time went, nor how much of it the machine's other load took.

## Fix

None was tried. A shorter deadline would leave more slack. Callers with no token could also be served at a bounded rate.

## Cost

The answer is late, and was never a false 200.

## Tests

The check *ready-in-time* of `scripts/nemesis` shows it now and then. **No test is marked for it,** because none was found that fails every time.
