# B3251: the runbook for containers made a moved node count as restored

**Fixed.** Found by independent testing of the operator's tools, by a model. The runbook copied `mark/*.origin`, so each moved node reported a lost disk. The manifest had no `index`, so indexers stopped.

**Cause.** CI ran its own copy of the runbook's pipe, and looked at neither.

**Fix.** The runbook leaves the origin out, and the manifest keeps the index unless the operator says otherwise. CI now takes the pipe from the page, and checks both.
The node's manifest also has `podManagementPolicy: Parallel`, without which Kubernetes never updates a pod that is not ready, and the page says how a gateway's routes and further keys get in. Neither was tried in a cluster.

**The script** has the old pipe in its own text, so it still reports the loss. A node must treat such a copy as a restore. With the page's new pipe it passes.

**Test.** `check_moved` in `scripts/containers/run.py`, which `scripts/check-release` runs.

**Left as leads:** a wrong PIN that Kubernetes offers again and again, and the gauge of a crowded machine in a container.
