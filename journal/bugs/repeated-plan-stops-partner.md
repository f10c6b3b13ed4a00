# A faulty ledger's second list stopped its partner's validators

The book keeps a bookmark in each side's list of bookings to restore, and knows the list by its plan's hash. A ledger
beyond its fault bound chooses that hash. With the same one for a second, shorter list, the bookmark lay beyond the page,
and every validator of the partition panicked, at each start too. No release had the bug.

A bookmark beyond its page now reads as that page's end. `false_lists.rs` gives a partner random lists, and failed at once.
It passed 3,000 cases after the fix. It has no stories of lost keys, which come back only if every ledger lists them.
