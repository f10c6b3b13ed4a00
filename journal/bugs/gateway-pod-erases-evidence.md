# Stopping a gateway's pod erased a recovery's evidence

A model reading 0.4.0 found it. A recovery's first step stops all gateways and copies their disks, and the Kubernetes manifest kept those in an `emptyDir`, which ends with its pod.

The gateway is now a StatefulSet with a volume for each pod. `the_disks_of_gateways_and_archives_outlive_their_pods` reads the manifests, which still have never run in Kubernetes. The cost is the volumes, and that an update stops a pod before its successor starts.
