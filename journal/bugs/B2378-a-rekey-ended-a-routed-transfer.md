# B2378: a payer's rekey during signing ended a begun bulk's routed transfers

**Fixed.** Found by reading the code, by a model.

A payer's account was rekeyed after its gateway had read it, and before the route's owner did. The owner declined bodies that named the old keys, and the gateway made that a final `refused:no-route`.

The owner now marks that refusal as passing. The request gets `signer-unavailable`, and its repeat signs with the new keys. [B2379](B2379-a-missing-header-made-a-refusal-final.md) covers an owner on an earlier release.

Test: `InterbankIT.aPayersRekeyWhileTheOwnerIsAskedEndsNoTransfer` failed without the fix.
