# B2620: a forced plan that f + 1 executors have adopted cannot be replaced

**Open.** Only the advice is mended. Found on real processes by independent testing of [B2504](B2504-a-half-adopted-plan-made-the-advice-loop.md)'s fix, by a model. It takes more faults than the limits allow.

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

## Test

`RecoveryTest.aHalfAdoptedForcedPlanGivesWayToAnExecutorThatComesBackWithMore` is marked as a known bug. With one adopter it passes.
