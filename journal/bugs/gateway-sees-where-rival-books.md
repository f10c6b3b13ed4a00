# A gateway sees where its rival books (open)

**Found by** a tester (a model), with `gateway-sees-where-rival-books`. A marketplace that only read each pair had its rival's name on its disk in exactly the partitions that the rival had used.

**Cause.** An opened partition learns an account at its first use, and every account's name and keys are in the public part of extracts and snapshots.

No fix was built. These designs were worked through, and each fails or is large:

| Design | What is wrong |
|---|---|
| Move an account's keys to its own part | The public keys are how a mirror knows that a part is owed to it. A validator that withheld the admitting block's part could withhold all later ones unnoticed, and reads would say `unknown`, against P8. Each part would need a running count of its records, and a mirror a way to give up on a silent source. |
| Publish hashes of names and keys | A rival knows both from the base chain, and can try them. |
| Publish a tag that only the key's holder recognizes | It needs a key exchange in execution. A mirror whose key isn't admitted also needs the name, to record its gap. |

With any of them the parts are still counted and in order of name. A gateway's own position then identifies its rivals where there are few, so the tree must be padded and shuffled too.
