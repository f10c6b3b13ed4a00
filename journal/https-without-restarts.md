# HTTPS without restarts

A gateway served an expired certificate and called itself ready. A renewal needed a restart, SIGHUP ended the process, and the clients' port gave anybody its count of bookings.

| Question | Options | Chosen, and why |
|---|---|---|
| When to read the files again | At a signal, at each handshake, or each second | Each second, on a thread of its own. Kubernetes sends no signal, and a handshake shouldn't wait for a disk. The last pair that fitted is served, since tools replace the two files in turn. |
| When to warn | A fixed 14 days, or a share of the certificate's life | The shorter of 14 days and a quarter. A certificate that lives for a day would otherwise always warn. |
| A self-signed certificate that is marked as an authority | Explain the error, or accept it | Accept it if the user has given that very certificate, with its name and dates, as curl does. |
| Who may read the metrics | A token always, a second port, fewer series without a token, or a token over HTTPS | A token over HTTPS. Fewer series would silence alerts unnoticed, and the other two would break every scrape of a private port. Loopback can't stand for private, since a proxy comes from there. So behind a proxy, the manual's rule for `/metrics` is still all that hides them. |
