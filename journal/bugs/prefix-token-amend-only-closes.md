# A limited token closed pools for amendments that it couldn't send

- **Found by:** a tester (a model).
- **How it showed:** `amend --to` with a prefix token took a pool off sale and moved nothing. `revoke` could do so with a token limited to `close`.
- **Cause:** The check before closing ignored the token's limits.
- **Fix:** `/v1/me` gives the limits, and both commands ask before they close.
- **Test:** `nothing_is_closed_for_what_the_token_may_not_go_on_to_do`.
- **Cost:** One more request.
