# The webhook's lease skips a server

A lead of an independent test of the connectors.

- Symptom: With the requests of 4 of 5 servers hanging, no notification arrived in 200 s.
- Cause: A free lease went to whoever asked first, which could always be a server that had already failed.
- Fix: The coordinator grants it in the order of the first requests.
- Cost: A server that stops while it is first in the queue delays a notification by 2 s.
- Test: `lease_goes_to_the_server_that_has_waited_longest`.
