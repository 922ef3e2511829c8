# B1163: a new member was told that it was none

**Fixed.** `charter newcomer` went by the folder's own directory. As an admitted member's first command, it said that no charter had named its key, "or no node answered", without having asked any.

It now asks, as the other commands do. Test: the runbook in `docs/members.md`.
