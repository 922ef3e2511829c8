# B2105: after a local upgrade, 44 of 45 members could never import accounts

Found by independent testing of the operator's tools, by a model.

## How it showed

After `down` and `up` had upgraded a local network of 0.2.0, `account import --member 3` asked for `granary upgrade`, and did so again after that had run.

## Cause

Both upgraded only the member as which a local network pays. Each member's key logs wait for a note of their own.

## Fix

On a local network, `account import` first upgrades the member that it is for, from the folder's journal of imports. It is the only payer that can act as another member.

Upgrading all 45 in `up` would have read every feed 45 times, for members that mostly never import.

## Cost

A member's first import on such a ledger waits for a batch's lifetime.

## Tests

`OldLedgerIT` imports for member 3, which failed before.
