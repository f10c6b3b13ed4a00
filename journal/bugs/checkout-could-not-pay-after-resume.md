# The checkout example replayed a refused payment

A tester (a model) paid while the account was suspended, and again after it was resumed. The example gave its stored refusal, since only cancels got a new key after one. Both writes now share that logic. It costs nothing, and `test_a_payment_is_tried_again_after_a_refusal` shows it.
