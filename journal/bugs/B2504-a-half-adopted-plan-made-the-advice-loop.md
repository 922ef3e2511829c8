# B2504: after a half-adopted forced plan, the advice went in a circle

**Fixed.** Found on real processes by independent testing of [B2500](B2500-a-forced-plan-ignored-a-running-executor.md)'s fix, by a model.

One executor adopted a forced plan while the only one with a saved transfer was away. Each later forced plan repeated that base, and `enact` rightly refused it. But it advised only a new stop, or `enact --without`, which gives up the transfer.

**Fix.** The refusal names the adopters, and advises `stop --without` for them. The tester had recovered in that way, and kept the transfer. A repeat of a finished `enact` no longer warns of silent executors.

The planner could prefer a plan that keeps every claim. That was not tried: an adopted plan may already have a handover, so it changes the argument for safety.

**Test.** `ForcedPlanIT` demands the advice, and was seen to fail with the fix taken out. The list of adopters and the dropped warning have no test.
Independent testing found that the advice works for one adopter of four, but not for two: see [B2620](B2620-a-half-adopted-forced-plan-cannot-be-replaced.md).
