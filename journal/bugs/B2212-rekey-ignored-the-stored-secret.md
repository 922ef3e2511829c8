# B2212: `charter rekey` asked for a `payments.secret` that was there

Found by independent testing of the operator's tools, by a model.

A member had rotated its key once, and a charter then replaced the second key. `charter rekey` told it to copy the secret into a folder that had it.
The command read the file only if the folder's key was a present one, and otherwise tried to derive the secret, which only the first key can.

It now finds the member in the last epoch that named the key, and gets the secret as every payer does. That costs nothing. The gateway's install step now names the file too.

Test: `MembersIT` rekeys a folder whose second key has been retired, and failed there without the fix.
