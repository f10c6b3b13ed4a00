# Requests for the OpenAPI document held bookings up

**Found** on 2027-01-08 by a model that tested the clients, and had written none of the code.

**How it showed.** In one run on a busy machine, concurrent requests for `/openapi.json`, which need no token, delayed a booking by 1.3 s.

**Cause.** A worker generated the document anew for each request.

**Fix.** It is made once.

**Cost.** The text stays in memory.

**Tests.** `the_document_is_made_only_once` in `crates/gateway/src/http/routes.rs`.
