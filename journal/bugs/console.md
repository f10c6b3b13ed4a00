# The console booked twice, and showed what was untrue

**Found** on 2027-01-07 in a browser, by a model that had written none of the code.

| How it showed | Cause | Fix |
|---|---|---|
| After `pending`, removing a leg and pressing Book booked a second time. Changing the units said "not booked" of a booking that stood. | The form stayed open for changes, and a key is unique only in its partition. | The key and legs are locked until the booking is decided or given up. The page reads its state at each refresh, and fetches the certificate once it is ordered. |
| A second test found that a broken connection still led to "not booked" and a second booking. The operator's form said "not done" likewise. | The browser repeats a request by itself, and the page took the error of that repeat for the only answer. | Only an error that holds for every attempt counts as final. A booking for a solo partition isn't sent. A lack of rights is final at the first attempt, since doubting that too locked the form for good. |
| A booking that Give up had cancelled ended green. | The page forgot a cancel that was in doubt, and offered to book again. | It keeps the cancel's key, and offers only to repeat that. |
| A refused cancel was silent. | Any certificate counted as success. | The reason is shown. |
| A booking that was found stayed green after it had ended. | It was read once. | It is read at each refresh. |
| `order-77 ` couldn't be found. | Only finding trimmed its text. | Nothing trims, and spaces that a page would hide are shown as `␣`. Trimming everywhere would have hidden what the API had booked. |
| A partial withdrawal was plain green, and closed units looked sold out. | The page showed only what was taken, and only free units. | Both are named. |

The page never sends a booking that hasn't been ordered unless the user presses Book, so a tab that is reloaded days later books nothing by itself.

**Cost.** While a booking is undecided or shown, the page makes a `latest` read of it every two seconds.

**Tests.** Those in `crates/gateway/console/tests/page.test.js`, from "after a lost answer and a reload" to "closed units don't look sold out", and the two on a withdrawal and on stocking. The first replaces one that pressed Book to learn the outcome, and keeps its check that the only suite is booked once.
