# A dormant replica never learned of overlap assurance

In seed 543876281 of 962b6753 a partner went dark amid a block, and only one validator gathered the quorum that gave it overlap assurance. Another decided the block in the solo round and went dormant without that quorum.
Dormant replicas ask for a status only when digests differ, and the digest covered only sets, views and decisions. So its `overlap` reads stayed a block behind. The digest now covers the assured block too.

Only that seed guards this, and a change to the workload will alter its run.
