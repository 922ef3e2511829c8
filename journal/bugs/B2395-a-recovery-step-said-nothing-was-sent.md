# B2395: `recovery stop` and `enact` ended with 2 after they had acted

**Fixed.** Found by independent testing of the operator's tools, by a model.

On a full disk, `stop` halted the ledger and could not write the plan, and `enact` began the epoch and could not store the directory. Each ended with 2, which says that nothing was sent.

Both now check their input first. Any later error in the folder ends with 3, and says to repeat the step.

Test: `OvertakenPlanIT.aStopThatCannotWriteItsPlanDoesNotSayThatNothingWasSent`, which got 2 without the fix. A path that is too long for a temporary file stands for the full disk.
`enact` shares that rule, but only independent testing has shown its case.
