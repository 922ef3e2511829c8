# B800: systemd would restart for ever a gateway whose genesis is of another protocol

Found by comparing `UnreadableDataIT` with its last release.

`gateway run` ends with 65 for such a genesis. Its unit stopped honouring 65 when the journal went, since the journal had been the only cause, and the test of the
units lost its gateway's half in the same change. Both are back.

## Tests

`UnreadableDataIT.theUnitsDoNotRestartWhatCannotReadItsData`.
