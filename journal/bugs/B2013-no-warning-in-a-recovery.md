# B2013: `recovery read` did not warn of a stranger's key in the signer's name

Found by independent testing of access, by a model. Fixed.

A drafter put its own key into another member's seat, under that member's name. Only `charter read` compared a charter with the signer's folder.

`read` and `sign` of both commands now share `SignerWarnings`, and a recovery's JSON lists its changes. A plan is judged by the charter in its opening block, which may not be the stop's.
It is a warning and no refusal, because a member may have made the key in another folder. `sign --key` gives none, since it would have to unlock the folder's key as well.

Test: `CeremonyIT.aSignerIsWarnedOfAKeyInItsNameThatItsFolderLacks`, which failed without the fix.
