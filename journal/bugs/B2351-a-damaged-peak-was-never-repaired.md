# B2351: one damaged row kept an executor `refilling` for ever

**Fixed.** Suspected from reading the code, and shown in the simulator, by a model.

## How it showed

A peak of a filed volume's history was damaged in the database. After a restart, or a request for a receipt that needs the peak, the executor never became `ready`.

## Cause

Damage to any row of a closed volume was left to filing. But the peaks stay in the database, and filing does not come back to them. `DatabaseCheck` retried without limit, and
the repair of the volume's file took the damage for that of another file, and waited for it.

## Fix

The check waits only for damage within a volume that has yet to be filed. Any other counts as damage to the database, which is then salvaged. The repair reads the peaks as indispensable in both places.

A limit on the tries was rejected. Converting 0.2.0's data may take days to reach a damaged row, whose repair then costs only its volume.

## Cost

Such damage costs the database, as damage to an open row does.

## Test

`ClosedHistoryTest.damageToAClosedRowThatIsNeverFiledDoesNotKeepAnExecutorRefilling`. Each case failed without its half of the fix.
