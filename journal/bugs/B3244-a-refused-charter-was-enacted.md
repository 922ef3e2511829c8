# B3244: a charter that `submit` called refused was enacted

**Fixed.** Found by independent testing of the operator's tools, by a model. Nine nodes of 0.4.0 refused a charter that activated version 3 and named a member's observer. Three upgraded nodes made it pending, and it was enacted once all had upgraded.

**Cause.** `submit` reported the most frequent answer, although one node is enough for a charter to spread. Releases differed on that charter because the rule on observers' names asks the next version, which 0.4.0 lacks.

**Fix.** `CharterStanding` calls a charter refused only if the submitter's own check of the fetched directory does. A lapse also needs an honest node to agree with the submitter's clock. The charter is pending if [enough nodes](B3351-submit-believed-liars.md) say so, and otherwise the command exits with 3.
`charter draft`, `read` and `sign` also refuse a member's observer until version 3 is active, and `--admit` leaves it out until then. See [B3245](B3245-a-pending-charter-stopped-going-back.md).

**The option that lost.** The report suggested that nodes refuse that charter too. They would then differ from 0.5.0's nodes, which is this bug again, and a directory in which 0.5.0 had stored it would not open.

**The script** drafts that charter with this release, and so ends with 2. With the charter drafted and signed by 0.5.0's commands it passed: `submit` said "pending". That run was before B3351's fix, since which `submit` exits with 3 there.

**Test.** `CharterAmongReleasesTest`.
