# The Kubernetes manifests kept the last votes on the data's volume

**Found** on 2027-01-08 by a model that compared the manifests with the manual.

**How it showed.** By reading. A volume that is restored from a snapshot took `DATA_DIR.votes` back with it, so the validator couldn't tell that its disk was old.

**Cause.** The only volume was mounted above the data directory.

**Fix.** The folder has a volume of its own. The data's path is unchanged, so existing volumes need no move. The manual no longer offers that layout under systemd either.

**Cost.** One small volume for each validator. The manifests still have never run in a cluster.

**Tests.** `the_kubernetes_configs_make_a_network_that_certifies` checks where the real process writes its votes, and that both pods mount another volume there.
