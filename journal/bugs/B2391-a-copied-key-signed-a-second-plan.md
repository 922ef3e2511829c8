# B2391: a copy of a governance key signed a second plan for one stop

**Fixed.** Found by reading the code, by a model.

The note of a signed plan was named after the key's file, so a copied, renamed or hard-linked key found none.

A second note, named after the public key, now lies beside the signer's genesis, if that folder can be written. A plan that is refused leaves no note.
Signing is offline, so nothing can connect a copy of both the key and genesis, as on another machine. The runbook says to sign on one.

Test: `SignedPlansTest.aCopyOfTheKeyFindsTheNoteAndAnotherKeyDoesNot`, which failed without the second note.
