# B2208: one key signed two plans for one stop

Found by independent testing of the operator's tools, by a model. Fixed.

The note of a signed plan was named after the key's path as typed, and in the locale's digits. So a symbolic link to the key, or another locale, found no note.

The note now lies beside the file that the link leads to, whose folder must be writable, and its digits are ASCII. One that an earlier release left beside a link still counts there.
A key that is copied, renamed or hard-linked is [B2391](B2391-a-copied-key-signed-a-second-plan.md).

Test: `SignedPlansTest`. Its case of the link fails without the fix.
