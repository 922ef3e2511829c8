# B2611: an audit forgets its handover, and accuses every honest executor

**Fixed.** Found on real processes by independent testing with lying nodes, by a model. It takes stolen keys of retired orderers.

**How it showed.** A member's folder had missed the replacement of three orderers of four. Its audit got a seal of the new epoch, and stored the handover. Honest nodes were then out of reach for 2 s, while the retired keys served a chain from their old addresses.
The audit ended with 1, and said that all four executors had signed false roots, in 6 runs of 6.

**Cause.** There were two.

1. `LedgerAccess` gave each new client the directory that it had read when the command began, whatever an earlier client had learnt.
2. An audit judged the executors by whatever it had replayed, even if a handover had come since. That alone was enough with `--to`, which reads no seal first: exit 1 in 2 runs of 2.

**Fix.** A `ClientSession` starts its second client from the newest directory of the first, and hands that to its `LedgerAccess` as it closes. So a replay begins in the seal's epoch or a later one.
An audit ends with 3, and accuses nobody, if it has learnt of a handover since its replay began, and the seal, the later checkpoint or an executor names another *block* than it replayed. Another root for the same block is a finding in any epoch.

**Cost.** An executor that signs for a false block during a change of epoch is named only by the next audit.

**Not chosen.** Starting again by itself would need the ledger as it was at the start, which the replay has overwritten. Handing the directory over after every read would change `ledger.epoch()` in the middle of commands that pay.

**Test.** `AuditAcrossAHandoverIT` fails without the first part. It checks the second part's rule with a made-up end, and not with a false chain. On real processes with the false chain, audits with `--to` end with 3.

## A lead that is no bug

One executor that shows a false root keeps `audit --out` from writing a checkpoint, although the seal agrees. The option says "if the audit finds nothing wrong", and a later audit from that checkpoint would no longer see the lie.
The audit names the executor, which the members can expel. Until then an audit can start from an earlier checkpoint, or from an executor's.
