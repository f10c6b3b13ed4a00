# The examples failed on a localnet with two marketplaces

- **Found by:** a tester (a model).
- **How it showed:** `book.py` failed there. The TypeScript and Rust examples had the same mistake.
- **Cause:** They sent the operators' writes to the marketplace's gateways.
- **Fix:** They use `operator_gateways` where the localnet has those.
- **Test:** None is automatic.
- **Cost:** None.
