# Containers

A node could already take its key from a read-only mount. A gateway could not ([B1260](bugs/B1260-gateway-on-a-secret.md)), and its replicas shared tokens only by copying files.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How do replicas share tokens? | A read-only folder, `tokens`. Each marks revocations in its own data, and learns them from the ledger | A volume that many may write is rare. Copying at a pod's start needs a restart for each token |
| How does a new node get its first data? | Once, by hand, through a pod that only sleeps | Seeding from a secret at each start would tell a node that has lost both volumes that it had never signed |
| Where is `accounts.bin`? | In the image | A secret has at most 1 MiB |
| What is a liveness probe? | An open port | `/health` fails for a halted node or ledger, which a restart does not cure. So a stuck node waits for its operator |

`scripts/containers/run.py` reads the Dockerfile and the manifests of the release, and lays out each pod in a mount namespace: a read-only root, user 10001, secrets as root's files behind `..data` links, and volumes with `lost+found` that are opened to the group at each start.
It showed that `tar` cannot unpack `data/` onto a volume's root, even with `--no-overwrite-dir`, so the guide packs the folders' contents.

It uses the machine's `/usr` for the base image and loopback for the network. So the image, the services and the memory limits are untried.
Once, `kube-apiserver` 1.34.3 accepted all ten objects with strict validation, under the `restricted` pod security standard.
