# B2377: while one route's owner was away, repeats shut the routes into other banks

**Fixed.** Found on real processes by independent testing, by a model.

Callers repeated bulks that paid into two banks, one of whose gateways was down. Each try had the healthy owner sign, and threw those signatures away. That used up the payer's allowance there, for up to five minutes.

A process now asks first the owner that failed last, so a repeat ends before it has cost the others anything. Keeping the signatures was rejected, since each try has new ids.

The tries that first meet the failure still waste theirs. So does each new command, and the first try after `routes.json` changes.

Test: `InterbankIT.repeatsOfABulkWhoseOneOwnerIsAwayWasteNoOthersSignatures` failed without the fix.
