# The inventory's layers

**Problem.** 48 of the inventory's top modules formed one cycle of imports. Each feature had one file, with the value that a side keeps for
it, and with what a side, an operator's batch, a booking and the whole inventory do about it. The side imports the value, and the rest of
the file imports the side.

| Option | Verdict |
|---|---|
| A folder for each feature, with a file for each of those parts | Fields stay private to the feature, and no two files form a cycle. But the folders still do, and nothing says what may call what. |
| One `state` folder with every value and all that a side does | The folders have no cycle, but some fifteen files in that one do. |
| A folder for each layer, with a feature's parts in several | Chosen. It also shows what a merge can void (`joint`) and what it can't (`local`). |

Neither of the first two was built. Whole items were moved by a script, which also listed the imports and the calls of methods that pointed
upward, until there were none. Calls matter, since a method that a higher layer adds to `Side` needs no import.

**The cost** is that a feature such as caps now stands in three files, and that about 130 more fields became visible within the crate,
since the code that changes a value is often in a higher layer. Fences, claims, departures and lapses were given methods in place of that.
Quotas, orders, the passes' positions and what extracts are made from were not. The fields of `Side` and `Book` are still public too.
