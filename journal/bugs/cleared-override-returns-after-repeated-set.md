# A clear was lost just after a repeated set through another server

- **Found by** an independent check of a record of requests.
- **Symptom.** Three sequential requests (set, set through a second server, clear through the first) all succeeded, and the override stayed.
- **Cause.** A clear ends only the registers that it has seen, and a register took up to a round to reach a peer.
- **Fix.** A server sends the registers to every member before it replies. Ignoring a repeated set was rejected, because that loses a set which follows a clear just as closely.
- **Cost and limits.** Up to 4 datagrams to each member for each request. If one is lost, two requests within a round are concurrent, and the set wins.
- **Tests.** `requests_through_different_servers_apply_in_their_order_within_a_round`.
