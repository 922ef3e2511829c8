# B2372: a begun bulk with four or more routes could never end

**Fixed.** Found on real processes by independent testing, by a model. It broke P18 and P54.

Such a bulk was opened, and another payment then emptied one of its routes. Every repeat got `signer-unavailable`, at a gateway that lacked nothing. So did a transfer into an asset with no route.

An opening has room to name three routes. With more it said only "too many", so every gateway had to assume that a sibling knew better.

The opening now also names the whole set, in one guard. A gateway whose routes for the bulk are that set decides every transfer. Notes before the opening were rejected, since a gateway that loses the opening would leave its own behind.

If one of the four routes has since been changed or removed, a transfer that cannot be paid still waits until it is put back, or the key is cancelled. A repeat reads the assets of all the bulk's accounts.

Test: `InterbankIT.aBegunBulkWithFourRoutesEndsWhatOneCannotCarry` failed without the fix.
