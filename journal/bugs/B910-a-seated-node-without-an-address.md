# B910: a newcomer could take its seat with no address

Fixed. Found by reading, before any release.

A directory keeps the addresses of the pending amendment's newcomers only. If a rival overtook an amendment whose opening block was already being finalized, every directory dropped
those addresses, the newcomers' own too. The newcomers then had their seats, and no client could dial them.

A node now puts its own address back into every directory that names its key.

Test: `MembershipTest.aNewcomerHasItsAddressEvenIfItsAmendmentWasOvertakenWhileBeingFinalized`.
