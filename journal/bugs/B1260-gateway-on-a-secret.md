# B1260: a gateway refused a Kubernetes secret as its folder

Fixed. A member's folder had to have mode 0700, and a secret's has 1777 whatever its files have. A folder on a read-only mount now passes, and each key's own mode is still checked.

`scripts/containers/run.py` runs two gateways from such a folder.
