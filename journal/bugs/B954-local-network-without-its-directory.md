# B954: a local network was unusable without its file `directory`

Fixed, and never released. Seen on real processes.

The error about a damaged `directory` advises deleting it. Once nodes had been replaced, `status` then said that the running ledger was not running, and `up` tried to start the deleted founders.

The commands now read the nodes' own copies whenever that file says nothing, as they already did while an amendment is pending. `AmendIT` deletes the file.
