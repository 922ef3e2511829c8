# B952: a draft could never become pending

Fixed, and never released. Found by reading.

Only a later deadline overtakes a pending amendment. While one with a long life waited for a newcomer, `charter draft` gave an urgent expulsion its usual 14 days.
The members would have learnt that it was useless only once they had all signed and submitted it.

The draft now outlasts the pending amendment, by the rule that `amend` already had. `AmendmentDraftTest.aNewDraftOutlastsThePendingAmendment` tests the rule.
