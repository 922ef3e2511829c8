# B2326: executors on shared machines signed *ready* for a heap that no machine had

Suspected from reading, and shown by independent testing of charters, by a model.

## How it showed

A charter's limits needed a heap of 620 GiB. Three executors with `shared_machine`, on a machine of 125 GiB, were restarted as `status` asked, and the charter was enacted.
An executor without that setting could then never start, since the requirement does not fall when the limits do.

## Cause

Such an executor got whatever heap a pending charter needed. That is on purpose for a trial, whose limits exceed a laptop and are never filled.

## Fix

It gets at most the machine's memory, or twice what the present terms need if that is more. So the charter stays pending, and `status` says why.

Three quarters of the machine, as without the setting, was rejected: no trial on a laptop could then raise its capacity.

## Test

`SharedMachineHeapTest` failed without the fix.
