# TypeScript's `sendAll` shifted and dropped results

**Found** on 2027-01-08 by a model that tested the clients and commands, and had written none of the code.

**How it showed.** After an `undefined` among the operations, it sent the rest. Of 100, it booked 99 and yielded 3. Of 3,000, it yielded 2,047 results at another operation's position.

**Cause.** The operation was turned into JSON inside the asynchronous call, so the loop learned of the error only at that result's turn.

**Fix.** The loop makes the JSON itself. It stops there, yields what was sent, and throws, as Python's does.

**Cost.** None.

**Tests.** "nothing is sent after an operation that has no JSON" in `client.test.ts`.
