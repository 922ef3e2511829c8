# B1161: `up` waited for orderers that could never come back

**Fixed.** If the orderers of a stopped local network had lost their disks, `amend --recover` sent the user to `up`. By its limits, that then waited three minutes for a quorum and one for a transfer, and named no way out. Nor did `status`.

It was found by reading. Both now say that the members must recover, and `up` ends at once with 3, leaving the nodes running. Test: `LaterRecoveryIT`.
