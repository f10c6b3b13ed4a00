# A gateway sees where its rival books

**Found by** a tester (a model), with `gateway-sees-where-rival-books`. A marketplace that only read each pair had its rival's name on its disk in exactly the partitions that the rival had used.

**Cause.** An opened partition learns an account at its first use, and every account's name and keys are in the public part of extracts and snapshots.

These designs were worked through on paper:

| Design | What is wrong |
|---|---|
| Move an account's keys to its own part | The public keys are how a mirror knows that a part is owed to it. A validator that withheld the admitting block's part could withhold all later ones unnoticed, and reads would say `unknown`, against P8. Each part would need a running count of its records, and a mirror a way to give up on a silent source. |
| Publish hashes of names and keys | A rival knows both from the base chain, and can try them. |
| Tell every opened partition of every account | Partners' validators would learn them all, and each change would wake every partition. |
| Put the keys in the part, and publish a tag that only their holder recognizes | A part is shown only once all sides admit the key. A mirror would miss one side's changes, and after a removal and a readmission in an outage demand a part for ever. |

**Fix.** Under rules 6 an opened partition's public part has a *letter* for each account that has changed, in `inventory/src/extracts/keys.rs`. Its old keys, its new ones and the operator's can open that, by X25519
with a key that validators derive from the block's secret. All letters have one size. So a mirror knows of its own accounts exactly what it knew before, and is owed the same parts. Parts and a snapshot's indexes
lie in a secret order, since a gateway's position among the names showed who else was there.

A mirror can't open the letters from before its key was added, and so couldn't record its gap. It now notes the last block that had no part for it, and a letter says since when the side has known the account. A flag in
place of that height would have had a gateway that starts afresh find a gap each time. Until the letter comes, a gateway doesn't call the account's bookings unknown, unless a base chain shows that it has never been there.

**Cost.** A block that brings an account has about 800 more public bytes for each side, and one key agreement for each reader. Each block of a partition with several accounts takes one more hash for each. Neither was timed.

**Tests.** Four in `inventory/tests/inventory/first_use.rs`, from `a_gateway_is_sent_neither_the_name_nor_a_key_of_a_rival_that_books_beside_it` on.

**What is left.** The accounts are still counted, as their bookings are. A base chain names an account whose keys change, and the same block shows which aliases get a transfer.
