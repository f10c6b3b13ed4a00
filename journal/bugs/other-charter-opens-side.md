# A marketplace with another charter than its partner's opened the partition before it was told

**Found** by a model, as the rest of an earlier fix.

**How it showed.** The first booking was `pending`, and had opened both sides. Only later attempts got the error that names the charter.

**Cause.** A base chain compared charters only for an account that it had told a side of.

**Fix.** The gateway asks for the comparison together with the consent, before it opens anything. Validators answer an account that has declared that partner.

**Cost.** One more question to each base chain's validators, for each chartered member.

**Test.** `a_marketplace_with_another_charter_than_a_partner_opens_no_side`.
