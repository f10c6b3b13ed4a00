# The console's outcome card stayed green for a token with a prefix

A tester (a model) booked with such a token, and the card still showed the rooms after a revocation. That token may not read bookings, and the page dropped the error.

Nothing that the token may read tells of the booking. So the card now says that it shows the booking as it was made, and can't follow it. It costs nothing, and the browser test of prefix tokens shows it.
