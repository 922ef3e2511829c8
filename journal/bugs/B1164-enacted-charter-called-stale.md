# B1164: `charter submit` called a charter refused that it had just enacted

**Fixed.** The command asks the nodes one after another, and reports the most frequent answer. Nodes also pass an amendment on, so one without newcomers could be enacted before most had been asked.
Those answered `stale`, and the command said "Nothing has changed" and ended with 1. It now fetches the handovers first.

Test: the runbook in `docs/members.md`, which failed there in both of two traced runs.
