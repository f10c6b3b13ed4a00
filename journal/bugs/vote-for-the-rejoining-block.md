# A restarted leader made evidence against itself

Three of about 1,600 fresh seeds (4301972151, 1080747019 and 2154489197 of 962b6753) showed a correct validator with two 1b votes at one height of a ballot. No chain forked, since the second vote was for a decided block.

Each time a leader had voted for a block that too few had seen, restarted, and made a rival with its marker in the same view. The others decided that one. On rejoining, a validator records the decision as its own highest vote.
The code lets a validator repeat its highest vote, so it then signed the rival too.

`models/rejoining.py` holds because it allows only votes above the recorded one. The code now does the same for that decision: a decided block needs no more votes.
Keeping the older mark in the record would have mended the two seeds with intact disks, but not the third, whose disk was rolled back.

Why 3,200 seeds of 19a3d511 didn't show it wasn't traced. That code is older than this release.
