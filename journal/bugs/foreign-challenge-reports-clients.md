# Another site's challenge made this site report its clients as an attack

- **Symptom.** While one site challenged a SYN flood, a site with only ordinary clients recorded and announced an attack of 0 to 150 pps, as `mitigated`.
- **Cause.** A site records an attack for each rule that matches over three times its estimated collateral while another site confirms its victim. That estimate is the author's, and a challenge matches every client. So it took a site with three times the author's clients, which is why it did not repeat at first.
- **Fix.** A challenge starts an attack only after the site's own verdict, or at twice the usual rate of its match. Renewals are unchanged.
- **Test.** `clients_that_another_sites_challenge_matches_are_no_attack`.
