# B2472: `recovery enact` ended with 0 for a plan that another had overtaken

**Fixed.** Found by reading the code, by a model, and then shown on real processes.

Members signed two plans, and the later one began the epoch. `recovery enact` of the earlier one said "The ledger is in epoch 1", and ended with 0. Its sender could believe in a base, or in an expulsion, that never came about.

**Cause.** The command waited only for the epoch's number to rise.

**Fix.** It compares the next epoch's opening block with the plan's, and ends with 1 if they differ. Repeating the plan that won still gives 0.

**Test.** `OvertakenPlanIT`, which failed without the fix.
