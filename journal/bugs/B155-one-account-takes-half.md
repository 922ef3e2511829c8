# B155: one customer could take half of its member's places for holds

Found by a reviewer who was trying to break an earlier fix.

## How it showed

After [the fix of B12](B12-stuck-hold.md), one account could still place 10,000 holds that named only its own customer, for 10,000 minor units.
Nobody else could end them. From then on every other customer's hold was `refused:register-full` unless the member signed it too.

## Cause

The only count was of all the member's active holds.

## Fix

Without its member's signature, an account can place a hold only while it has fewer than a hundredth of the member's limit, or fewer than 32 if that is more.
Only the member opens accounts, so it decides how many shares a customer gets. Executors derive the counts from the register, so no format changed.

## Cost

A rule changed. As standard, an account's 201st active hold needs the member's signature. An executor keeps one count for each account that has an active hold.
A customer can still keep its own accounts' shares for good, since those holds look just like liens. As standard it needs 50 accounts to reach the half.

## Tests

The last two cases of `StuckHoldTest` failed before the fix. `LedgerModelTest` compares the ledger with `testbed.model` at the limit, across restarts.
The campaign's replay has the rule, and was tried at the limit by hand. The examiner has it too, but was not run. `HeapCost` gave 445 bytes for a hold with its count, of 640 reserved.

## Attempts to break it

None succeeded. The aim was to make two executors' counts differ, which would fork the state root.

- By reading, a restart, a snapshot and a replay all make their ledger with the one constructor, which counts the active holds in the register. Nothing else changes that register: a snapshot that is served is wound back on a copy.
- A count changes only in `WorkingState.put`, which a transaction reaches only once all its operations have passed. An expiry goes through it too, and only ended holds are ever dropped.
- `LedgerModelTest.countsOfHoldsThatAreKeptAgreeWithThoseThatAreDerivedAnew` runs a ledger that never restarts beside one that restarts before every block, at the limit, with expiries, dropped holds,
  and transactions that are refused after they have placed or ended a hold. Their roots agree. No snapshot or replay between nodes was run at the limit.
