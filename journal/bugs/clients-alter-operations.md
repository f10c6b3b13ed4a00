# The Python and TypeScript clients altered an operation's text

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** In TypeScript, `hold_ms: NaN` gave a verified permanent booking. In Python, 110 KB of Cyrillic pool names were `too_large`.

**Cause.** Each used its language's default JSON. JavaScript's writes `null` for a number that isn't finite, which the API reads as left out. Python's escapes every letter beyond ASCII, and the size limit was applied to that text.

**Fix.** TypeScript writes such a number as it is, which is `invalid`, as in Python. Python writes UTF-8.

**Cost.** TypeScript's encoding now always calls a function for each value. In Python a lone surrogate raises `UnicodeEncodeError`, where it gave `invalid`.

**Tests.** "a number that is not finite is invalid, and never left out" for TypeScript, and `test_an_operation_s_size_is_that_of_its_utf_8` for Python.
