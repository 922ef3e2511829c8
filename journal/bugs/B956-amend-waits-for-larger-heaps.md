# B956: `amend` never finished adding an executor

Fixed, and never released. Found on real processes, by the test of [B950](B950-recovery-under-the-founders-committees.md).

An executor's need for heap also follows the number of executors. `amend` restarted them only for a greater capacity, so those that stayed never signed *ready*, and the charter lapsed. The ledger went on.

It now compares the needs themselves, and restarts the executors that stay. `LaterRecoveryIT` adds one.
