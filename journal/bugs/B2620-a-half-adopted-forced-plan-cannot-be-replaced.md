# B2620: a forced plan that f + 1 executors have adopted cannot be replaced

**Fixed as far as it can be.** The plan still cannot be replaced, but what it gives up is kept and can be listed. Found on real processes by independent testing of [B2504](B2504-a-half-adopted-plan-made-the-advice-loop.md)'s fix, by a model. It takes more faults than the limits allow.

## How it shows

A forced plan is made while the only executor with a saved transfer is away. Two of the four adopt it, and all return. `enact` rightly refuses. It advised `stop --without` for both adopters, which leaves too few reports.
Without only one, the plan repeats. So only `enact --without` goes on, and the transfer is lost.

## Cause

A plan needs n − f reports, and must repeat the latest block that any of them has adopted. With more than f adopters, every n − f reports include one.

## Why the planner was not changed

The idea was to keep every claim where the adopted plan can have no handover. It was rejected on paper, and not built.

- The reports cannot show that. It takes f + 1 honest executors that have not adopted the plan, and so 2f + 1 reports. At most 2f are left.
- A plan is forced because disks were lost or restored, so even an honest executor may have adopted it and forgotten. A wrong guess gives one epoch two handovers.
- Members and executors check the rule too, in `RecoveryVerifier`, so the planner alone cannot drop it.

The tester once kept the transfer by wiping one adopter and leaving out the other. That makes the same guess by hand, so the manual does not advise it.

## What has changed

When too many have adopted the plan, `enact` says so, and no longer advises a new stop. `RecoveryStepsTest` checks that. A rerun of the case on real processes gave the new advice, and the same loss.

## What is kept

A forced recovery cannot always keep a block, but it need not destroy one. Two things did.

- An executor that had confirmed a block above the base halted, and its status told the operator to empty its data.
- An executor that had died just after it signed the block did not even halt. Its log notes a confirmation only with its next sync, so it took the block for unconfirmed, and ran the new branch over its results.

Now an executor compares each recovery's opening block with its own record of that height, at its start and at each handover (`GivenUpBlocks`). If they differ it halts, and
`recovery given-up` lists every result from there on. No halted executor advises emptying its data any more.

The list has ids and outcomes, and no amounts, since executors keep no transactions. A member finds those by the id in its own receipts.
The command does not ask the ledger what has become of each, because a keyed payment may since have paid under another id. Repeating the request is the one safe test.

An executor that took a snapshot above the base, and had yet to fetch the record of the opening block's height, still halts by its log. The command finds nothing on that one.

## Tests

`RecoveryTest.anExecutorKeepsWhatAForcedPlanGaveUp` has both cases, and `ForcedPlanIT` runs the command. They replace the known bug's test, which demanded a plan that cannot be made safely.
